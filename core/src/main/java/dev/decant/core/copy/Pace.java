package dev.decant.core.copy;

import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.port.Bulk;
import dev.decant.core.port.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** Bounds the stretches in flight and their bytes a second. They take turns, so a huge table holds up no small one. */
public final class Pace {
    public static final long UNLIMITED = Long.MAX_VALUE;

    private final Loop loop;
    private final IntSupplier lanes;
    private final LongSupplier bytesPerSecond;
    private final Gate gate;

    /** When the bytes so far will have been paid for. */
    private long freeAt;

    public Pace(Loop loop, IntSupplier lanes, LongSupplier bytesPerSecond) {
        this.loop = loop;
        this.lanes = lanes;
        this.bytesPerSecond = bytesPerSecond;
        this.gate = new Gate(lanes);
        this.freeAt = loop.nanos();
    }

    int lanes() {
        return lanes.getAsInt();
    }

    boolean isThrottling() {
        return freeAt - loop.nanos() > 0;
    }

    CompletableFuture<Bulk.Stretch> run(Supplier<CompletableFuture<Bulk.Stretch>> stretch) {
        return gate.pass(() -> Async.repeatWhile(this::isThrottling, this::rest).thenCompose(rested -> {
            long began = loop.nanos();
            return stretch.get().thenApply(done -> {
                long cost = (long) (done.bytes() * 1e9 / bytesPerSecond.getAsLong());
                freeAt = (freeAt - began > 0 ? freeAt : began) + cost;
                return done;
            });
        }));
    }

    private CompletableFuture<Void> rest() {
        return Async.sleep(loop, Duration.ofNanos(freeAt - loop.nanos()));
    }
}
