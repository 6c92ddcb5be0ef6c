package dev.decant.suite;

import dev.decant.suite.Job.Company;
import dev.decant.suite.Verdict.Status;
import java.util.List;

/**
 * The format check, Error Prone and NullAway, for a run that was built without them. As part of the build they would
 * hold up every test, on a few cores. It compiles a copy of the sources, since the tests are reading the classes.
 */
final class LintJob {
    static final String NAME = "lint/all";

    /** Every build has these, from {@code os/}. */
    private static final String ALLOWED_WARNING = "is internal proprietary API";

    private static final String COPY_AND_COMPILE = """
            set -eo pipefail
            tar -c --exclude=target --exclude=.git .mvn pom.xml */pom.xml */src | tar -x -C "$TMPDIR"
            cd "$TMPDIR"
            MAVEN_OPTS="-Xmx3g -XX:+UseParallelGC -XX:ActiveProcessorCount=4" exec "$@"
            """;

    private LintJob() {}

    static Job of() {
        return new Job(
                NAME,
                Company.USUAL,
                folder -> List.of(
                        "bash",
                        "-c",
                        COPY_AND_COMPILE,
                        NAME,
                        System.getProperty("maven.home") + "/bin/mvn",
                        "--batch-mode",
                        "--no-transfer-progress",
                        "-Dmaven.repo.local=" + System.getProperty("localRepository"),
                        "test-compile"),
                LintJob::judge);
    }

    static Verdict judge(int exitCode, List<String> output) {
        if (exitCode == 0 && output.contains("[INFO] BUILD SUCCESS")) {
            return Verdict.of(Status.PASSED, "");
        }
        List<String> complaints = output.stream()
                .filter(line -> line.startsWith("[WARNING]") || line.startsWith("[ERROR]"))
                .filter(line -> !line.contains(ALLOWED_WARNING))
                .takeWhile(line -> !line.equals("[ERROR] -> [Help 1]"))
                .toList();
        return complaints.isEmpty()
                ? Verdict.missing(exitCode, output)
                : Verdict.of(Status.FAILED, Verdict.brief(complaints));
    }
}
