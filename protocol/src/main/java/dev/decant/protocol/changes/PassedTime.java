package dev.decant.protocol.changes;

import dev.decant.protocol.support.RecordCodec;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A time that had passed by the sites' clocks. Those may have been ahead, which shows when they are set back. So it names the
 * setbacks that it follows, and a site takes off those that came later, however late it hears of the time.
 *
 * @param micros zero if no such time is known
 * @param setbacks by site, how far its clocks had been set back in all. One that is left out had not been
 */
public record PassedTime(long micros, Map<String, Long> setbacks) {
    public static final PassedTime UNKNOWN = of(0);

    public PassedTime {
        Map<String, Long> sorted = new TreeMap<>(setbacks);
        sorted.values().removeIf(setback -> setback == 0);
        setbacks = Collections.unmodifiableMap(sorted);
    }

    public static PassedTime of(long micros) {
        return new PassedTime(micros, Collections.emptyMap());
    }

    public long setbackOf(String site) {
        return setbacks.getOrDefault(site, 0L);
    }

    /** As that site's clocks would show it, had they never been set back. */
    public long steadyMicros(String site) {
        return micros + setbackOf(site);
    }

    /** No later than either, by any site's clocks. */
    public PassedTime earliest(PassedTime other) {
        long earlier = Math.min(micros, other.micros);
        Map<String, Long> ofBoth = new TreeMap<>();
        Stream.concat(setbacks.keySet().stream(), other.setbacks.keySet().stream())
                .forEach(site -> ofBoth.put(site, Math.min(steadyMicros(site), other.steadyMicros(site)) - earlier));
        return new PassedTime(earlier, ofBoth);
    }

    /** As a record's last field. It is left out if there are none. */
    public RecordCodec.Out writeSetbacks(RecordCodec.Out out) {
        return setbacks.isEmpty()
                ? out
                : out.list(
                        setbacks.entrySet(),
                        (each, it) -> each.text(it.getKey()).number(it.getValue()));
    }

    public static PassedTime readSetbacks(long micros, RecordCodec.In in) {
        Map<String, Long> setbacks = new TreeMap<>();
        if (in.hasMore()) {
            in.list(each -> Map.entry(each.text(), each.number()))
                    .forEach(it -> setbacks.put(it.getKey(), it.getValue()));
        }
        return new PassedTime(micros, setbacks);
    }
}
