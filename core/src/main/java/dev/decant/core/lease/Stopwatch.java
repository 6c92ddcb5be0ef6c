package dev.decant.core.lease;

import dev.decant.core.documents.RequestListener;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Times a server's requests in laps of about a heartbeat, so that movers can tell when they are in the way. */
public final class Stopwatch implements RequestListener {
    public record Lap(Latencies reads, Latencies writes) {
        public static Lap empty() {
            return new Lap(new Latencies(), new Latencies());
        }

        public static Lap fromBytes(byte[] bytes) {
            return Wire.read(bytes, in -> new Lap(Latencies.read(in), Latencies.read(in)));
        }

        public byte[] toBytes() {
            Wire.Out out = Wire.out();
            reads.write(out);
            writes.write(out);
            return out.seal();
        }

        public void add(Lap other) {
            reads.add(other.reads);
            writes.add(other.writes);
        }
    }

    private final Loop loop;
    private final Consumer<String> usage;
    private Lap finished = Lap.empty();
    private Lap running = Lap.empty();
    private long runningSince;

    /** @param usage is told of each use of a table */
    public Stopwatch(Loop loop, Consumer<String> usage) {
        this.loop = loop;
        this.usage = usage;
        this.runningSince = loop.nanos();
    }

    @Override
    public void readBegan(CompletableFuture<?> read) {
        time(Lap::reads, read);
    }

    @Override
    public void writeBegan(CompletableFuture<?> write) {
        time(Lap::writes, write);
    }

    @Override
    public void used(String table) {
        usage.accept(table);
    }

    /** Times a request that has just begun, whether it succeeds or not. */
    private void time(Function<Lap, Latencies> kind, CompletableFuture<?> request) {
        long began = loop.nanos();
        request.whenComplete((answer, failure) -> kind.apply(running).record(loop.nanos() - began));
    }

    public Lap latest(Duration lap) {
        if (loop.nanos() - runningSince >= lap.toNanos()) {
            finished = running;
            running = Lap.empty();
            runningSince = loop.nanos();
        }
        return finished;
    }
}
