package dev.decant.core.lease;

import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Times a server's requests in laps of about a heartbeat, so that movers can tell when they are in the way. */
public final class Stopwatch {
    public record Lap(Latencies reads, Latencies writes) {
        public static Lap empty() {
            return new Lap(new Latencies(), new Latencies());
        }

        public void add(Lap other) {
            reads.add(other.reads);
            writes.add(other.writes);
        }
    }

    private final Loop loop;
    private Lap finished = Lap.empty();
    private Lap running = Lap.empty();
    private long runningSince;

    Stopwatch(Loop loop) {
        this.loop = loop;
        this.runningSince = loop.nanos();
    }

    /** Times a request that has just begun, whether it succeeds or not. */
    public <T> CompletableFuture<T> time(Function<Lap, Latencies> kind, CompletableFuture<T> request) {
        long began = loop.nanos();
        request.whenComplete((answer, failure) -> kind.apply(running).record(loop.nanos() - began));
        return request;
    }

    Lap latest(Duration lap) {
        if (loop.nanos() - runningSince >= lap.toNanos()) {
            finished = running;
            running = Lap.empty();
            runningSince = loop.nanos();
        }
        return finished;
    }
}
