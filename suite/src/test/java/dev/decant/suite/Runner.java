package dev.decant.suite;

import dev.decant.suite.Job.Company;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/** Runs each job once, the longest first. It starts at most one between two looks at the machine. */
final class Runner {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
    private static final Duration TO_CLEAN_UP = Duration.ofSeconds(20);

    private final Path root;
    private final Path logs;
    private final Map<String, Cost> costs;
    private final Machine machine;
    private final boolean measuresDisks;
    private final List<RunningJob> running = new CopyOnWriteArrayList<>();
    private final Queue<Job> waiting = new ArrayDeque<>();
    private final List<Outcome> outcomes = new ArrayList<>();
    private final long began = System.nanoTime();
    private volatile boolean isStopping;

    Runner(Path root, Path logs, Map<String, Cost> costs, Machine machine, boolean measuresDisks) {
        this.root = root;
        this.logs = logs;
        this.costs = costs;
        this.machine = machine;
        this.measuresDisks = measuresDisks;
    }

    Summary run(List<Job> jobs) throws IOException, InterruptedException {
        // What runs alone goes first, when no other job has to be waited for. The lint and the unit tests follow, as
        // they fail most often, and need no archive of classes, which is made beside them.
        jobs.stream()
                .sorted(Comparator.comparing((Job job) -> job.company() != Company.ALONE)
                        .thenComparing(
                                job -> !List.of(ArchiveJob.NAME, LintJob.NAME).contains(job.name()))
                        .thenComparing(job -> !job.name().startsWith("unit/"))
                        .thenComparing(job -> -cost(job).seconds()))
                .forEach(waiting::add);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stop));
        while (!isStopping && outcomes.size() < jobs.size()) {
            Admission admission = new Admission(machine.whole(), machine.free());
            if (!waiting.isEmpty() && mayStart(waiting.element(), admission)) {
                Job job = waiting.remove();
                running.add(new RunningJob(job, cost(job).needs(), root, logs));
                tell("started %s, with %.0f cores idle"
                        .formatted(job.name(), admission.free().cores()));
            }
            Thread.sleep(BETWEEN_LOOKS.toMillis());
            look();
        }
        return new Summary(outcomes, elapsed(), machine.whole());
    }

    private boolean mayStart(Job job, Admission admission) {
        boolean wantsNoCompany = job.company() == Company.ALONE
                || running.stream().anyMatch(each -> each.job().company() == Company.ALONE);
        return wantsNoCompany
                ? running.isEmpty()
                : admission.admits(
                        cost(job).needs(),
                        running.stream().map(RunningJob::claim).toList());
    }

    private void look() throws IOException {
        List<ProcessSample> processes = ProcessSample.ofAll();
        for (RunningJob job : List.copyOf(running)) {
            job.observe(processes);
            if (measuresDisks) {
                job.observeDisk();
            }
            if (job.hasEnded() || job.age().compareTo(patience()) > 0) {
                Outcome outcome = job.finish();
                running.remove(job);
                outcomes.add(outcome);
                tell(outcome.told());
            }
        }
    }

    /** No test's own limit: this only has a job that hangs named before CI gives up on the whole run. */
    private Duration patience() {
        return Duration.ofMinutes(machine.whole().cores() >= 24 ? 40 : 180);
    }

    private Cost cost(Job job) {
        return costs.getOrDefault(job.name(), Cost.UNKNOWN);
    }

    private Duration elapsed() {
        return Duration.ofNanos(System.nanoTime() - began);
    }

    private void tell(String what) throws IOException {
        long failed =
                outcomes.stream().filter(each -> each.verdict().failsTheRun()).count();
        String line = "[%s, %d running, %d waiting, %d bad] %s"
                .formatted(Summary.minutes(elapsed().toSeconds()), running.size(), waiting.size(), failed, what);
        System.out.println(line);
        Files.writeString(
                logs.resolve("progress.txt"), line + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    }

    /** A Ctrl-C does not reach other sessions by itself. */
    private void stop() {
        isStopping = true;
        running.forEach(RunningJob::askToEnd);
        Duration deadline = elapsed().plus(TO_CLEAN_UP);
        while (!running.stream().allMatch(RunningJob::hasEnded) && elapsed().compareTo(deadline) < 0) {
            LockSupport.parkNanos(BETWEEN_LOOKS.toNanos());
        }
        running.forEach(RunningJob::kill);
    }
}
