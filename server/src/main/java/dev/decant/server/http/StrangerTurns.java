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

    /**
     * A connection takes about so many more turns after its first, until it has shown its token. If each of them waited
     * behind all newcomers, no connection of a burst would get there before the last had begun.
     */
    private static final int LATER_TURNS = 4;

    private final ProtocolLoop loop;
    private final Strangers<Runnable> newcomers = new Strangers<>();
    private final Strangers<Runnable> begun = new Strangers<>();
    private long spentNanos;
    private int laterTurnsInARow;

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

    void runLater(InetAddress from, boolean hasBegun, Runnable work) {
        (hasBegun ? begun : newcomers).add(from, work);
    }

    void forget(InetAddress from, Runnable work) {
        newcomers.remove(from, work);
        begun.remove(from, work);
    }

    private void nextTurn() {
        spentNanos = 0;
        while (!isResting()) {
            Optional<Runnable> next = takeNext();
            if (next.isEmpty()) {
                return;
            }
            run(next.get());
        }
    }

    private Optional<Runnable> takeNext() {
        if (newcomers.size() > 0 && (begun.size() == 0 || laterTurnsInARow >= LATER_TURNS)) {
            laterTurnsInARow = 0;
            return newcomers.takeInTurn();
        }
        laterTurnsInARow = Math.min(LATER_TURNS, laterTurnsInARow + 1);
        return begun.takeInTurn();
    }
}
