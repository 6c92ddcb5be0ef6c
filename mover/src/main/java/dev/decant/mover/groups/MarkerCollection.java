package dev.decant.mover.groups;

import dev.decant.mover.catalog.CollectionBoard;
import dev.decant.mover.catalog.CollectionBoard.Stage;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.move.MoveStateMachine;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.Errands;
import dev.decant.store.transfer.MarkReader;
import dev.decant.store.transfer.TakenBaseline;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * What a site does before it fills the target of a collecting move. A marker may be left out only if nothing can bring the target
 * what it hides:
 *
 * <ol>
 *   <li>Each site takes a <em>baseline</em> of the source, which a quorum of every site covers before any begins its fill. So every
 *       fill, every step's carry and every read that reaches the target has met the markers within it.
 *   <li>Every replica of the source has those markers too: see {@link AbsentReplicas}.
 *   <li>The older copies that can be live again are given them. The queue lets no collection begin beside one, but its order may surface later.
 *   <li>The rounds that read their keys before that are finished, or a later one would inherit their rows.
 * </ol>
 *
 * <p>All other ways into the table are shut by the floor: see {@link dev.decant.protocol.catalog.MarkerFloors}.
 */
final class MarkerCollection {
    private static final int LOOKS_UNTIL_SLOWEST = 20;

    private final Ports ports;
    private final Settings settings;
    private final Copies copies;
    private final Replicas replicas;
    private final Barriers barriers;
    private final LostShards lost;
    private final Rounds rounds;
    private final AbsentReplicas absent;

    MarkerCollection(Ports ports, Settings settings, Copies copies, Barriers barriers, LostShards lost) {
        this.ports = ports;
        this.settings = settings;
        this.copies = copies;
        this.replicas = copies.replicas();
        this.barriers = barriers;
        this.lost = lost;
        this.absent = new AbsentReplicas(settings, copies, barriers);
        this.rounds = roundsOf(ports, settings, replicas.store());
    }

    static Rounds roundsOf(Ports ports, Settings settings, StoreClient store) {
        return new Rounds(
                ports,
                settings.limits(),
                store.ballots(),
                TableViews.byReading(new Catalog(ports, settings.limits())::load, settings.site()));
    }

    CompletableFuture<Void> prepare(MoveTask task, TableIncarnation incarnation) {
        Order order = task.order();
        CollectionBoard board = new CollectionBoard(
                ports.metadata(), order.target().orElseThrow().id());
        Erasures.Job job = Erasures.Job.of(task);
        return usable(incarnation)
                .thenCompose(usable -> {
                    // Every site must speak of the same storage. A fill from any other keeps its markers.
                    Optional<Storage> source = order.from().filter(usable::contains);
                    return board.read()
                            .thenCompose(read -> awaitedOn(read).contains(settings.site())
                                    ? restoringIfItFails(
                                            task,
                                            incarnation,
                                            source.stream().toList(),
                                            takeBaseline(task, board, source))
                                    : Async.done())
                            .thenCompose(taken -> Erasures.list(ports.metadata(), job))
                            .thenCompose(listed -> awaitOtherSites(task, board))
                            .thenCompose(all -> board.read())
                            .thenCompose(read -> read.shortOf(Stage.FILLING, List.of(settings.site()))
                                            .isEmpty()
                                    ? Async.done()
                                    : restoringIfItFails(
                                            task,
                                            incarnation,
                                            source.stream().toList(),
                                            source.map(it -> absent.exchangeWithAll(task, incarnation, it))
                                                    .orElseGet(Async::done)
                                                    .thenCompose(exchanged -> job.notesIn(ports.metadata())
                                                            .record(
                                                                    job.target(),
                                                                    job.floor(),
                                                                    incarnation.markerFloor()))
                                                    .thenCompose(noted -> spread(task, source))))
                            .thenCompose(noted -> board.record(Stage.FILLING, settings.site(), order.markerFloor()))
                            .thenCompose(recorded -> board.settle())
                            .thenCompose(settled -> Async.forEach(
                                    usable.stream()
                                            .filter(it -> source.isPresent()
                                                    && !it.equals(source.get())
                                                    && Safeguard.OLD_COPIES_GET_MARKERS.holds())
                                            .toList(),
                                    1,
                                    older -> giveMarkers(task, incarnation, source.orElseThrow(), older)))
                            .thenCompose(given -> Async.forEach(
                                    usable,
                                    1,
                                    it -> restoringIfItFails(
                                            task,
                                            incarnation,
                                            List.of(it),
                                            new MarkedCopies(replicas)
                                                    .record(it, board.target(), this::spreadIfGuest))));
                })
                .thenCompose(given ->
                        Safeguard.FINISH_BEFORE_COLLECTING.holds() ? rounds.finishAll(job.tableRef()) : Async.done())
                .thenCompose(finished -> awaitHosts(task, incarnation));
    }

    /** A guest turns to another site's replicas if its host is retired, and those must then meet its proof. */
    private CompletableFuture<Void> spreadIfGuest(Shard shard) {
        return replicas.group(shard.group())
                .thenCompose(group -> group.isIn(settings.site())
                        ? Async.done()
                        : settings.withEverySite(sites -> Async.forEach(
                                sites, sites.size(), site -> barriers.pass(shard.group(), settings.site(), site))));
    }

    /** The storages from before this order that are live, or that a rollback could make so. */
    private CompletableFuture<List<Storage>> usable(TableIncarnation incarnation) {
        List<Storage> live = Copies.live(incarnation, settings.site());
        List<Storage> all = Stream.concat(
                        live.stream(),
                        incarnation.everLive(settings.sites()).stream().filter(it -> !incarnation.hasExpired(it)))
                .filter(it -> !incarnation.top().order().targets(it))
                .distinct()
                .toList();
        return Async.map(
                        all,
                        it -> replicas.isGone(it)
                                .thenApply(isGone -> Stream.of(it).filter(storage -> !isGone)))
                .thenApply(left -> left.stream().flatMap(it -> it).toList());
    }

    private List<String> awaitedOn(CollectionBoard.Reading board) {
        if (!Safeguard.BASELINES_BEFORE_FILLS.holds()) {
            return board.shortOf(Stage.BASELINE, List.of(settings.site()));
        }
        return board.has(Stage.FILLING) ? List.of() : board.shortOf(Stage.BASELINE, settings.sites());
    }

    /** The look comes after the taking. A mover may have stalled, and a fill have read a document that this baseline has deleted. */
    private CompletableFuture<Void> takeBaseline(MoveTask task, CollectionBoard board, Optional<Storage> source) {
        List<TakenBaseline> taken = new ArrayList<>();
        task.mayWaitFor(() -> Optional.of("every site to have the deletions that are to be collected"));
        return settings.withEverySite(sites -> Async.forEach(
                        source.map(Shard::allOf).orElse(List.of()),
                        Copies.SHARDS_AT_ONCE,
                        shard -> baselineOf(shard, sites, task::isWanted).thenAccept(taken::add)))
                .thenCompose(all -> board.settle())
                .thenCompose(read -> awaitedOn(read).isEmpty()
                        ? Async.done()
                        : replicas.baselines()
                                .store(board.target(), taken)
                                .thenCompose(stored -> board.record(
                                        Stage.BASELINE,
                                        settings.site(),
                                        task.order().markerFloor())));
    }

    /** What has just been heard of one replica must not be lost again with this site. */
    private CompletableFuture<Void> spread(MoveTask task, Optional<Storage> source) {
        return settings.withEverySite(sites -> Async.forEach(
                source.map(Shard::allOf).orElse(List.of()),
                Copies.SHARDS_AT_ONCE,
                shard -> barriers.vectorOf(shard.group(), settings.site())
                        .thenCompose(had -> Async.map(sites, site -> cover(site, shard, had, task::isWanted)))));
    }

    /** It takes two exchanges, since a replica logs what the first brings it at positions of its own. */
    private CompletableFuture<TakenBaseline> baselineOf(Shard shard, List<String> sites, BooleanSupplier wanted) {
        return Async.map(sites, site -> barriers.vectorOf(shard.group(), site))
                .thenApply(vectors -> vectors.stream().reduce(LogVector.EMPTY, LogVector::raise))
                .thenCompose(acknowledged -> Async.map(sites, site -> cover(site, shard, acknowledged, wanted)))
                .thenCompose(quorums -> {
                    List<Answer<MarkReader.Mark>> all =
                            quorums.stream().flatMap(List::stream).toList();
                    LogVector logged =
                            all.stream().map(it -> it.body().vector()).reduce(LogVector.EMPTY, LogVector::raise);
                    return Async.map(sites, site -> cover(site, shard, logged, wanted))
                            .thenApply(covered -> new TakenBaseline(
                                    shard,
                                    logged,
                                    all.stream()
                                            .map(it -> it.voice().term().tie())
                                            .toList()));
                });
    }

    /** It keeps to one vector for as long as that only takes time. Behind a lasting lag, one that is taken anew would never be covered. */
    private CompletableFuture<List<Answer<MarkReader.Mark>>> cover(
            String site, Shard shard, LogVector vector, BooleanSupplier wanted) {
        Errands.requireWanted(wanted);
        if (!settings.sites().contains(site)) {
            throw new Unavailable("the baseline to be taken again, without the retired site " + site);
        }
        return replicas.marks()
                .covering(site, shard, vector, replicas.store().limits().callTimeout())
                .exceptionallyCompose(failure -> replicas.marks()
                        .ofFilled(site, shard)
                        .thenCompose(answers ->
                                Async.map(settings.sites(), other -> barriers.vectorOf(shard.group(), other)))
                        .thenCompose(vectors -> vectors.stream()
                                        .reduce(LogVector.EMPTY, LogVector::raise)
                                        .covers(vector)
                                ? Async.sleep(ports.loop(), settings.limits().firstRetry())
                                        .thenCompose(rested -> cover(site, shard, vector, wanted))
                                : CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> awaitOtherSites(MoveTask task, CollectionBoard board) {
        List<String> awaited = new ArrayList<>(settings.sites());
        int[] looks = {0};
        task.mayWaitFor(() -> Optional.of(String.join(", ", awaited) + " to prepare the collection")
                .filter(it -> !awaited.isEmpty()));
        return Async.repeatWhile(() -> !awaited.isEmpty(), () -> {
            Errands.requireWanted(task::isWanted);
            return Async.sleep(
                            ports.loop(),
                            settings.limits()
                                    .lately()
                                    .multipliedBy(Math.min(looks[0]++, LOOKS_UNTIL_SLOWEST))
                                    .dividedBy(LOOKS_UNTIL_SLOWEST))
                    .thenCompose(rested -> board.settle())
                    .thenAccept(read -> {
                        awaited.clear();
                        awaited.addAll(awaitedOn(read));
                        if (awaited.contains(settings.site())) {
                            throw new Unavailable("this site's baseline to be taken again");
                        }
                    });
        });
    }

    private CompletableFuture<Void> awaitHosts(MoveTask task, TableIncarnation incarnation) {
        List<String> filling = new ArrayList<>(MoveStateMachine.of(settings).hostsStillFilling(incarnation.top()));
        task.mayWaitFor(Optional::empty);
        return Async.repeatWhile(() -> !filling.isEmpty(), () -> {
            Errands.requireWanted(task::isWanted);
            return Async.sleep(ports.loop(), settings.limits().lately())
                    .thenCompose(rested -> new Catalog(ports, settings.limits()).settle(task.table()))
                    .thenAccept(facts -> facts.orders()
                            .filter(it -> it.rank().equals(task.order().rank()))
                            .forEach(it -> filling.retainAll(
                                    MoveStateMachine.of(settings).hostsStillFilling(it))));
        });
    }

    private CompletableFuture<?> giveMarkers(
            MoveTask task, TableIncarnation incarnation, Storage source, Storage older) {
        task.mayWaitFor(() -> Optional.of("the retained copy " + older + " to take the table's deletions"));
        return restoringIfItFails(
                task,
                incarnation,
                List.of(source, older),
                copies.carry(
                        source, older, MarkerBaselines.Sieves.NONE, () -> Pace.of(WorkPriority.MOVE), task::isWanted));
    }

    /** Nobody else fills the lost shards of a copy that is not live. */
    private <T> CompletableFuture<T> restoringIfItFails(
            MoveTask task, TableIncarnation incarnation, List<Storage> needed, CompletableFuture<T> work) {
        return work.exceptionallyCompose(failure -> Async.forEach(
                        needed, 1, it -> lost.restore(task.table(), incarnation, it, task::isWanted))
                .thenCompose(restored -> CompletableFuture.failedFuture(failure)));
    }
}
