package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;

/**
 * When a copy stops, to hear what clients see without it. A batch may run for days, while their own latency changes. The
 * wall clock lets all movers stop together; a skewed one only blurs what they hear.
 */
final class Breaks {
    private static final int ROUTINE_BEATS = 12;

    /** A copy that has crawled for this many beats may be paying for something else, and takes a longer break. */
    private static final int CRAWLING_BEATS = 40;

    private static final int DOUBT_BEATS = 20;
    private static final int BEATS_A_SLOT = 30;

    private final ProtocolLoop loop;
    private final Limits limits;
    private long lastQuiet;
    private int crawlingBeats;
    private long slot;
    private boolean inDoubt;

    Breaks(ProtocolLoop loop, Limits limits) {
        this.loop = loop;
        this.limits = limits;
        this.lastQuiet = loop.nanos();
    }

    /** Once a heartbeat. */
    void beat(boolean crawling) {
        crawlingBeats = crawling && !isOn() ? crawlingBeats + 1 : 0;
        long now = Math.floorDiv(loop.wallMicros() * 1000, beats(BEATS_A_SLOT).toNanos());
        if (now != slot) {
            slot = now;
            inDoubt = crawlingBeats >= CRAWLING_BEATS;
        }
    }

    /** Nothing is being copied. Unless that is for a break, none is needed for a while. */
    void quiet() {
        lastQuiet = isOn() ? lastQuiet : loop.nanos();
    }

    boolean isOn() {
        boolean due = loop.nanos() - lastQuiet > limits.listenEvery().toNanos() / 2;
        return (due && isInFirst(ROUTINE_BEATS, limits.listenEvery()))
                || (inDoubt && isInFirst(DOUBT_BEATS, beats(BEATS_A_SLOT)));
    }

    private boolean isInFirst(int beats, Duration ofEvery) {
        return Math.floorMod(loop.wallMicros() * 1000, ofEvery.toNanos())
                < beats(beats).toNanos();
    }

    private Duration beats(int count) {
        return limits.heartbeat().multipliedBy(count);
    }
}
