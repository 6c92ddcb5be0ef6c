package dev.decant.operations.backup;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.agreement.BarrierRepair;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.Replicas;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableReverts;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.Buckets;
import dev.decant.store.port.DamagedObject;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A mover's side of backups. It finds its site's schedules and jobs, and does those that are its own among the site's movers. */
public final class BackupRunner {
    private static final Duration PRUNES_AT_LEAST_EVERY = Duration.ofHours(6);
    private static final Duration PRUNES_AT_MOST_EVERY = Duration.ofSeconds(5);

    /** A time in the catalog that is further ahead is from a wrong clock, and must not hold up the schedule. */
    private static final Duration MOST_AHEAD = Duration.ofMinutes(1);

    /** @param age since its last whole point began, or else since it was made */
    public record Age(String backup, Duration age, Duration every) {}

    private record Lane(BackupJob.Kind kind, boolean onlySpreads) {}

    private final BackupBench bench;
    private final BackupBoard board;
    private final Predicate<String> owns;
    private final PeriodicTask polls;
    private final Set<String> running = new HashSet<>();
    private final Map<Lane, Integer> runningJobs = new HashMap<>();

    /** The restores that only wait for the other sites. In a cut they must not keep the places of those that can be filled. */
    private final Set<String> filled = new HashSet<>();

    /** By this process's own clock, for the backups that it sees to. */
    private final Map<String, Long> scheduledAt = new HashMap<>();

    private final Map<String, Long> prunedAt = new HashMap<>();

    private List<BackupSchedule> schedules = List.of();
    private BackupBoard.Times times = new BackupBoard.Times(Map.of());

    /** @param handshake see {@link BackupBench} */
    public BackupRunner(
            Ports ports,
            Settings settings,
            StoreClient store,
            Buckets buckets,
            Predicate<String> owns,
            Supplier<BarrierRepair> repairs,
            Function<String, CompletableFuture<Void>> handshake) {
        Limits limits = settings.limits();
        this.board = new BackupBoard(ports, limits);
        this.bench = new BackupBench(
                ports,
                settings,
                store,
                buckets,
                new Replicas(store),
                new Catalog(ports, limits),
                board,
                new SiteCounts(ports, limits, store.ballots()),
                new JobRoom(buckets),
                repairs,
                handshake);
        this.owns = owns;
        this.polls = new PeriodicTask(ports, limits::heartbeat, this::poll);
    }

    /** A mover without buckets could do none of the work, and does not look for it. */
    public List<PeriodicTask> routines() {
        return bench.buckets().byName().isEmpty() ? List.of() : List.of(polls);
    }

    /** Of this site's backups, as of the last look. */
    public List<Age> ages() {
        long now = bench.store().micros();
        return schedules.stream()
                .map(it -> new Age(
                        it.name(),
                        Duration.ofMillis(
                                Math.max(0, now - times.lastWhole(it.name()).orElse(it.sinceMicros())) / 1000),
                        it.every()))
                .toList();
    }

    private boolean isHere(String site) {
        return BackupJob.siteFor(site, bench.settings().sites())
                .equals(bench.settings().site());
    }

    private boolean isMine(String work) {
        return polls.isStarted() && owns.test(work);
    }

    /** A backup's points and its pruning take turns under one name. */
    private static String workOf(BackupJob job) {
        return switch (job.kind()) {
            case POINT -> workOf(job.subject());
            case CHECK -> "check " + job.subject() + " " + job.id();
            case RESTORE -> "restore " + job.subject() + " " + job.incarnation();
            case REVERT -> "revert " + job.subject() + " " + job.id();
        };
    }

    private static String workOf(String backup) {
        return "backup " + backup;
    }

    private CompletableFuture<Void> poll() {
        MetadataReads.Source polled = bench.ports().metadata()::poll;
        return board.forEachJob(polled, this::notice)
                .thenCompose(begun -> board.times(polled).thenAcceptBoth(board.schedules(polled), (read, all) -> {
                    times = read;
                    schedules = all.stream().filter(it -> isHere(it.site())).toList();
                    schedules.forEach(schedule -> begin(workOf(schedule.name()), () -> seeTo(schedule)));
                }));
    }

    private void notice(BackupJob job) {
        BackupJob.Kind kind = job.kind();
        String work = workOf(job);
        Lane lane = new Lane(kind, filled.contains(work));
        if (isHere(job.site()) && runningJobs.getOrDefault(lane, 0) < atOnce(kind)) {
            begin(work, () -> {
                runningJobs.merge(lane, 1, Integer::sum);
                return Async.call(() -> run(job))
                        .whenComplete((done, failure) -> runningJobs.merge(lane, -1, Integer::sum));
            });
        }
        if (lane.onlySpreads && !isMine(work)) {
            filled.remove(work);
        }
        if (kind == BackupJob.Kind.REVERT
                && !job.isDryRun()
                && !job.site().equals(bench.settings().site())) {
            begin("yield to " + work, new RevertFacts(bench, job)::yieldIfOwed);
        }
    }

    /** {@link JobRoom} bounds what they hold of their points. A caller waits for a revert to begin, and a schedule for a point. */
    private static int atOnce(BackupJob.Kind kind) {
        return switch (kind) {
            case POINT -> Integer.MAX_VALUE;
            case CHECK -> 32;
            case RESTORE -> 256;
            case REVERT -> 4096;
        };
    }

    private void begin(String work, Supplier<CompletableFuture<?>> task) {
        if (!running.contains(work) && isMine(work)) {
            running.add(work);
            Async.whenEnded(Async.call(() -> task.get().thenRun(() -> {})), (done, failure) -> {
                running.remove(work);
                if (failure != null) {
                    PeriodicTask.reportIfBug(bench.ports(), work, failure);
                }
            });
        }
    }

    private boolean hasPassed(Map<String, Long> since, String backup, Duration rest) {
        return !since.containsKey(backup) || bench.ports().loop().nanos() - since.get(backup) >= rest.toNanos();
    }

    private CompletableFuture<?> seeTo(BackupSchedule schedule) {
        String name = schedule.name();
        Duration prunesEvery = Collections.max(List.of(
                PRUNES_AT_MOST_EVERY,
                Collections.min(List.of(PRUNES_AT_LEAST_EVERY, schedule.keep().dividedBy(4)))));
        // When both are due they take turns, so that neither can starve the other.
        boolean isPointDue = isDue(schedule, times) && hasPassed(scheduledAt, name, schedule.every());
        boolean hasScheduledLast = scheduledAt.containsKey(name)
                && (!prunedAt.containsKey(name) || scheduledAt.get(name) - prunedAt.get(name) > 0);
        if (hasPassed(prunedAt, name, prunesEvery) && (!isPointDue || hasScheduledLast)) {
            prunedAt.put(name, bench.ports().loop().nanos());
            return current(name)
                    .thenCompose(now -> now.isEmpty() ? Async.done() : new BackupPruner(bench, now.get()).prune());
        }
        return isPointDue ? schedulePoint(name) : Async.done();
    }

    private boolean isDue(BackupSchedule schedule, BackupBoard.Times by) {
        long since = (bench.store().micros() - by.lastTried(schedule.name())) / 1000;
        return !schedule.every().isZero() && (since >= schedule.every().toMillis() || since < -MOST_AHEAD.toMillis());
    }

    /** A poll may be some seconds behind, so what is written or deleted goes by a read. */
    private CompletableFuture<Optional<BackupSchedule>> current(String name) {
        return board.schedule(name)
                .thenApply(it -> it.filter(schedule -> !schedule.isEnded() && isHere(schedule.site())));
    }

    private CompletableFuture<Void> schedulePoint(String name) {
        MetadataReads.Source read = bench.ports().metadata()::read;
        return board.jobsOf(BackupJob.Kind.POINT, name)
                .thenCompose(jobs -> current(name)
                        .thenCombine(
                                board.times(read),
                                (schedule, now) -> schedule.filter(it -> isDue(it, now) && jobs.isEmpty())))
                .thenCompose(due -> {
                    if (due.isEmpty()) {
                        return Async.done();
                    }
                    BackupJob point = BackupJob.point(
                            due.get(), bench.store().micros(), bench.ports().loop());
                    return board.open(point).thenCompose(opened -> {
                        scheduledAt.put(name, bench.ports().loop().nanos());
                        return run(point);
                    });
                });
    }

    private CompletableFuture<Void> run(BackupJob polled) {
        boolean onlySpreads = filled.remove(workOf(polled));
        return board.job(polled.key()).thenCompose(open -> {
            if (open.isEmpty()) {
                return Async.done();
            }
            BackupJob job = open.get();
            JobRun run = new JobRun(bench, job, () -> isMine(workOf(job)));
            if (job.kind() == BackupJob.Kind.RESTORE) {
                return new TableRestorer(run).restore(onlySpreads).thenCompose(rest -> {
                    if (rest == TableRestorer.Rest.SPREADING) {
                        filled.add(workOf(job));
                    }
                    return rest == TableRestorer.Rest.NOTHING ? board.close(job) : Async.done();
                });
            }
            return board.outcome(job.kind(), job.subject(), job.id())
                    .thenCompose(said -> {
                        said.filter(it -> it.job().equals(job)).ifPresent(run::goOnFrom);
                        return said.filter(JobOutcome::hasEnded)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> carryOut(run).thenCompose(outcome -> record(run, outcome)));
                    })
                    .thenCompose(this::beforeClosing)
                    .thenCompose(noted -> board.close(job));
        });
    }

    /** A site that had a revert's claim without its end, and no job either, would refuse patches for good. */
    private CompletableFuture<?> beforeClosing(JobOutcome ended) {
        BackupJob job = ended.job();
        if (job.kind() == BackupJob.Kind.REVERT && !job.isDryRun()) {
            return bench.catalog().settle(job.subject()).thenCompose(facts -> {
                TableReverts reverts = facts.revertsOf(job.incarnation());
                return facts.hasEnded(job.incarnation())
                                || !reverts.isClaimed(job.id())
                                || reverts.endOf(job.id()).isPresent()
                        ? Async.done()
                        : new RevertFacts(bench, job)
                                .record(reverts.end(job.id(), ""))
                                .thenCompose(again -> beforeClosing(ended).thenRun(() -> {}));
            });
        }
        return job.kind() == BackupJob.Kind.POINT ? board.noteTimes(ended) : Async.done();
    }

    private CompletableFuture<Optional<JobOutcome>> endOf(BackupJob job) {
        return board.outcome(job.kind(), job.subject(), job.id()).thenApply(it -> it.filter(JobOutcome::hasEnded));
    }

    private CompletableFuture<JobOutcome> carryOut(JobRun run) {
        Supplier<CompletableFuture<Boolean>> isCancelled =
                () -> endOf(run.job()).thenApply(Optional::isPresent);
        return Async.call(() -> switch (run.job().kind()) {
                    case POINT -> new PointWriter(run).write();
                    case CHECK -> run.unless(isCancelled, new PointChecker(run)::check);
                    case REVERT, RESTORE ->
                        run.job().isDryRun()
                                ? run.unless(isCancelled, new TableReverter(run)::revert)
                                : new TableReverter(run).revert();
                })
                .exceptionallyCompose(failure -> {
                    Throwable cause = Async.cause(failure);
                    return cause instanceof DamagedObject
                                    || cause instanceof RequestRefused
                                    || (cause instanceof Unavailable && run.isWanted() && run.hasGivenUp())
                            ? completedFuture(JobOutcome.failed(
                                    run.job(),
                                    String.valueOf(cause.getMessage()),
                                    bench.store().micros()))
                            : failedFuture(failure);
                });
    }

    /**
     * A point's manifest has been put by now. If the point is still open, pruning has yet to list the manifests, and will keep this one's
     * chains. If another run has ended it, they may be gone already.
     */
    private CompletableFuture<JobOutcome> record(JobRun run, JobOutcome outcome) {
        BackupJob job = run.job();
        return endOf(job)
                .thenCompose(other -> board.job(job.key()).thenCompose(open -> {
                    if (other.isEmpty() && open.isPresent()) {
                        return board.record(outcome, run.beganMicros()).thenApply(recorded -> outcome);
                    }
                    boolean isNeedless = job.kind() == BackupJob.Kind.POINT
                            && !outcome.manifest().isEmpty()
                            && other.filter(it -> !it.manifest().equals(outcome.manifest()))
                                    .isPresent();
                    return (isNeedless ? bench.shelf(job.bucket()).bucket().delete(outcome.manifest()) : Async.done())
                            .thenApply(deleted ->
                                    other.orElseThrow(() -> new Unavailable("another mover has ended " + job.key())));
                }));
    }
}
