package dev.decant.sim.machine;

import java.time.Duration;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A run's story in words. It is off until a seed fails, and never draws a random number, so telling it changes nothing. */
public final class Trace {
    private final EventQueue timeline;
    private @Nullable Consumer<String> reader;
    private boolean withCalls;

    public Trace(EventQueue timeline) {
        this.timeline = timeline;
    }

    /** Calls to the store that go well are most of a run, and are told only on request. */
    public void tell(Consumer<String> newReader, boolean everyCall) {
        reader = newReader;
        withCalls = everyCall;
    }

    public boolean wantsEveryCall() {
        return withCalls;
    }

    public void note(Object who, Supplier<String> what) {
        if (reader != null) {
            reader.accept(String.format(Locale.ROOT, "%12.6f  %-14s %s", timeline.now() / 1e9, who, what.get()));
        }
    }

    public static String range(long nanos) {
        return Duration.ofMillis(nanos / 1_000_000).toString().substring(2).toLowerCase(Locale.ROOT);
    }
}
