package dev.decant.server.http;

import dev.decant.bulk.wire.Strangers;
import dev.decant.protocol.port.ProtocolLoop;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;

/**
 * Shares the loop between connections that have shown no token and all else. A handshake costs milliseconds, and a
 * thousand in a row would hold up every client, and the lease. So after each short turn strangers rest as long again,
 * and what they send meanwhile waits, one address after another.
 */
final class StrangerTurns {
    private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

    /** A turn that seems longer was the process's pause. */
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(20).toNanos();

    private final ProtocolLoop loop;
    private final Strangers<Runnable> waiting = new Strangers<>();
    private long spentNanos;

    StrangerTurns(ProtocolLoop loop) {
        this.loop = loop;
    }

    boolean isResting() {
        return spentNanos > TURN_NANOS;
    }

    /** Only while they are not resting. */
    void run(Runnable work) {
        long began = loop.nanos();
        work.run();
        boolean wasResting = isResting();
        spentNanos += loop.nanos() - began;
        if (isResting() && !wasResting) {
            loop.after(Duration.ofNanos(Math.min(spentNanos, LONGEST_REST_NANOS)), this::nextTurn);
        }
    }

    void runLater(InetAddress from, Runnable work) {
        waiting.add(from, work);
    }

    void forget(InetAddress from, Runnable work) {
        waiting.remove(from, work);
    }

    private void nextTurn() {
        spentNanos = 0;
        while (!isResting()) {
            Optional<Runnable> next = waiting.takeInTurn();
            if (next.isEmpty()) {
                return;
            }
            run(next.get());
        }
    }
}
