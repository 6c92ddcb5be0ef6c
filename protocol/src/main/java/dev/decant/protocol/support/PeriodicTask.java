package dev.decant.protocol.support;

import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Work that a process does again and again, one round at a time, whether or not the last round failed. */
public final class PeriodicTask {
    private static final Duration REST_AFTER_A_BUG = Duration.ofSeconds(1);

    private final ProtocolLoop loop;
    private final EventListener events;
    private final Supplier<Duration> rest;
    private final Supplier<CompletableFuture<?>> round;
    private long rounds;
    private boolean started;
    private boolean running;
    private boolean hurried;

    public PeriodicTask(Ports ports, Supplier<Duration> rest, Supplier<CompletableFuture<?>> round) {
        this(ports.loop(), ports.events(), rest, round);
    }

    public PeriodicTask(
            ProtocolLoop loop, EventListener events, Supplier<Duration> rest, Supplier<CompletableFuture<?>> round) {
        this.loop = loop;
        this.events = events;
        this.rest = rest;
        this.round = round;
    }

    public void start() {
        started = true;
        hurry();
    }

    public void stop() {
        started = false;
    }

    public boolean isStarted() {
        return started;
    }

    /** Has a round begin now, or as soon as the one under way has ended. */
    public void hurry() {
        hurried = true;
        if (started && !running) {
            run();
        }
    }

    private void run() {
        hurried = false;
        running = true;
        long thisRound = ++rounds;
        Async.whenEnded(Async.call(() -> round.get().thenApply(ignored -> null)), (ignored, failure) -> {
            running = false;
            if (failure != null) {
                reportIfBug(events, "", failure);
            }
            loop.within(hurried && failure == null ? Duration.ZERO : nextRest(), () -> {
                if (started && rounds == thisRound) {
                    run();
                }
            });
        });
    }

    private Duration nextRest() {
        try {
            return rest.get();
        } catch (RuntimeException e) {
            reportIfBug(events, "", e);
            return REST_AFTER_A_BUG;
        }
    }

    /** By the policy of {@link Bugs}, with a subject. */
    public static void reportIfBug(Ports ports, String subject, Throwable failure) {
        reportIfBug(ports.events(), subject, failure);
    }

    public static void reportIfBug(EventListener events, String subject, Throwable failure) {
        Bugs.reportIfBug(events, subject, failure);
    }
}
