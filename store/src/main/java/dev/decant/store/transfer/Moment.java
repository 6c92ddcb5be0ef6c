package dev.decant.store.transfer;

import dev.decant.store.format.Tag;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * A point in time, by the monotonic clocks of some nodes. Any process that reaches one of those nodes can tell how long ago it
 * was, whatever the wall clocks show, until all of them have restarted.
 */
public record Moment(@Tag(1) List<Reading> readings) {
    /** @param clock random, and drawn anew at each start of a node */
    public record Reading(@Tag(1) long clock, @Tag(2) long nanos) {}

    /** By the clock that has gone furthest, as that of a suspended machine may stand still. Empty if they share none. */
    public Optional<Duration> since(Moment earlier) {
        return readings.stream()
                .flatMap(now -> earlier.readings.stream()
                        .filter(then -> then.clock == now.clock)
                        .map(then -> Duration.ofNanos(now.nanos - then.nanos)))
                .max(Comparator.naturalOrder());
    }
}
