package dev.decant.suite;

import dev.decant.suite.Job.Company;
import dev.decant.suite.Verdict.Status;
import java.nio.file.Path;
import java.util.List;

/** Makes the archive of classes on which the JVMs of all later jobs start. A job that starts sooner does without it. */
final class ArchiveJob {
    static final String NAME = "prepare/class-archive";

    /** It takes about a minute of CPU, which a few jobs do not win back. */
    static final int WORTH_IT_FROM_JOBS = 6;

    private ArchiveJob() {}

    /** Among the logs, which every run deletes first, so that none meets the archive of an earlier build. */
    static Path folderIn(Path logs) {
        return logs.resolve("classes");
    }

    static Job of(Path logs) {
        return new Job(
                NAME,
                Company.USUAL,
                folder -> List.of("suite/archive-classes", folderIn(logs).toString()),
                ArchiveJob::judge);
    }

    /** It is no test. If it fails, the summary says so, and the other jobs only take longer. */
    private static Verdict judge(int exitCode, List<String> output) {
        return exitCode == 0
                ? Verdict.of(Status.PASSED, "")
                : Verdict.of(Status.EXCUSED, Verdict.missing(exitCode, output).why());
    }
}
