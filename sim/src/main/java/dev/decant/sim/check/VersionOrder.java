package dev.decant.sim.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.store.Backend;
import dev.decant.sim.store.Call;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that a write which failed cannot undo a later one. A write that begins in the same site after another has failed, or
 * 100 ms after that one's version was chosen, gets a greater version, so long as at most one of its three clocks is wrong.
 */
final class VersionOrder {
    private static final long WINDOW_NANOS = Duration.ofMillis(100).toNanos();

    private record Register(int site, String table, int incarnation, Key key) {}

    /** A row as a server first sent it. Its version was chosen no later. */
    private record Sent(Row row, long nanos, int mark) {
        String document() {
            return UTF_8.decode(row.document()).toString();
        }
    }

    private final InvariantChecker checker;
    private final World world;
    private final Map<Register, Map<Version, Sent>> sent = new HashMap<>();
    private final Map<Version, Integer> origins = new HashMap<>();
    private final Map<String, Long> beganAt = new HashMap<>();
    private final Map<String, Long> failedAt = new HashMap<>();

    VersionOrder(InvariantChecker checker, World world) {
        this.checker = checker;
        this.world = world;

        world.backend().onWrite(this::sent);
    }

    void began(String document) {
        beganAt.put(document, world.timeline().now());
    }

    void failed(String document) {
        failedAt.put(document, world.timeline().now());
    }

    void acknowledged(int site, String table, int incarnation, Key key, long began, Version version) {
        for (Sent earlier : sent.getOrDefault(new Register(site, table, incarnation, key), Map.of())
                .values()) {
            if (earlier.row.version().compareTo(version) > 0
                    && settledAt(earlier) <= began
                    && checker.excuses()
                            .lossesOf(table)
                            .noneMatch(it -> it.number() >= earlier.mark && it.site() == site && it.isInGroupOf(key))
                    && haveClocksSufficed(site, table, beganAt.getOrDefault(earlier.document(), 0L))) {
                throw new Violation(
                        "versions",
                        "in %s, a write to %s/%s got %s, though it began %s after another was sent with %s",
                        world.sites().get(site),
                        table,
                        key.text(),
                        version,
                        Trace.range(began - earlier.nanos),
                        earlier.row.version());
            }
        }
    }

    private long settledAt(Sent write) {

        return Math.min(write.nanos + WINDOW_NANOS, failedAt.getOrDefault(write.document(), Long.MAX_VALUE));
    }

    /** With one replica in a site, its clock is the time. */
    private boolean haveClocksSufficed(int site, String table, long since) {
        List<Integer> asked = world.backend().storages().stream()
                .filter(it -> checker.ownerOf(it).table().equals(table))
                .map(it -> world.nodes()
                        .guests()
                        .usedBy(Shard.of(it, 0).group(), site)
                        .site())
                .toList();
        List<String> wrong = world.nodes().nodes().stream()
                .filter(node -> asked.contains(node.site())
                        && node.hasClockErredSince(since)
                        && !node.self().ring().equals(Backend.CATALOG))
                .map(node -> node.self().ring())
                .toList();
        return wrong.isEmpty()
                || (wrong.size() == 1
                        && requireNonNull(world.nodes().shape().rings().get(wrong.get(0))) > 1
                        && checker.deployment().serversOf(site).stream().noneMatch(SimulatedProcess::hasClockErred));
    }

    private void sent(Call call) {
        if (call.verb() == Call.Verb.WRITE && call.target() instanceof Storage storage) {
            InvariantChecker.Owner owner = checker.ownerOf(storage);
            int site = call.caller().site();
            for (Object payload : call.payload()) {
                // A read may be passing on another site's row.
                if (payload instanceof Row row && origins.computeIfAbsent(row.version(), first -> site) == site) {
                    sent.computeIfAbsent(
                                    new Register(site, owner.table(), owner.incarnation(), row.key()),
                                    it -> new TreeMap<>())
                            .putIfAbsent(
                                    row.version(),
                                    new Sent(
                                            row,
                                            world.timeline().now(),
                                            checker.excuses().mark()));
                }
            }
        }
    }
}
