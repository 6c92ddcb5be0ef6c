package dev.decant.lab.faults;

import java.nio.file.Path;
import java.util.List;

/**
 * How a scenario ended.
 *
 * @param evidence where the history and logs are, if it failed
 */
public record ScenarioResult(
        Scenario scenario, Status status, String summary, List<String> failures, int moves, Path evidence) {

    public enum Status {
        PASSED,
        FAILED,
        SKIPPED
    }

    @Override
    public String toString() {
        String line = "%s %s: %s".formatted(status, scenario, summary);
        return failures.isEmpty() ? line : line + "\n  - " + String.join("\n  - ", failures) + "\n  see " + evidence;
    }
}
