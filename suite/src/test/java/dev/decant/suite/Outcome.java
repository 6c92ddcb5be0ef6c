package dev.decant.suite;

import java.nio.file.Path;
import java.util.List;

/**
 * A job that has ended.
 *
 * @param evidence from its logs, if it fails the run
 * @param folder its temporary files, which stay unless it passed
 */
record Outcome(String job, Verdict verdict, String evidence, Cost cost, Path log, Path folder) {

    String told() {
        String line = "%s %s, after %d s".formatted(verdict.status().label, job, cost.seconds());
        return verdict.status() == Verdict.Status.PASSED
                ? line
                : (line + "\n" + (verdict.why() + "\n" + evidence).strip() + "\nsee " + log + " and " + folder)
                        .replace("\n", "\n    ");
    }

    String inOneLine() {
        return Verdict.brief(List.of(
                "%s %s: %s".formatted(verdict.status().label, job, verdict.why().replaceAll("\\s+", " "))));
    }
}
