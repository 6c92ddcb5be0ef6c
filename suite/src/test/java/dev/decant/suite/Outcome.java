package dev.decant.suite;

import java.nio.file.Path;

/**
 * A job that has ended.
 *
 * @param folder its temporary files, which stay unless it passed
 */
record Outcome(String job, Verdict verdict, Cost cost, Path log, Path folder) {

    String told() {
        String line = "%s %s, after %d s".formatted(verdict.status().label, job, cost.seconds());
        return verdict.status() == Verdict.Status.PASSED
                ? line
                : (line + "\n" + verdict.why() + "\nsee " + log + " and " + folder).replace("\n", "\n    ");
    }
}
