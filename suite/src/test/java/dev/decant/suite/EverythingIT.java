package dev.decant.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.cluster.ClusterFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** What {@code mvn verify -Pall} runs once all is built. To Maven, each job is one test. */
class EverythingIT {
    private static final Path ROOT = Path.of("..").toAbsolutePath().normalize();
    private static final Path LOGS = Path.of("target", "jobs").toAbsolutePath();

    /**
     * Gives the disk's column of costs.txt anew. Off, since a du that passes a mount point can fail a test's umount.
     * Turn it on to refresh that file (journal 1450).
     */
    private static final boolean MEASURES_DISKS = Boolean.getBoolean("measureDisks");

    /**
     * Lets the tests begin sooner. Off, since Maven by itself checks as it builds. {@code .ci/run} turns it on, and the
     * build's own checks off (journal 4041).
     */
    private static final boolean LINTS = Boolean.getBoolean("lintAsAJob");

    @TestFactory
    Stream<DynamicTest> passes() throws IOException, InterruptedException {
        ClusterFolder.delete(LOGS);
        Files.createDirectories(LOGS);
        CostsFile costsFile = CostsFile.read(Path.of("costs.txt"));
        Map<String, Cost> costs = costsFile.costs();
        String only = System.getProperty("only", "");
        Choice choice = new Choice(only);
        List<Job> jobs = new ArrayList<>(JavaJobs.in(ROOT, choice, costs::containsKey));
        jobs.addAll(ScenarioJobs.of(choice));
        jobs.addAll(CaseJobs.in(ROOT, choice));
        assertThat(choice.unused()).as("words that are in no test's name").isEmpty();
        if (jobs.stream().filter(job -> !job.name().startsWith("unit/")).count() >= ArchiveJob.WORTH_IT_FROM_JOBS) {
            jobs.add(ArchiveJob.of(LOGS));
        }
        if (LINTS && System.getProperty("quick") == null) {
            jobs.add(LintJob.of());
        }

        Machine machine = new Machine(Integer.getInteger("memoryGiB", Integer.MAX_VALUE));
        Summary summary = new Runner(ROOT, LOGS, costs, machine, MEASURES_DISKS).run(jobs);
        assertThat(summary.outcomes().size()).as("jobs that ended").isEqualTo(jobs.size());
        costsFile.after(summary.outcomes(), only.isBlank()).write(LOGS.resolve("costs.txt"));
        Files.write(LOGS.resolve("summary.txt"), summary.lines());
        summary.lines().forEach(System.out::println);
        return summary.outcomes().stream().map(each -> DynamicTest.dynamicTest(each.job(), () -> report(each)));
    }

    private static void report(Outcome outcome) {
        if (outcome.verdict().failsTheRun()) {
            fail(outcome.told());
        }
        assumeTrue(outcome.verdict().status() == Verdict.Status.PASSED, outcome::told);
    }
}
