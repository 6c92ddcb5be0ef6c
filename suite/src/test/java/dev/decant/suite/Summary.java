package dev.decant.suite;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.function.ToIntFunction;

/** A whole run, for people to read. */
record Summary(List<Outcome> outcomes, Duration elapsed, Resources machine) {

    /** The worst comes last, where a reader of the log's end finds it. */
    List<String> lines() {
        List<String> lines = new ArrayList<>();
        lines.add("%d jobs took %s on %.0f cores and %.0f GiB, and kept %.1f cores busy"
                .formatted(
                        outcomes.size(),
                        minutes(elapsed.toSeconds()),
                        machine.cores(),
                        machine.memoryGiB(),
                        cpuSeconds(outcomes) / Math.max(1, elapsed.toSeconds())));
        outcomes.stream()
                .collect(groupingBy(each -> each.job().split("/")[0], TreeMap::new, toList()))
                .forEach((kind, ofKind) -> lines.add(ofKind(kind, ofKind)));
        List<Outcome> notPassed = outcomes.stream()
                .filter(each -> each.verdict().status() != Verdict.Status.PASSED)
                .sorted(Comparator.comparing(each -> each.verdict().status()))
                .toList();
        notPassed.forEach(each -> lines.add("*** " + each.told()));
        // Once more in short, since one failure's evidence could push the others out of the log's end.
        notPassed.stream().filter(each -> each.verdict().failsTheRun()).forEach(each -> lines.add(each.inOneLine()));
        lines.add(counts(outcomes));
        return lines;
    }

    static String minutes(long seconds) {
        return "%d:%02d".formatted(seconds / 60, seconds % 60);
    }

    private static String ofKind(String kind, List<Outcome> some) {
        List<Cost> costs = some.stream().map(Outcome::cost).toList();
        return "  %-11s %2d jobs, %6s in all, the longest %5s, %,6.0f s of CPU; %s"
                .formatted(
                        kind,
                        some.size(),
                        minutes(costs.stream().mapToLong(Cost::seconds).sum()),
                        minutes(costs.stream().mapToLong(Cost::seconds).max().orElse(0)),
                        cpuSeconds(some),
                        counts(some));
    }

    private static double cpuSeconds(List<Outcome> some) {
        return some.stream()
                .map(Outcome::cost)
                .mapToDouble(each -> each.seconds() * each.needs().cores())
                .sum();
    }

    private static String counts(List<Outcome> some) {
        return "%d passed, %d failed, %d skipped"
                .formatted(sum(some, Verdict::passed), sum(some, Verdict::failed), sum(some, Verdict::skipped));
    }

    private static int sum(List<Outcome> some, ToIntFunction<Verdict> count) {
        return some.stream().map(Outcome::verdict).mapToInt(count).sum();
    }
}
