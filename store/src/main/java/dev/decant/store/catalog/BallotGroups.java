package dev.decant.store.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.QuorumRows;
import dev.decant.store.quorum.Quorums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** This site's ballot groups, as one process uses them. */
final class BallotGroups implements BallotStore {
    private static final int ROW_OVERHEAD_BYTES = 1024;
    private static final int FINISHED_AT_ONCE = 32;

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final CharterSource charters;
    private final Directory directory;
    private final BallotLosses settler;
    private final String site;
    private final Ushers ushers;
    private final QuorumRows records;
    private final int pageRows;
    private final Duration callTimeout;
    private final TurnBatches<Long, Row, List<Answer<BallotCalls.Votes>>> votes;
    private final TurnBatches<Long, BallotCalls.Leave, ?> leaves;

    private List<Long> groups = List.of();

    BallotGroups(ProtocolLoop loop, Quorums quorums, CharterSource charters, Directory directory, StoreLimits limits) {
        this.directory = directory;
        this.settler = new BallotLosses(quorums, charters, limits);
        this.loop = loop;
        this.quorums = quorums;
        this.charters = charters;
        this.site = quorums.peers().site();
        this.records = new QuorumRows(loop, quorums, limits);
        this.pageRows = limits.keysAtOnce();
        this.callTimeout = limits.callTimeout();
        this.ushers = new Ushers(quorums.peers(), limits);
        this.votes = new TurnBatches<>(
                loop,
                limits.pageBytes(),
                (group, rows) -> quorums.askAll(
                        group,
                        site,
                        holder -> quorums.peers()
                                .call(holder, BallotCalls.VOTE, new BallotCalls.Ballots(rows), limits.callTimeout())
                                .thenApply(ushers::heard)));
        this.leaves = new TurnBatches<>(
                loop,
                limits.pageBytes(),
                (group, all) -> quorums.askAll(group, site, BallotCalls.FINISH, new BallotCalls.Finished(all)));
    }

    @Override
    public CompletableFuture<Cluster> cluster() {
        return charters.get()
                .thenApply(charter -> new Cluster(charter.cluster(), charter.sites(), charter.numberOf(site)));
    }

    private CompletableFuture<Long> groupOf(Key key) {
        return charters.get().thenApply(charter -> {
            groups = groups.isEmpty() ? charter.ballotGroupsOf(site) : groups;
            return groups.get(Math.floorMod(key.hash() >>> Integer.SIZE, groups.size()));
        });
    }

    @Override
    public CompletableFuture<Turn> awaitTurn(Key record, int conflicts) {
        Turn unasked = new Turn(record, loop.random().nextLong(), 0, 0);
        return groupOf(record)
                .thenCompose(quorums.groups()::group)
                .thenCompose(group -> ushers.enter(group.candidatesIn(site), record, unasked.ticket(), conflicts))
                .handle((entered, failure) -> failure == null
                        ? new Turn(record, unasked.ticket(), entered.greatest(), entered.sealed())
                        : unasked);
    }

    @Override
    public CompletableFuture<Verdict> prepare(Key record, long ballot) {
        return vote(Row.claiming(record, ballot));
    }

    @Override
    public CompletableFuture<Verdict> accept(Row value) {
        return vote(value);
    }

    private CompletableFuture<Verdict> vote(Row row) {
        return groupOf(row.key())
                .thenCompose(group -> votes.add(group, row, ROW_OVERHEAD_BYTES + (long) row.bytes()))
                .thenApply(share -> {
                    Answer<BallotCalls.Votes> one = share.result().get(0);
                    Answer<BallotCalls.Votes> other =
                            share.result().get(share.result().size() - 1);
                    BallotCalls.Cast first = one.body().casts().get(share.index());
                    BallotCalls.Cast second = other.body().casts().get(share.index());
                    return new Verdict(
                            one.from().id().group(),
                            first.isGranted() && second.isGranted(),
                            Math.max(first.greatest(), second.greatest()),
                            Stream.concat(first.accepted().stream(), second.accepted().stream())
                                    .max(Comparator.comparing(Row::version)),
                            new Epochs(
                                    Math.max(one.body().sealed(), other.body().sealed()),
                                    Math.max(one.body().closed(), other.body().closed()),
                                    Math.max(one.body().loss(), other.body().loss()),
                                    // Either may have an older list, which at worst keeps a round waiting.
                                    Stream.concat(one.body().unsettled().stream(), other.body().unsettled().stream())
                                            .toList()),
                            List.of(one.voice().clockMicros(), other.voice().clockMicros()));
                });
    }

    @Override
    public void finish(Turn turn, Optional<Row> done, boolean isUrgent) {
        Async.detach(groupOf(turn.record())
                .thenCompose(group -> leaves.add(
                        group,
                        new BallotCalls.Leave(turn.record(), turn.ticket(), done, isUrgent),
                        ROW_OVERHEAD_BYTES + (long) done.map(Row::bytes).orElse(0))));
    }

    @Override
    public CompletableFuture<Void> store(List<Row> rows) {
        return groupOf(rows.get(0).key()).thenCompose(group -> file(group, rows));
    }

    private CompletableFuture<Void> file(long group, List<Row> rows) {
        return quorums.askAll(group, site, BallotCalls.FILE, new BallotCalls.Ballots(rows))
                .thenAccept(quorum -> {});
    }

    @Override
    public CompletableFuture<Looked> look(List<Key> keys) {
        return groupOf(keys.get(0)).thenCompose(group -> look(group, keys));
    }

    private CompletableFuture<Looked> look(long group, List<Key> keys) {
        return quorums.askAll(group, site, BallotCalls.LOOK, new BallotCalls.Look(keys))
                .thenApply(quorum -> new Looked(
                        quorum.stream().flatMap(it -> it.body().rows().stream()).toList(),
                        quorum.stream()
                                .mapToLong(it -> it.body().closed())
                                .max()
                                .orElseThrow()));
    }

    @Override
    public CompletableFuture<Boolean> mayHaveLost(Key record, long ballot) {
        return groupOf(record)
                .thenCompose(group -> mark(group, BallotCalls.LOSSES))
                .thenApply(losses -> losses.claim() != 0 || losses.micros() >= BallotStore.epochOf(ballot));
    }

    private CompletableFuture<Row> mark(long group, Key key) {
        return look(group, List.of(key))
                .thenApply(looked -> looked.rows().stream().reduce(Row.claiming(key, 0), Row::merge));
    }

    @Override
    public CompletableFuture<Void> reopen(LongFunction<CompletableFuture<Long>> ending) {
        return charters.get()
                .thenCompose(charter -> Async.forEach(
                        charter.ballotGroupsOf(site), Group.MOST_OF_BALLOTS, group -> reopen(group, ending)));
    }

    private CompletableFuture<Void> reopen(long group, LongFunction<CompletableFuture<Long>> ending) {
        return quorums.askAll(group, site, BallotCalls.LOOK, new BallotCalls.Look(List.of(BallotCalls.LOSSES)))
                .thenCompose(quorum -> {
                    Row found = quorum.stream()
                            .flatMap(it -> it.body().rows().stream())
                            .reduce(Row.claiming(BallotCalls.LOSSES, 0), Row::merge);
                    return found.claim() == 0
                            ? settle(group, found, quorum)
                            : closeAfterLoss(group, found.claim(), ending)
                                    .thenCompose(losses ->
                                            fileAt(quorum, losses).thenCompose(filed -> settle(group, losses, quorum)));
                });
    }

    private CompletableFuture<Void> settle(long group, Row losses, List<Answer<BallotCalls.Looked>> quorum) {
        List<Long> unsettled = BallotCalls.unsettledIn(losses);
        return settler.settle(unsettled, new ReplicaCalls.Epoch(group, losses.micros()))
                .thenCompose(left -> left.equals(unsettled)
                        ? Async.done()
                        : fileAt(quorum, BallotCalls.losses(losses.micros(), left)));
    }

    /** Only at the replicas that told of the loss, and only if none has heard of a join since, which may be that of another loss. */
    private CompletableFuture<Void> fileAt(List<Answer<BallotCalls.Looked>> quorum, Row losses) {
        return Async.map(
                        quorum,
                        it -> quorums.peers()
                                .call(
                                        it.from(),
                                        BallotCalls.FILE,
                                        new BallotCalls.Ballots(
                                                List.of(losses), it.voice().terms()),
                                        callTimeout))
                .thenAccept(filed -> {});
    }

    /** Gives the new row of losses. A proposer's own epoch is two above the sealed one. */
    private CompletableFuture<Row> closeAfterLoss(long group, long loss, LongFunction<CompletableFuture<Long>> ending) {
        return mark(group, BallotCalls.EPOCHS)
                .thenCompose(epochs -> ending.apply(Math.max(epochs.head().greatestMicros() + 2, loss + 1)))
                .thenCombine(groupsToSettle(), BallotCalls::losses)
                .thenCompose(losses -> markClosed(group, losses.micros()).thenApply(closed -> losses));
    }

    /** Nodes of release 0.6.0 cannot be told. */
    private CompletableFuture<List<Long>> groupsToSettle() {
        return quorums.level()
                .check(FormatLevel.V4)
                .thenCompose(hasRisen ->
                        hasRisen ? directory.groupIds() : CompletableFuture.completedFuture(List.<Long>of()));
    }

    @Override
    public CompletableFuture<Void> close(long epoch, Function<Row, CompletableFuture<?>> finish) {
        return charters.get()
                .thenCompose(charter -> Async.map(charter.ballotGroupsOf(site), group -> close(group, epoch, finish)))
                .thenAccept(closed -> {});
    }

    @Override
    public CompletableFuture<Void> forEachOpen(Function<Row, CompletableFuture<?>> visitor) {
        return charters.get()
                .thenCompose(charter -> Async.forEach(
                        charter.ballotGroupsOf(site), Group.MOST_OF_BALLOTS, group -> forEachOpen(group, visitor)));
    }

    /** A scan gives a quorum all that it shows. */
    private CompletableFuture<Void> forEachOpen(long group, Function<Row, CompletableFuture<?>> visitor) {
        Storage all = new Storage(Shard.ofBallots(group).storage(), "", 1, List.of(new Storage.Run(0, group)));
        KeySpan[] rest = {KeySpan.ALL.beyond(Key.first(BallotCalls.EPOCHS.hash() + 1))};
        return Async.repeatWhile(
                () -> !rest[0].isEmpty(),
                () -> records.scan(all, rest[0], pageRows).thenCompose(page -> {
                    rest[0] = rest[0].beyond(page.end());
                    List<Row> open = page.rows().stream()
                            .filter(it -> it.claim() != 0 || it.version().tag() == UNDER_WAY)
                            .toList();
                    return Async.forEach(open, FINISHED_AT_ONCE, visitor);
                }));
    }

    /** It forgets only what an earlier pass has closed, and only once a quorum knows of that. */
    private CompletableFuture<Void> close(long group, long epoch, Function<Row, CompletableFuture<?>> finish) {
        return look(group, List.of())
                .thenCompose(before -> before.closed() >= epoch
                        ? Async.done()
                        : markClosed(group, before.closed())
                                .thenCompose(known -> sweep(group, epoch, before.closed(), finish))
                                .thenCompose(finished -> markClosed(group, epoch)));
    }

    private CompletableFuture<Void> markClosed(long group, long epoch) {
        return file(group, List.of(Row.deletion(BallotCalls.EPOCHS, new Version(epoch, DONE))));
    }

    private CompletableFuture<Void> sweep(
            long group, long epoch, long forgotten, Function<Row, CompletableFuture<?>> finish) {
        List<Key> next = new ArrayList<>(List.of(Key.first(BallotCalls.EPOCHS.hash() + 1)));
        return Async.repeatWhile(
                () -> !next.isEmpty(),
                () -> quorums.askAll(
                                group, site, BallotCalls.SWEEP, new BallotCalls.Sweep(epoch, forgotten, next.remove(0)))
                        .thenCompose(quorum -> {
                            quorum.stream()
                                    .flatMap(it -> it.body().next().stream())
                                    .min(Comparator.naturalOrder())
                                    .ifPresent(next::add);
                            List<Row> unfinished = quorum.stream()
                                    .flatMap(it -> it.body().unfinished().stream())
                                    .distinct()
                                    .toList();
                            return Safeguard.FINISH_BEFORE_CLOSE.holds()
                                    ? Async.forEach(unfinished, FINISHED_AT_ONCE, finish)
                                    : Async.done();
                        }));
    }
}
