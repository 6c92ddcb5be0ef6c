package dev.decant.protocol.port;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Runs work on large documents beside the loop: a row of them there would delay every small call, and the lease. */
public record Aside(ProtocolLoop loop, Executor thread) {
    public static final int ON_THE_LOOP_BYTES = 32 << 10;

    /** For a process without a thread to spare. */
    public static Aside none(ProtocolLoop loop) {
        return new Aside(loop, loop);
    }

    /** The work may touch nothing that the loop changes. The future ends on the loop. */
    public <T> CompletableFuture<T> run(long bytes, Supplier<T> work) {
        if (bytes <= ON_THE_LOOP_BYTES) {
            return CompletableFuture.completedFuture(work.get());
        }
        CompletableFuture<Void> begun = new CompletableFuture<>();
        CompletableFuture<T> outcome = begun.thenApply(now -> work.get());
        CompletableFuture<Void> back = new CompletableFuture<>();
        thread.execute(() -> {
            begun.complete(null);
            loop.execute(() -> back.complete(null));
        });
        return back.thenCompose(now -> outcome);
    }
}
