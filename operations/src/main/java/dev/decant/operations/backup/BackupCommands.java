package dev.decant.operations.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.config.Settings;
import dev.decant.operations.tables.ResultPage;
import dev.decant.operations.tables.TableCommands;
import dev.decant.operations.tables.TableRequest;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.Buckets;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Backups, restores and reverts as an operator meets them. Movers carry them out. */
public final class BackupCommands {
    public static final Duration LEAST_EVERY = Duration.ofSeconds(5);
    public static final Duration LONGEST = Duration.ofDays(36_500);

    private static final int MOST_OPEN_OF_ONE = 32;
    private static final int MOST_OPEN = 100_000;

    /** While two of three clocks are within 25 ms of the truth, no earlier write has a timestamp this far ahead. */
    private static final long REVERT_LEAD_MICROS = 100_000;

    private static final Duration REVERT_POLL = Duration.ofMillis(50);

    /** @param age since its last whole point began */
    public record Shown(
            BackupSchedule schedule, String site, Optional<Duration> age, Optional<String> pruningProblem) {}

    private final Ports ports;
    private final Settings settings;
    private final StoreClient store;
    private final Buckets buckets;
    private final Catalog catalog;
    private final TableCommands tables;
    private final BackupBoard board;
    private final ScheduleBook schedules;

    /** A point's manifest has a line for each of its tables, so few are held at once. */
    private final ConcurrencyLimiter finding = new ConcurrencyLimiter(() -> 2);

    public BackupCommands(
            Ports ports, Settings settings, StoreClient store, Buckets buckets, Catalog catalog, TableCommands tables) {
        this.ports = ports;
        this.settings = settings;
        this.store = store;
        this.buckets = buckets;
        this.catalog = catalog;
        this.tables = tables;
        this.board = new BackupBoard(ports, settings.limits());
        this.schedules = new ScheduleBook(ports, settings);
    }

    private CompletableFuture<Void> admit(String bucket, String what) {
        buckets.requireKnown(bucket);
        return settings.siteRegistry()
                .ensureLoaded()
                .thenRun(settings.siteRegistry()::requireNotRetired)
                .thenCompose(serves -> ports.level().require(FormatLevel.V5, what));
    }

    /**
     * A new backup belongs to this site. One that is there keeps its site.
     *
     * @param every zero for never
     */
    public CompletableFuture<Shown> put(String name, String bucket, String tablePrefix, Duration every, Duration keep) {
        return put(
                name,
                new ScheduleChange(bucket, Optional.of(tablePrefix), Optional.of(every), Optional.of(keep)),
                OptionalLong.empty());
    }

    public CompletableFuture<Shown> put(String name, ScheduleChange change, OptionalLong generation) {
        return admit(change.bucket(), "a backup to a bucket")
                .thenCompose(admitted -> schedules.change(name, change, generation, store.micros()))
                .thenCompose(schedule -> show(List.of(schedule)))
                .thenApply(shown -> shown.get(0));
    }

    public CompletableFuture<Long> generationOf(String name) {
        return schedules.generationOf(name);
    }

    /** A server polls the sites more seldom than a mover, and must not name a retired one whose backup another has taken over. */
    private CompletableFuture<List<Shown>> show(List<BackupSchedule> some) {
        return settings.siteRegistry()
                .refresh()
                .thenCompose(known -> board.times(ports.metadata()::read))
                .thenCombine(
                        schedules.pruningProblems(),
                        (times, problems) -> some.stream()
                                .map(it -> new Shown(
                                        it,
                                        BackupJob.siteFor(it.site(), settings.sites()),
                                        times.lastWhole(it.name()).stream()
                                                .mapToObj(began ->
                                                        Duration.ofMillis(Math.max(0, store.micros() - began) / 1000))
                                                .findFirst(),
                                        Optional.ofNullable(problems.get(it.name()))))
                                .toList());
    }

    private CompletableFuture<BackupSchedule> schedule(String name, boolean mayHaveEnded) {
        return board.schedule(name)
                .thenApply(found -> found.filter(it -> mayHaveEnded || !it.isEnded())
                        .orElseThrow(() -> ScheduleBook.unknown(name)));
    }

    public CompletableFuture<Shown> describe(String name) {
        return schedule(name, false).thenCompose(it -> show(List.of(it))).thenApply(shown -> shown.get(0));
    }

    public CompletableFuture<List<Shown>> list() {
        return board.schedules(ports.metadata()::read).thenCompose(this::show);
    }

    /** Its points stay, and those that are open are finished. A repeat changes nothing. */
    public CompletableFuture<Void> delete(String name, OptionalLong generation) {
        return schedules.end(name, generation);
    }

    /** Gives the id of a point that begins after this call. */
    public CompletableFuture<String> beginPoint(String name) {
        return schedule(name, false)
                .thenCompose(it -> admit(it.bucket(), "a backup to a bucket")
                        .thenCompose(admitted -> open(BackupJob.point(it, store.micros(), ports.loop()))));
    }

    private CompletableFuture<String> open(BackupJob job) {
        return board.jobs(ports.metadata()::read)
                .thenCompose(open -> {
                    List<BackupJob> alike = open.stream()
                            .filter(it -> it.kind() == job.kind()
                                    && it.subject().equals(job.subject())
                                    && !it.id().equals(job.id()))
                            .toList();
                    if (alike.size() >= MOST_OPEN_OF_ONE || open.size() >= MOST_OPEN) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "too-many-open",
                                job.subject() + " has too much such work that has not ended");
                    }
                    // Each would take the other's writes for a client's, and leave those keys alone.
                    return Async.forEach(
                            job.kind() == BackupJob.Kind.REVERT && !job.isDryRun() ? alike : List.<BackupJob>of(),
                            1,
                            other -> requireOver(other, job.incarnation()));
                })
                .thenCompose(allowed -> board.open(job))
                .thenApply(opened -> job.id());
    }

    private CompletableFuture<Void> requireOver(BackupJob revert, int incarnation) {
        return board.outcome(revert.kind(), revert.subject(), revert.id()).thenAccept(outcome -> {
            if (!revert.isDryRun()
                    && revert.incarnation() == incarnation
                    && outcome.filter(JobOutcome::hasEnded).isEmpty()) {
                throw new RequestRefused(
                        RequestRefused.Kind.CONFLICT,
                        "revert-in-progress",
                        "the revert " + revert.id() + " of table " + revert.subject() + " has not ended");
            }
        });
    }

    /** @param subject the backup of a point or a check, or the table of a revert */
    public CompletableFuture<JobOutcome> status(BackupJob.Kind kind, String subject, String id) {
        String word = kind.name().toLowerCase(Locale.ROOT);
        return (id.matches("[0-9a-z-]{1,64}")
                        ? board.status(kind, subject, id)
                        : CompletableFuture.completedFuture(Optional.<JobOutcome>empty()))
                .thenApply(it -> it.orElseThrow(() -> new RequestRefused(
                        RequestRefused.Kind.NOT_FOUND, word + "-not-found", subject + " has no such " + word)));
    }

    /** The oldest first, from an earlier page's {@code next} or from "". */
    public CompletableFuture<ResultPage<JobOutcome>> points(String name, String from, int limit) {
        return schedule(name, true)
                .thenCompose(known -> board.jobs(ports.metadata()::read))
                .thenCompose(open -> board.points(name, from, limit + 1).thenApply(said -> {
                    Map<String, JobOutcome> byId = new TreeMap<>();
                    open.stream()
                            .filter(it -> it.isPointOf(name) && it.id().compareTo(from) >= 0)
                            .forEach(it -> byId.put(it.id(), JobOutcome.running(it, "")));
                    said.forEach(it -> byId.put(it.job().id(), it));
                    return new ResultPage<>(
                            byId.values().stream().limit(limit).toList(),
                            byId.keySet().stream().skip(limit).findFirst());
                }));
    }

    private CompletableFuture<PointFinder.Found> find(PointChoice choice, String what) {
        return admit(choice.bucket(), what)
                .thenCompose(admitted -> finding.pass(new PointFinder(
                        ports.metadata(), board, BackupShelf.in(buckets, choice.bucket()), choice)::find));
    }

    /** @param bucket if it is not the backup's own, or this cluster does not know the backup */
    public CompletableFuture<String> beginCheck(
            String backup, Optional<String> bucket, Optional<String> point, String tablePrefix) {
        return bucket.map(CompletableFuture::completedFuture)
                .orElseGet(() -> schedule(backup, true).thenApply(BackupSchedule::bucket))
                .thenCompose(in -> find(new PointChoice(in, backup, "", point, Optional.empty()), "checking a backup"))
                .thenCompose(found -> open(new BackupJob(
                        BackupJob.Kind.CHECK,
                        backup,
                        BackupJob.newId(store.micros(), ports.loop()),
                        settings.site(),
                        store.micros(),
                        found.source().bucket(),
                        tablePrefix,
                        0,
                        Optional.of(found.source()),
                        false,
                        "")));
    }

    /** Creates the table, which a mover of this site then fills. A key separator in the request must be the point's. */
    public CompletableFuture<TableCommands.Created> restore(
            TableRef table, TableRequest request, PointChoice choice, Optional<String> idempotencyKey, String by) {
        return find(choice, "restoring from a bucket").thenCompose(found -> {
            PointManifest.Entry saved = found.table().orElseThrow();
            if (!request.separator().isEmpty()) {
                requireSeparator(saved, request.separator());
            }
            TableRequest whole = new TableRequest(
                    request.placement(),
                    request.shards(),
                    saved.separator(),
                    saved.greatestMicros(),
                    request.home(),
                    found.source().toText());
            // The job goes first, or no mover would ever fill a table whose server died in between.
            return tables.create(
                    table,
                    whole,
                    idempotencyKey,
                    by,
                    incarnation -> board.open(new BackupJob(
                            BackupJob.Kind.RESTORE,
                            table.name(),
                            BackupJob.newId(store.micros(), ports.loop()),
                            settings.site(),
                            store.micros(),
                            choice.bucket(),
                            "",
                            incarnation,
                            Optional.of(found.source()),
                            false,
                            "")));
        });
    }

    /** What a table that is being restored waits for, if its mover has said so. */
    public CompletableFuture<Optional<String>> restoreWaitingFor(TableRef table) {
        return board.jobs(ports.metadata()::read)
                .thenCompose(jobs -> Async.map(
                        jobs.stream()
                                .filter(it -> it.kind() == BackupJob.Kind.RESTORE
                                        && it.table().equals(table))
                                .toList(),
                        job -> board.outcome(job.kind(), job.subject(), job.id())))
                .thenApply(said -> said.stream()
                        .flatMap(Optional::stream)
                        .map(JobOutcome::cause)
                        .filter(it -> !it.isEmpty())
                        .findFirst());
    }

    private static void requireSeparator(PointManifest.Entry saved, String separator) {
        if (!saved.separator().equals(separator)) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "other-separator",
                    "the point's table has "
                            + (saved.separator().isEmpty()
                                    ? "no key separator"
                                    : "the key separator " + saved.separator()));
        }
    }

    /** Gives its id once every write that this site acknowledges from then on will be left alone. */
    public CompletableFuture<String> beginRevert(
            TableRef table, PointChoice choice, boolean isDryRun, Optional<String> idempotencyKey) {
        // A repeat must be known by what it asks for, since "at" may find a later point by then.
        String request = String.join(
                " ",
                choice.bucket(),
                choice.backup(),
                choice.table(),
                choice.point().orElse(""),
                choice.at().map(Instant::toString).orElse(""),
                String.valueOf(isDryRun));
        String id = idempotencyKey
                .map(key -> UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString())
                .orElseGet(() -> BackupJob.newId(store.micros(), ports.loop()));
        return board.status(BackupJob.Kind.REVERT, table.name(), id)
                .thenCompose(earlier -> {
                    if (earlier.filter(it -> !it.job().request().equals(request)
                                    || !table.allows(it.job().incarnation()))
                            .isPresent()) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "idempotency-key-reused",
                                "this idempotency key came with another request before; use a new key");
                    }
                    return earlier.isPresent() ? completedFuture(id) : openRevert(table, choice, isDryRun, id, request);
                })
                .thenCompose(opened -> isDryRun ? Async.done() : awaitMark(table.name(), id))
                .thenApply(marked -> id);
    }

    private CompletableFuture<String> openRevert(
            TableRef table, PointChoice choice, boolean isDryRun, String id, String request) {
        return find(choice, "reverting a table")
                .thenCompose(found -> TableViews.byReading(catalog::load, settings.site())
                        .hold(table)
                        .thenCompose(held -> {
                            requireSeparator(
                                    found.table().orElseThrow(), held.view().separator());
                            long mark = Math.max(
                                    store.micros() + REVERT_LEAD_MICROS,
                                    held.view().floor() + 1);
                            return open(new BackupJob(
                                    BackupJob.Kind.REVERT,
                                    table.name(),
                                    id,
                                    settings.site(),
                                    mark,
                                    choice.bucket(),
                                    "",
                                    held.view().incarnation(),
                                    Optional.of(found.source()),
                                    isDryRun,
                                    request));
                        }));
    }

    /** A mover says that the revert runs only once this site's servers have taken note of it. That may outwait a dead one's lease. */
    private CompletableFuture<Void> awaitMark(String table, String id) {
        long began = ports.loop().nanos();
        boolean[] isMarked = {false};
        return Async.repeatWhile(() -> !isMarked[0], () -> {
            if (ports.loop().nanos() - began
                    > settings.lease().multipliedBy(2).plusSeconds(5).toNanos()) {
                throw new Unavailable("no mover has begun the revert " + id + " yet. It will run once one does");
            }
            return Async.sleep(ports.loop(), REVERT_POLL)
                    .thenCompose(rested -> board.outcome(BackupJob.Kind.REVERT, table, id))
                    .thenAccept(it -> isMarked[0] = it.isPresent());
        });
    }
}
