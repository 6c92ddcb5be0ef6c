package dev.decant.wire.process;

import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;

/** Counts, by cause, whatever has held up a loop or a disk's writer for long enough that a client could notice. */
public final class Stalls {
    static final long LEAST_NANOS = 500_000;

    private final Meter.MeterProvider<Timer> timers;

    public Stalls(MeterRegistry meters) {
        timers = Timer.builder("decant.stalls")
                .description("Turns of a loop or of a disk's writer that took over half a millisecond")
                .withRegistry(meters);
    }

    /** From any thread. */
    public void record(String thread, String cause, long nanos) {
        if (nanos >= LEAST_NANOS) {
            timers.withTags("of", thread, "cause", cause).record(nanos, TimeUnit.NANOSECONDS);
        }
    }
}
