package dev.decant.store.catalog;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;

/** The least that the wall clock has shown since at least a delay ago. A jump ahead that is undone sooner never moves it. */
final class SlowClock {
    private final ProtocolLoop loop;
    private final Duration delay;
    private long ripeMicros = Long.MIN_VALUE;
    private long nextMicros;
    private long nextNanos;

    SlowClock(ProtocolLoop loop, Duration delay) {
        this.loop = loop;
        this.delay = delay;
        this.nextMicros = loop.wallMicros();
        this.nextNanos = loop.nanos();
    }

    long micros() {
        long now = loop.wallMicros();
        ripeMicros = Math.min(ripeMicros, now);
        nextMicros = Math.min(nextMicros, now);
        if (loop.nanos() - nextNanos >= delay.toNanos()) {
            ripeMicros = nextMicros;
            nextMicros = now;
            nextNanos = loop.nanos();
        }
        return ripeMicros;
    }
}
