package dev.decant.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import dev.decant.suite.Verdict.Status;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A job's processes. They have a session of their own, which tells them from all others even once they have left their
 * parents. And Linux shares the CPU among sessions first, so a job with many busy threads cannot starve another.
 */
final class RunningJob {
    /** Only root may raise a session's weight. For others, all jobs weigh the same. */
    private static final String WEIGH_AND_RUN = "echo $0 2>/dev/null >/proc/self/autogroup; exec \"$@\"";

    private final Job job;
    private final Resources expected;
    private final Path log;
    private final Path folder;
    private final Process process;
    private final long began = System.nanoTime();
    private Map<Long, ProcessSample> members = Map.of();
    private double cpuSecondsOfTheGone;
    private final RecentCores recentCores;
    private Resources used = Resources.NONE;
    private Resources most = Resources.NONE;

    RunningJob(Job job, Resources expected, Path root, Path logs) throws IOException {
        this.job = job;
        this.expected = expected;
        recentCores = new RecentCores(expected.cores());
        log = logs.resolve(job.name().replace('/', '-') + ".log");
        folder = Files.createTempDirectory("decant-job-");
        List<String> command =
                new ArrayList<>(List.of("setsid", "sh", "-c", WEIGH_AND_RUN, niceness(expected.cores())));
        command.addAll(job.command().apply(folder));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(root.toFile())
                .redirectInput(new File("/dev/null"))
                .redirectErrorStream(true)
                .redirectOutput(log.toFile());
        builder.environment().put("DECANT_BUILT", "1");
        builder.environment()
                .put("DECANT_TEST_CLASSES", ArchiveJob.folderIn(logs).toString());
        builder.environment().put("TMPDIR", folder.toString());
        process = builder.start();
    }

    /** A weight in proportion to the cores, or the largest job would be the first to starve. Each step weighs 1.25. */
    private static String niceness(double cores) {
        return Long.toString(-Math.round(Math.log(Math.max(1, cores)) / Math.log(1.25)));
    }

    Job job() {
        return job;
    }

    Duration age() {
        return Duration.ofNanos(System.nanoTime() - began);
    }

    boolean hasEnded() {
        return !process.isAlive();
    }

    Admission.Claim claim() {
        return new Admission.Claim(expected.withCores(recentCores.average()), used);
    }

    void observe(List<ProcessSample> all) {
        Map<Long, ProcessSample> now = all.stream()
                .filter(each -> each.session() == process.pid())
                .collect(toMap(ProcessSample::pid, each -> each, (first, second) -> second));
        // The time of a process that has gone passes to its parent, so it is kept here only if that is no member.
        cpuSecondsOfTheGone += members.values().stream()
                .filter(each -> !now.containsKey(each.pid()) && !now.containsKey(each.parent()))
                .mapToDouble(ProcessSample::cpuSeconds)
                .sum();
        members = now;
        recentCores.observe(
                age(),
                cpuSecondsOfTheGone
                        + now.values().stream()
                                .mapToDouble(ProcessSample::cpuSeconds)
                                .sum());
        used = now.values().stream()
                .map(each -> new Resources(0, each.memoryGiB(), 0, each.threads()))
                .reduce(Resources.NONE, Resources::plus);
        most = most.max(used);
    }

    void observeDisk() throws IOException {
        String kibibytes = output("du", "-sxk", folder.toString()).split("\\s")[0];
        most = most.max(new Resources(0, 0, Long.parseLong("0" + kibibytes) / Resources.KIB_IN_A_GIB, 0));
    }

    /** Also ends a job that is still running, as failed. */
    Outcome finish() throws IOException {
        boolean hasEnded = hasEnded();
        List<String> said = new String(Files.readAllBytes(log), UTF_8).lines().toList();
        Verdict verdict = hasEnded
                ? job.judge().of(process.exitValue(), said)
                : Verdict.of(Status.FAILED, "it seemed to hang, and was killed");
        double seconds = age().toMillis() / 1000.0;
        observe(List.of());
        kill();
        if (verdict.status() == Status.PASSED) {
            output("rm", "-rf", "--one-file-system", folder.toString());
        }
        Resources taken = new Resources(
                cpuSecondsOfTheGone / seconds,
                most.memoryGiB(),
                most.diskGiB() > 0 ? most.diskGiB() : expected.diskGiB(),
                most.threads());
        String evidence = verdict.failsTheRun() ? Evidence.of(verdict, said, folder) : "";
        return new Outcome(job.name(), verdict, evidence, new Cost(Math.round(seconds), taken), log, folder);
    }

    /** Goes by the environment, since the id of a session that has ended may be another's by now. */
    void kill() {
        ProcessSample.ofAll().stream()
                .filter(each -> each.session() == process.pid() && each.hasInItsEnvironment("TMPDIR=" + folder))
                .forEach(each -> ProcessHandle.of(each.pid()).ifPresent(ProcessHandle::destroyForcibly));
    }

    /** As Ctrl-C would, so that a case thaws and unmounts its disks. */
    void askToEnd() {
        process.descendants().forEach(ProcessHandle::destroy);
        process.destroy();
    }

    private static String output(String... command) throws IOException {
        Process helper = new ProcessBuilder(command)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        return new String(helper.getInputStream().readAllBytes(), UTF_8);
    }
}
