package dev.decant.store.replica;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Has another site's backlog come in small batches, with rests between them, while the loop runs late and clients use it. A slow
 * disk makes no timer late, and so slows no stream. Journal 2301.
 */
final class BacklogPace {
    static final Duration LONGEST_REST = Duration.ofMillis(250);

    private static final Duration PROBE = Duration.ofMillis(1);
    private static final int PROBES_AVERAGED = 4;

    /** A loop with time to spare is no later than this, even just after a whole page. */
    private static final Duration ON_TIME = Duration.ofMillis(6);

    private static final int REST_A_LATENESS = 32;
    private static final int FEWEST_KEYS_A_SECOND = 20;

    /** Several times what like traffic in the other sites brings, so that a backlog ends however long the loop stays late. */
    private static final int ENTRIES_A_CLIENTS_KEY = 4;

    private final ProtocolLoop loop;
    private final int smallBatch;
    private final LongSupplier clientsKeysASecond;
    private long lateNanos;
    private long creditAt;

    BacklogPace(ProtocolLoop loop, int smallBatch, LongSupplier clientsKeysASecond) {
        this.loop = loop;
        this.smallBatch = smallBatch;
        this.clientsKeysASecond = clientsKeysASecond;
        this.creditAt = loop.nanos();
    }

    /** @param isBacklog whether the sender had more than this batch could take */
    void arrived(boolean isBacklog) {
        if (!isBacklog || !hasClients()) {
            lateNanos = 0;
            return;
        }
        long due = loop.nanos() + PROBE.toNanos();
        loop.after(
                PROBE,
                () -> lateNanos +=
                        (Math.min(LONGEST_REST.toNanos(), loop.nanos() - due) - lateNanos) / PROBES_AVERAGED);
    }

    /** See {@link PeerCalls.Pull}. */
    int mostEntries() {
        return lateNanos > ON_TIME.toNanos() ? smallBatch : 0;
    }

    /** A bare stream only stands by. After a cut, whole pages of it would have all of the backlog fetched twice more. */
    int mostBareEntries() {
        return hasClients() ? smallBatch : 0;
    }

    private boolean hasClients() {
        return clientsKeysASecond.getAsLong() >= FEWEST_KEYS_A_SECOND;
    }

    /** Done when the credit for one more batch may be granted. */
    CompletableFuture<Void> credit() {
        if (mostEntries() == 0) {
            return Async.done();
        }
        long earnedIn = Duration.ofSeconds(smallBatch).toNanos()
                / Math.max(1, ENTRIES_A_CLIENTS_KEY * clientsKeysASecond.getAsLong());
        long rest = Math.min(earnedIn, (lateNanos - ON_TIME.toNanos()) * REST_A_LATENESS);
        long now = loop.nanos();
        long wait = Math.max(0, creditAt - now) + Math.min(LONGEST_REST.toNanos(), rest);
        creditAt = now + wait;
        return Async.sleep(loop, Duration.ofNanos(wait));
    }
}
