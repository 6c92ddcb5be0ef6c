package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.http.StrangerQueue.Stage;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Shares the loop between connections that have shown no token and all else. A handshake costs milliseconds, and a
 * thousand in a row would hold up every client, and the lease. So after each short turn strangers rest as long again,
 * and what they send meanwhile waits, one address after another. Addresses that have shown a token before get every
 * other turn.
 *
 * <p>On a saturated loop a rest lasts far longer than was meant, and the next turn is longer in proportion.
 */
final class StrangerTurns {
    private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

    /** A turn that seems longer was the process's pause. */
    private static final long LONGEST_REST_NANOS = Duration.ofMillis(20).toNanos();

    private static final long LONGEST_TURN_NANOS = Duration.ofMillis(250).toNanos();

    private final ProtocolLoop loop;
    private final Predicate<InetAddress> isKnown;
    private final StrangerQueue<Runnable> known = new StrangerQueue<>(Strangers::takeInTurn);
    private final StrangerQueue<Runnable> unknown = new StrangerQueue<>(Strangers::takeInTurn);
    private boolean knownGoFirst;
    private long spentNanos;
    private long turnNanos = TURN_NANOS;
    private long restBeganAt;

    StrangerTurns(ProtocolLoop loop, Predicate<InetAddress> isKnown) {
        this.isKnown = isKnown;
        this.loop = loop;
    }

    boolean isResting() {
        return spentNanos > turnNanos;
    }

    /** Only while they are not resting. */
    void run(Runnable work) {
        long began = loop.nanos();
        work.run();
        boolean wasResting = isResting();
        spentNanos += loop.nanos() - began;
        if (isResting() && !wasResting) {
            restBeganAt = loop.nanos();
            loop.after(Duration.ofNanos(Math.min(spentNanos, LONGEST_REST_NANOS)), this::nextTurn);
        }
    }

    void runLater(InetAddress from, boolean hasBegun, Runnable work) {
        (isKnown.test(from) ? known : unknown).add(from, hasBegun ? Stage.BEGUN : Stage.NEW, work);
    }

    void forget(InetAddress from, Runnable work) {
        known.remove(from, work);
        unknown.remove(from, work);
    }

    private void nextTurn() {
        turnNanos = Math.max(TURN_NANOS, Math.min(LONGEST_TURN_NANOS, (loop.nanos() - restBeganAt) / 2));
        spentNanos = 0;
        while (!isResting()) {
            knownGoFirst = !knownGoFirst;
            Optional<Runnable> next = knownGoFirst
                    ? known.take().or(unknown::take)
                    : unknown.take().or(known::take);
            if (next.isEmpty()) {
                return;
            }
            run(next.get());
        }
    }
}
