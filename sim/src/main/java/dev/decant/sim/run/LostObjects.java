package dev.decant.sim.run;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import dev.decant.sim.check.Violation;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.SimulatedBucket;
import dev.decant.sim.nodes.Trio;
import dev.decant.store.format.Group;
import dev.decant.store.port.Disk;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Destroys archives' objects, and checks that no purge leaves a key without a readable copy: an object that was gone before an order's
 * last step must have been mended by the time that the order gives up its old copy.
 */
final class LostObjects {
    /** For the mending, before an operator steps in. */
    private static final Duration GRACE = Duration.ofSeconds(30);

    private final World world;
    private final SimulatedBucket bucket;
    private final Set<String> destroyed = new TreeSet<>();
    private final Map<String, List<String>> goneBeforeLastStep = new HashMap<>();
    private final Set<String> purged = new HashSet<>();

    LostObjects(World world) {
        this.world = world;
        this.bucket = world.nodes().bucket();
        world.backend().onWrite(call -> world.check(() -> call.steps().forEach(this::isSent)));
    }

    /** Each only once, so that one which is gone has been so all the time. */
    void destroy(String object) {
        if (destroyed.add(object)) {
            world.trace().note("", () -> "the bucket loses " + object);
            bucket.destroy(object);
        }
    }

    /** An object may have had the last copy of its rows. Those that have been mended, or that nobody needs, stay gone. */
    void putBackWhatStaysNeeded() {
        world.timeline()
                .after(GRACE.toNanos(), () -> gone().filter(this::isNeeded).forEach(bucket::putBack));
    }

    private Stream<String> gone() {
        return destroyed.stream().filter(it -> !bucket.serves(it));
    }

    private boolean isNeeded(String object) {
        return triosOf(object).stream()
                .flatMap(it -> it.members().stream())
                .flatMap(it -> Stream.concat(
                        Stream.of(it.folder().image()), it.node().drive().remainsOf(it.id())))
                .anyMatch(it -> refersTo(it, object));
    }

    private void isSent(Fact.Reached reached) {
        Order order = reached.order();
        String id = order.rank().key() + order.target().map(Storage::id).orElse("");
        if (reached.step() == Step.DROPPED) {
            goneBeforeLastStep.computeIfAbsent(id, first -> gone().toList());
        } else if (reached.step() == Step.PURGED
                && purged.add(id)
                && order.from().filter(order::retires).isPresent()) {
            order.target()
                    .ifPresent(keeper -> goneBeforeLastStep.getOrDefault(id, List.of()).stream()
                            .filter(it -> it.contains(keeper.id()) && !bucket.serves(it))
                            .forEach(it -> expectMended(order, it)));
        }
    }

    private void expectMended(Order order, String object) {
        for (Trio trio : triosOf(object)) {
            boolean countsOnIt = !trio.isBroken()
                    && !trio.hasOldDisk()
                    && !world.backend().isFenced(trio.site())
                    && trio.members().stream()
                            .allMatch(it -> refersTo(it.folder().image(), object));
            if (countsOnIt && !trio.members().isEmpty()) {
                throw new Violation(
                        "readable-copy",
                        "%s purges its old copy, though %s needs %s, which is gone",
                        order.moveId(),
                        trio,
                        object);
            }
        }
    }

    /** The catalog may name it too, in its note of the put. */
    private List<Trio> triosOf(String object) {
        return world.nodes().trios().all().stream()
                .filter(it -> object.contains("/" + Group.nameOf(it.group()) + "/rows/"))
                .toList();
    }

    private static boolean refersTo(DiskImage disk, String object) {
        boolean[] refers = {false};
        disk.scan(Disk.Column.ROWS, new byte[0], new byte[] {-1, -1, -1, -1}, (key, value) -> {
            refers[0] = new String(value, ISO_8859_1).contains(object);
            return !refers[0];
        });
        return refers[0];
    }
}
