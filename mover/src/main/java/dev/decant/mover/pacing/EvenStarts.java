package dev.decant.mover.pacing;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.function.Supplier;

/** Lets a few things begin at once, and any more at even intervals. */
public final class EvenStarts {
    private static final int AT_ONCE = 8;

    private final ProtocolLoop loop;
    private final Supplier<Duration> interval;
    private final Runnable askAgain;
    private double allowed = AT_ONCE;
    private long reckonedAt;
    private boolean isTimed;

    /** @param askAgain is run after a refusal, once the next may begin */
    public EvenStarts(ProtocolLoop loop, Supplier<Duration> interval, Runnable askAgain) {
        this.loop = loop;
        this.interval = interval;
        this.askAgain = askAgain;
        this.reckonedAt = loop.nanos();
    }

    public boolean tryStart() {
        long nanos = interval.get().toNanos();
        allowed = nanos == 0 ? AT_ONCE : Math.min(AT_ONCE, allowed + (double) (loop.nanos() - reckonedAt) / nanos);
        reckonedAt = loop.nanos();
        if (allowed >= 1) {
            allowed--;
            return true;
        }
        if (!isTimed) {
            isTimed = true;
            loop.after(Duration.ofNanos(1 + (long) ((1 - allowed) * nanos)), () -> {
                isTimed = false;
                askAgain.run();
            });
        }
        return false;
    }
}
