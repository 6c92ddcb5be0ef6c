package dev.decant.os;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import sun.misc.Signal;

/** SIGTERM and SIGINT, taken from the JVM, which would otherwise begin to exit at once. */
public final class StopSignal {
    private StopSignal() {}

    /** Completes with the name of the first that comes. */
    public static CompletableFuture<String> listen() {
        CompletableFuture<String> signalled = new CompletableFuture<>();
        for (String name : List.of("TERM", "INT")) {
            Signal.handle(new Signal(name), signal -> signalled.complete(signal.getName()));
        }
        return signalled;
    }
}
