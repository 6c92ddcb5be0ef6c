package dev.decant.node.hints;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The rate of hints to one peer. A hint waits in the same queues as a client's write or a fact: for this node's cores,
 * the link, the peer's write threads and its disk. So the rate rises while hints are answered about as soon as in the
 * best round of late, and falls as soon as they are not. All senders to a peer feel the same, and need no word between them.
 *
 * <p>It counts writes, since a tiny hint costs nearly as much as a document's. A large one counts as several.
 */
final class HintRateController {
    static final double LEAST_PER_SECOND = 20;
    private static final int BYTES_PER_WRITE = 8 << 10;
    private static final long LEAST_TOLERANCE = MILLISECONDS.toNanos(3);
    /** Clients feel the slower answers long before the median moves. */
    private static final double QUANTILE = 0.9;
    /** A large hint takes longer even where nothing waits. */
    private static final long NANOS_PER_BYTE = 100;

    private static final double GAIN = 1.15;
    private static final double EASING = 0.8;
    private static final long LEAST_ROUND = MILLISECONDS.toNanos(200);
    /** Time that was overslept may be made up for, but no more, or hints would go in bursts. */
    private static final long MOST_CREDIT = MILLISECONDS.toNanos(2);
    /** Half of the time in which a hint expires, which has begun when it asks for its turn. */
    static final long LONGEST_WAIT = SECONDS.toNanos(2);
    /** A route may get longer, so the best round is forgotten in one or two of these. */
    private static final long MEMORY = MINUTES.toNanos(1);

    private record Sent(long at, int bytes) {}

    private record RoundTrip(long nanos, int bytes) {
        long beyondItsSize() {
            return nanos - bytes * NANOS_PER_BYTE;
        }
    }

    /** The oldest first. */
    private final Map<Long, Sent> unanswered = new LinkedHashMap<>();

    private final List<RoundTrip> trips = new ArrayList<>();

    private double perSecond = LEAST_PER_SECOND;
    private double writesInRound;
    private long roundBegan;
    private long lastDelay;
    private long lastSent;
    private double lastWrites;
    private long quickest = Long.MAX_VALUE;
    private long quickestBefore = Long.MAX_VALUE;
    private long memoryBegan;

    HintRateController(long now) {
        roundBegan = now;
        lastSent = now;
        memoryBegan = now;
    }

    synchronized double perSecond() {
        return perSecond;
    }

    /** Zero or less if the next hint may go. */
    synchronized long nanosToWait(long now) {
        return due() - now;
    }

    synchronized void sent(long id, int bytes, long now) {
        lastSent = now - Math.max(0, Math.min(MOST_CREDIT, now - due()));
        lastWrites = 1 + (double) bytes / BYTES_PER_WRITE;
        unanswered.put(id, new Sent(now, bytes));
        if (now - roundBegan > Math.max(LEAST_ROUND, 2 * usualRoundTrip())) {
            endRound(now);
        }
        writesInRound += lastWrites;
    }

    synchronized void answered(long id, long now) {
        Sent hint = unanswered.remove(id);
        if (hint != null) {
            trips.add(new RoundTrip(now - hint.at(), hint.bytes()));
        }
    }

    private long due() {
        return lastSent + (long) (lastWrites * 1e9 / perSecond);
    }

    private void endRound(long now) {
        if (!trips.isEmpty()) {
            quickest = Math.min(quickest, slowTrip(RoundTrip::nanos));
        }
        // A peer that has stalled answers nothing at all, so what it owes counts too.
        unanswered.values().stream()
                .map(hint -> new RoundTrip(now - hint.at(), hint.bytes()))
                .filter(trip -> trip.beyondItsSize() > usualRoundTrip() + tolerance())
                .forEach(trips::add);
        unanswered.values().removeIf(hint -> now - hint.at() > 2 * LONGEST_WAIT);
        steer(writesInRound * 1e9 / (now - roundBegan));
        trips.clear();
        writesInRound = 0;
        roundBegan = now;
        if (now - memoryBegan > MEMORY) {
            quickestBefore = quickest;
            quickest = Long.MAX_VALUE;
            memoryBegan = now;
        }
    }

    /** The rate stays near what was really sent, so that it starts low again after a pause. */
    private void steer(double sentPerSecond) {
        long delay = trips.isEmpty() ? 0 : slowTrip(RoundTrip::beyondItsSize) - usualRoundTrip();
        perSecond = Math.max(LEAST_PER_SECOND, Math.min(perSecond * factorFor(delay), 3 * sentPerSecond));
        lastDelay = delay;
    }

    private double factorFor(long delay) {
        if (delay <= tolerance()) {
            return GAIN;
        }
        // The queue is already draining.
        if (delay < EASING * lastDelay) {
            return 1;
        }
        return delay <= 16 * tolerance() ? EASING : 0.5;
    }

    /** A longer way has more jitter. */
    private long tolerance() {
        return LEAST_TOLERANCE + usualRoundTrip() / 50;
    }

    private long usualRoundTrip() {
        long least = Math.min(quickest, quickestBefore);
        return least == Long.MAX_VALUE ? 0 : least;
    }

    private long slowTrip(ToLongFunction<RoundTrip> nanos) {
        return trips.stream().mapToLong(nanos).sorted().toArray()[(int) (trips.size() * QUANTILE)];
    }
}
