package dev.decant.suite;

import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** {@code suite/costs.txt}, which says what each job takes. */
record CostsFile(List<String> comments, Map<String, Cost> costs) {

    /** A merge may leave a job two lines. Costs only guide the order of jobs, so that must not fail the run. */
    static CostsFile read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        return new CostsFile(
                lines.stream().filter(line -> line.startsWith("#")).toList(),
                lines.stream()
                        .filter(line -> !line.startsWith("#") && !line.isBlank())
                        .map(line -> List.of(line.strip().split("\\s+")))
                        .collect(toMap(words -> words.get(5), Cost::parse, (first, second) -> second)));
    }

    /**
     * With the figures of a run. A job that failed may have ended early, so it keeps those that it had.
     *
     * @param ranEveryJob if so, the lines of jobs that no longer exist are dropped
     */
    CostsFile after(List<Outcome> outcomes, boolean ranEveryJob) {
        Map<String, Cost> next = new TreeMap<>(ranEveryJob ? Map.of() : costs);
        for (Outcome each : outcomes) {
            next.put(
                    each.job(),
                    each.verdict().failsTheRun() ? costs.getOrDefault(each.job(), each.cost()) : each.cost());
        }
        return new CostsFile(comments, next);
    }

    void write(Path file) throws IOException {
        List<String> lines = new ArrayList<>(comments);
        costs.forEach((job, cost) -> lines.add(cost.toLine(job)));
        Files.write(file, lines);
    }
}
