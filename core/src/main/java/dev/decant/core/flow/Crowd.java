package dev.decant.core.flow;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * How many tables a process is working on. A statement costs about twenty times what a line in it does, so in a crowd it
 * pays to wait for company. A table that is alone has nobody to wait for.
 */
public final class Crowd {
    private static final int FEW = 4;
    private static final int MANY = 48;

    private int size;

    public void enter() {
        size++;
    }

    public void leave() {
        size--;
    }

    public <T> CompletableFuture<T> during(CompletableFuture<T> work) {
        enter();
        return work.whenComplete((result, failure) -> leave());
    }

    /** How long to gather: not at all among few, and this long among many. */
    public Duration gather(Duration most) {
        return Duration.ofNanos(most.toNanos() * Math.max(0, Math.min(size, MANY) - FEW) / (MANY - FEW));
    }
}
