package dev.decant.mover.groups;

import dev.decant.mover.catalog.CollectionBoard;
import dev.decant.mover.catalog.CollectionBoard.Stage;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.store.format.LogVector;
import dev.decant.store.transfer.CollectionNotes;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Takes each collecting move from the purge of its old copies to {@code erased}. It is no step of the move: it waits for every node
 * and every feed, and later moves must not.
 */
public final class Erasures {
    private static final MetadataPartition OPEN = MetadataPartition.everywhere("erasures");
    private static final int JOBS_AT_ONCE = 8;

    /** Most only wait for a retention to end, so the more there are, the more seldom each is looked at. */
    private static final Duration REST_FOR_A_JOB = Duration.ofMillis(50);

    /** Where this site's feeds of a table stand in a group, by their names. */
    public interface FeedPositions {
        CompletableFuture<Map<String, LogVector>> of(String table, long group);

        /** Says whether nobody can read the feed any more. If so, its reads of that group are refused for good. */
        CompletableFuture<Boolean> giveUpIfExpired(String feed, long group);
    }

    /** @param target the id of the storage that the move made */
    record Job(String target, String table, int incarnation, long floor) {
        static Job of(MoveTask collection) {
            return new Job(
                    collection.order().target().orElseThrow().id(),
                    collection.table(),
                    collection.incarnation().number(),
                    collection.order().markerFloor());
        }

        TableRef tableRef() {
            return TableRef.of(table, incarnation);
        }

        StorageOwners.Owner owner() {
            return new StorageOwners.Owner(table, incarnation);
        }

        CollectionNotes notesIn(MetadataStore metadata) {
            return new CollectionNotes(metadata, table, incarnation);
        }

        /** The ids of one table's storages sort as their orders do. */
        boolean follows(String storage) {
            return storage.compareTo(target) < 0;
        }

        MetadataRow toRow() {
            return new MetadataRow(
                    target,
                    1,
                    RecordCodec.out()
                            .text(table)
                            .number(incarnation)
                            .number(floor)
                            .seal());
        }

        static Job of(MetadataRow row) {
            return RecordCodec.read(row.value(), in -> new Job(row.key(), in.text(), in.integer(), in.number()));
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final Catalog catalog;
    private final Copies copies;
    private final StrayCopies strays;
    private final Rounds rounds;
    private final FeedPositions feeds;
    private final Predicate<String> owns;
    private final PeriodicTask routine;
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> JOBS_AT_ONCE);
    private final Set<Job> underWay = new HashSet<>();

    /** Those whose tables have been read through. */
    private final Set<Job> counted = new HashSet<>();

    private final Map<Job, String> obstacles = new HashMap<>();
    private final Set<Job> withRoundsFinished = new HashSet<>();
    private final Map<Job, Long> waitingSince = new HashMap<>();
    private int open;

    public Erasures(Ports ports, Settings settings, Copies copies, FeedPositions feeds, Predicate<String> owns) {
        this.ports = ports;
        this.settings = settings;
        this.catalog = new Catalog(ports, settings.limits());
        this.copies = copies;
        this.strays = new StrayCopies(ports, settings, catalog, copies);
        this.rounds =
                MarkerCollection.roundsOf(ports, settings, copies.replicas().store());
        this.feeds = feeds;
        this.owns = owns;
        this.routine = new PeriodicTask(
                ports,
                () -> open == 0
                        ? settings.limits().placementPoll()
                        : settings.limits().lately().plus(REST_FOR_A_JOB.multipliedBy(open)),
                this::round);
    }

    public PeriodicTask routine() {
        return routine;
    }

    static CompletableFuture<Void> list(MetadataStore metadata, Job job) {
        return metadata.write(OPEN, List.of(job.toRow()));
    }

    /** From before a collecting move's fill until it is erased, or never will be. */
    public static CompletableFuture<Boolean> isListed(Ports ports, String target) {
        return MetadataReads.line(ports, OPEN, target).thenApply(Optional::isPresent);
    }

    /** It only begins the work, so that a large table holds up no other. */
    private CompletableFuture<Void> round() {
        return MetadataReads.all(ports.metadata()::poll, OPEN, settings.limits().partitionPageLines())
                .thenAccept(rows -> {
                    List<Job> own = rows.stream()
                            .map(Job::of)
                            .filter(it -> owns.test(it.target))
                            .toList();
                    Set<Job> all = new HashSet<>(own);
                    open = own.size();
                    counted.retainAll(all);
                    withRoundsFinished.retainAll(all);
                    waitingSince.keySet().retainAll(all);
                    obstacles.keySet().retainAll(all);
                    own.stream()
                            .filter(underWay::add)
                            .toList()
                            .forEach(job -> Async.whenEnded(turns.pass(() -> attend(job)), (done, failure) -> {
                                if (failure != null) {
                                    report(job, Async.cause(failure));
                                }
                                ports.loop()
                                        .after(
                                                failure == null ? Duration.ZERO : restOf(job),
                                                () -> underWay.remove(job));
                            }));
                });
    }

    /** A try asks every group, and a node may be dead for days. */
    private Duration restOf(Job job) {
        long waited = ports.loop().nanos()
                - waitingSince.computeIfAbsent(job, first -> ports.loop().nanos());
        return Duration.ofNanos(
                Math.min(Math.max(0, waited / 10), settings.limits().slowPoll().toNanos()));
    }

    private void report(Job job, Throwable cause) {
        PeriodicTask.reportIfBug(ports, job.table, cause);
        String obstacle = String.valueOf(cause.getMessage());
        if (!obstacle.equals(obstacles.get(job))) {
            Async.detach(boardOf(job)
                    .noteObstacle(settings.site(), obstacle, ports.loop().wallMicros())
                    .thenRun(() -> obstacles.put(job, obstacle)));
        }
    }

    private CollectionBoard boardOf(Job job) {
        return new CollectionBoard(ports.metadata(), job.target);
    }

    private CompletableFuture<Void> attend(Job job) {
        return settings.ensureSites()
                .thenCompose(sure -> catalog.load(job.table))
                .thenCompose(facts -> {
                    Optional<TableIncarnation> table = facts.incarnations().stream()
                            .filter(it -> it.number() == job.incarnation)
                            .findFirst();
                    if (table.isEmpty()) {
                        return copies.owners()
                                .hasEnded(job.owner())
                                .thenCompose(hasEnded -> hasEnded ? erase(job, List.of()) : Async.done());
                    }
                    List<Storage> left = table.get().storages(settings.sites());
                    OrderRank top = table.get().top().rank();
                    Storage target = new Storage(job.target, "", 1);
                    if (!top.made(target) && !top.isAboveMakerOf(target)) {
                        return Async.done();
                    }
                    boolean areEarlierGone = left.stream().noneMatch(it -> job.follows(it.id()));
                    if (!areEarlierGone && left.stream().allMatch(it -> job.follows(it.id()))) {
                        return closeAsUndone(job);
                    }
                    if (table.get().hasGoneBackBehind(target)) {
                        return noteUndone(ports.metadata(), settings.site(), table.get())
                                .thenCompose(noted -> areEarlierGone ? close(job) : Async.done());
                    }
                    if (areEarlierGone) {
                        return erase(
                                job,
                                Stream.concat(
                                                table.get().primary().stream(),
                                                table.get().everLive(settings.sites()).stream())
                                        .distinct()
                                        .toList());
                    }
                    return Async.done();
                });
    }

    /** No site erases before all have checked, since another site's feed may read this one's logs. */
    private CompletableFuture<Void> erase(Job job, List<Storage> remaining) {
        // A site that is being added copies logs long before it is counted.
        return copies.replicas()
                .store()
                .sites()
                .thenCompose(sites -> erase(
                        job,
                        remaining,
                        Stream.concat(settings.sites().stream(), sites.stream())
                                .distinct()
                                .toList()));
    }

    private CompletableFuture<Void> erase(Job job, List<Storage> remaining, List<String> sites) {
        CollectionBoard board = boardOf(job);
        SiteErasure work = new SiteErasure(copies, feeds, job, remaining, routine::isStarted);
        return board.read().thenCompose(read -> {
            if (read.hasEnded()) {
                return close(job);
            }
            List<String> unchecked = read.shortOf(Stage.CHECKED, sites);
            List<String> awaited = unchecked.isEmpty() ? read.shortOf(Stage.WIPED, sites) : unchecked;
            if (!awaited.isEmpty() && !awaited.contains(settings.site())) {
                return Async.done();
            }
            CompletableFuture<Stage> next = awaited.isEmpty()
                    ? job.notesIn(ports.metadata()).dropListsUpTo(job.target).thenApply(dropped -> Stage.ERASED)
                    : unchecked.isEmpty() ? wipe(job, work, remaining) : check(job, work, remaining);
            return next.thenCompose(stage -> board.record(stage, settings.site(), job.floor)
                            .thenRun(() -> {
                                if (stage == Stage.ERASED) {
                                    ports.events().record(Event.MARKERS_ERASED, job.table, job.target);
                                }
                            }))
                    .thenCompose(recorded -> erase(job, remaining));
        });
    }

    private CompletableFuture<Stage> check(Job job, SiteErasure work, List<Storage> remaining) {
        return hasKeptMarkers(job, work, remaining)
                .thenCompose(hasKept -> hasKept
                        ? CompletableFuture.completedFuture(Stage.KEPT)
                        : work.requireFeedsPassed().thenApply(passed -> Stage.CHECKED));
    }

    private CompletableFuture<Boolean> hasKeptMarkers(Job job, SiteErasure work, List<Storage> remaining) {
        if (counted.contains(job)) {
            return CompletableFuture.completedFuture(false);
        }
        return hasLaterMoveKeptAny(job, remaining)
                .thenCompose(has -> has
                        ? CompletableFuture.completedFuture(true)
                        : work.countMarkers(remaining).thenApply(markers -> markers > 0))
                .thenApply(has -> {
                    if (has) {
                        ports.events().record(Event.MARKERS_KEPT, job.table, job.target);
                    } else {
                        counted.add(job);
                    }
                    return has;
                });
    }

    /**
     * Once the target is gone, a count would miss the markers that it kept and a later move dropped. Their keys are in its logs until
     * that move is erased, so this one goes by it. One that was cancelled has dropped none.
     */
    private CompletableFuture<Boolean> hasLaterMoveKeptAny(Job job, List<Storage> remaining) {
        String oldest = remaining.stream()
                .map(Storage::id)
                .min(Comparator.naturalOrder())
                .orElse("");
        return job.notesIn(ports.metadata())
                .read()
                .thenCompose(notes -> Async.map(
                        notes.stream()
                                .map(CollectionNotes.Note::target)
                                .filter(it -> it.compareTo(job.target) > 0
                                        && it.compareTo(oldest) <= 0
                                        && Safeguard.ERASURE_AWAITS_LATER.holds())
                                .toList(),
                        later -> new CollectionBoard(ports.metadata(), later).read()))
                .thenApply(boards -> boards.stream()
                        .filter(it -> !it.has(Stage.UNDONE) || it.has(Stage.KEPT))
                        .reduce((earlier, later) -> later)
                        .map(latest -> {
                            if (!latest.hasEnded()) {
                                throw new Unavailable("a later collecting move has yet to be erased");
                            }
                            return !latest.has(Stage.ERASED);
                        })
                        .orElse(false));
    }

    /** A ballot's value names its key until it is done. A replica that was away may have handed over old markers since the count. */
    private CompletableFuture<Stage> wipe(Job job, SiteErasure work, List<Storage> remaining) {
        return (withRoundsFinished.contains(job) ? Async.done() : rounds.finishAll(job.tableRef()))
                .thenRun(() -> withRoundsFinished.add(job))
                .thenCompose(finished -> copies.owners().hasEnded(job.owner()))
                .thenCompose(hasEnded -> work.wipe(hasEnded))
                .thenCompose(wiped -> strays.requireNoneOf(job.table, work.strays(), routine::isStarted))
                .thenCompose(none -> {
                    counted.remove(job);
                    return hasKeptMarkers(job, work, remaining);
                })
                .thenApply(hasKept -> hasKept ? Stage.KEPT : Stage.WIPED);
    }

    /**
     * Says of the collections which later orders have undone that they will never be erased, before the orders that show it are pruned.
     * A status goes by this alone, so no fact that surfaces later can change its answer. The markers of a collection that the table has
     * gone back on can reach later copies, which its erasure does not cover.
     */
    static CompletableFuture<Void> noteUndone(MetadataStore metadata, String site, TableIncarnation table) {
        return Async.forEach(
                table.orders().stream()
                        .filter(it -> it.order().collects() && isUndone(it, table))
                        .map(OrderState::order)
                        .toList(),
                1,
                move -> {
                    Storage target = move.target().orElseThrow();
                    CollectionBoard board = new CollectionBoard(metadata, target.id());
                    List<Stage> stages =
                            table.hasReturnedTo(target) ? List.of(Stage.KEPT, Stage.UNDONE) : List.of(Stage.UNDONE);
                    return board.read()
                            .thenCompose(read -> Async.forEach(
                                    stages,
                                    1,
                                    it -> read.has(it) ? Async.done() : board.record(it, site, move.markerFloor())));
                });
    }

    private static boolean isUndone(OrderState collection, TableIncarnation table) {
        return table.hasGoneBackBehind(collection.order().target().orElseThrow())
                || (!collection.reached(Step.MIRRORING)
                        && table.orders().stream()
                                .anyMatch(it -> it.rank().isAbove(collection.rank()) && it.reached(Step.PROMOTED)));
    }

    private CompletableFuture<Void> closeAsUndone(Job job) {
        return boardOf(job).record(Stage.UNDONE, settings.site(), job.floor).thenCompose(recorded -> close(job));
    }

    /** Every site gets the board first: should the job's row come back, only that says that it has ended. */
    private CompletableFuture<Void> close(Job job) {
        return boardOf(job).settle().thenCompose(settled -> ports.metadata().erase(OPEN, job.target, job.target, 1));
    }
}
