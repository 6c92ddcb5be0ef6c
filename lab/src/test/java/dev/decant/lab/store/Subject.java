package dev.decant.lab.store;

import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A store of two sites, with the placements {@code hot} and {@code cold}, whose contracts are under test. */
interface Subject {
    /** Makes the call on the loop of a process in that site, and waits for it. */
    <T> T call(int site, Function<Ports, CompletableFuture<T>> call);

    /** A new one, which takes writes. */
    default Storage storage(String placement, int shards) {
        return Samples.storage(placement, shards);
    }

    /** Runs the steps with the sites so far apart that an answer from this site comes long before one from the other. */
    default void whileFarApart(Runnable steps) {
        steps.run();
    }

    /** Runs the steps while the sites do not hear each other, and returns when they do again. */
    void whileCut(Runnable steps);

    /** For a call that needs every node, some of which a real store may still take for dead after a cut. */
    default <T> T callUntilAnswered(int site, Function<Ports, CompletableFuture<T>> call) {
        return call(site, call);
    }
}
