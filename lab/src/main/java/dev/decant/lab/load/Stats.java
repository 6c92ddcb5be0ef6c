package dev.decant.lab.load;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Latencies and failures of the requests that ended in some period of time. Narrow it down, then ask. */
public final class Stats {

    /** Batches and scan pages are {@code BULK}. */
    public enum Kind {
        READ,
        WRITE,
        BULK
    }

    @JsonIgnoreProperties("moving") // Windows that 0.6.0 has stored have it.
    record Group(String site, Kind kind) {}

    record Tally(Histogram micros, Map<String, Long> failures) {
        Tally() {
            this(new Histogram(3), new TreeMap<>());
        }

        void add(Tally other) {
            micros.add(other.micros);
            other.failures.forEach((reason, count) -> failures.merge(reason, count, Long::sum));
        }
    }

    private final Map<Group, Tally> groups = new HashMap<>();

    void add(Group group, long nanos, Optional<String> failure) {
        Tally tally = groups.computeIfAbsent(group, any -> new Tally());
        tally.micros().recordValue(nanos / 1000);
        failure.ifPresent(reason -> tally.failures().merge(reason, 1L, Long::sum));
    }

    void add(Group group, Tally tally) {
        groups.computeIfAbsent(group, any -> new Tally()).add(tally);
    }

    Map<Group, Tally> groups() {
        return groups;
    }

    public Stats plus(Stats other) {
        Stats sum = new Stats();
        groups.forEach(sum::add);
        other.groups.forEach(sum::add);
        return sum;
    }

    /** Counts the other's failures among these, though neither its successes nor its latencies. */
    public Stats plusFailuresOf(Stats other) {
        Stats failures = new Stats();
        other.groups.forEach((group, tally) -> failures.add(group, new Tally(new Histogram(3), tally.failures())));
        return plus(failures);
    }

    public Stats reads() {
        return only(group -> group.kind() == Kind.READ);
    }

    public Stats writes() {
        return only(group -> group.kind() == Kind.WRITE);
    }

    public Stats in(String site) {
        return only(group -> group.site().equals(site));
    }

    public long requests() {
        return total().micros().getTotalCount();
    }

    public long failed() {
        return failures().values().stream().mapToLong(Long::longValue).sum();
    }

    /** How many failed for each reason. */
    public Map<String, Long> failures() {
        return total().failures();
    }

    /** From when a request was due, not from when it was sent. Failures count too. */
    public double millisAt(double percentile) {
        return total().micros().getValueAtPercentile(percentile) / 1000.0;
    }

    private Stats only(Predicate<Group> wanted) {
        Stats part = new Stats();
        part.groups.putAll(groups);
        part.groups.keySet().removeIf(wanted.negate());
        return part;
    }

    private Tally total() {
        Tally total = new Tally();
        groups.values().forEach(total::add);
        return total;
    }

    @Override
    public String toString() {
        return "%,d requests, %,d failed%s; p50/p99/p99.9 ms: reads %s, writes %s"
                .formatted(
                        requests(),
                        failed(),
                        failed() == 0 ? "" : " " + failures(),
                        reads().spread(),
                        writes().spread());
    }

    private String spread() {
        return "%.1f/%.1f/%.1f".formatted(millisAt(50), millisAt(99), millisAt(99.9));
    }
}
