package dev.decant.sim.nodes;

import dev.decant.protocol.port.Unavailable;
import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.store.port.Bucket;
import dev.decant.store.port.Buckets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The bucket {@code main}, which all sites share. Its calls are slow and overtake each other. With faults they also fail, before or after
 * they have taken effect, and a put or a delete that has failed may land minutes later.
 */
public final class SimulatedBucket {
    public static final String NAME = "main";

    private static final Duration LEAST = Duration.ofMillis(1);

    private final EventQueue timeline;
    private final SeededRandom random;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Set<String> spoiled = new TreeSet<>();
    private Duration slowest = Duration.ofMillis(20);
    private double failures;
    private boolean isDown;
    private long puts;

    public SimulatedBucket(EventQueue timeline, SeededRandom random) {
        this.timeline = timeline;
        this.random = random;
    }

    /** @param share of the calls that fail */
    public void setFaults(Duration slowestCall, double share) {
        slowest = slowestCall;
        failures = share;
    }

    public void setDown(boolean down) {
        isDown = down;
    }

    public List<String> names() {
        return List.copyOf(objects.keySet());
    }

    /** How many have landed. */
    public long puts() {
        return puts;
    }

    public void lose(String name) {
        spoiled.add(name);
        objects.remove(name);
    }

    /** Flips one bit. */
    public void damage(String name) {
        spoiled.add(name);
        byte[] bytes = Objects.requireNonNull(objects.get(name));
        bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    /** Whether the text names an object that was lost or damaged here, as opposed to one that Decant has deleted or never put. */
    public boolean explains(String failure) {
        return spoiled.stream().anyMatch(failure::contains);
    }

    public Buckets seenFrom(Machine machine) {
        return new Buckets(new TreeMap<>(Map.of(NAME, new Client(machine))), Buckets.NONE.compressor());
    }

    private List<Bucket.Entry> entriesIn(String folder) {
        return objects.subMap(folder, folder + Character.MAX_VALUE).entrySet().stream()
                .map(it -> {
                    String name = it.getKey().substring(folder.length());
                    return name.contains("/")
                            ? new Bucket.Entry(name.substring(0, name.indexOf('/') + 1), 0)
                            : new Bucket.Entry(name, it.getValue().length);
                })
                .distinct()
                .toList();
    }

    private final class Client implements Bucket {
        private final Machine machine;

        Client(Machine machine) {
            this.machine = machine;
        }

        @Override
        public CompletableFuture<Void> put(String name, byte[] bytes) {
            return call(() -> {
                        objects.put(name, bytes.clone());
                        return ++puts;
                    })
                    .thenAccept(put -> {});
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String name, long offset, int length) {
            return call(() -> Optional.ofNullable(objects.get(name))
                    .map(it -> Arrays.copyOfRange(
                            it, (int) Math.min(it.length, offset), (int) Math.min(it.length, offset + length))));
        }

        @Override
        public CompletableFuture<List<Entry>> list(String folder) {
            return call(() -> entriesIn(folder));
        }

        @Override
        public CompletableFuture<Void> delete(String name) {
            return call(() -> Optional.ofNullable(objects.remove(name))).thenAccept(deleted -> {});
        }

        private <T> CompletableFuture<T> call(Supplier<T> effect) {
            CompletableFuture<T> answer = new CompletableFuture<>();
            timeline.after(random.between(LEAST, slowest), () -> {
                Runnable end;
                if (isDown || random.chance(failures)) {
                    if (random.chance(0.5)) {
                        timeline.after(random.between(LEAST, Duration.ofMinutes(3)), () -> {
                            var unused = effect.get();
                        });
                    }
                    end = () -> answer.completeExceptionally(new Unavailable("bucket " + NAME + ": no answer"));
                } else {
                    T result = effect.get();
                    end = () -> answer.complete(result);
                }
                timeline.after(random.between(LEAST, slowest), () -> machine.accept(end));
            });
            return answer;
        }
    }
}
