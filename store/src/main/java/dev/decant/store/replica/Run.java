package dev.decant.store.replica;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Voice;
import dev.decant.store.port.FileImages;
import dev.decant.store.replica.LocalReplica.Piece;
import dev.decant.store.replica.PendingRows.Place;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** One opening of a replica's disk. It wires the parts together, and is what the rest of the node sees of them. */
final class Run implements LocalReplica {

    private final Core core;
    private final Handlers handlers = new Handlers();
    private final Coverage coverage;
    private final ShardSizes sizes;
    private final Loader loader;
    private final Optional<Archive> archive;
    private final Links links;
    private final Follower follower;
    private final MissedFills fills;
    private final Subscriptions subscriptions;
    private final StreamSender sender;
    private final LogTrimmer trimmer;
    private final OldRecords oldRecords;
    private final Backstop backstop;
    private final OwnRemains remains;
    private final ForetoldRows foretold;
    private final Vote vote;
    private final LogAnswers feeds;

    Run(Core core) {
        this.core = core;
        coverage = new Coverage(core, this::stopSpacing);
        // Work that goes through many shards takes one worker, for one short piece at a time, so that streams find the
        // others free.
        ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 1);
        sizes = new ShardSizes(core, turns);
        loader = new Loader(core);
        archive = core.disk().archive().map(it -> new Archive(core, it, loader, handlers));
        links = new Links(core);
        follower = new Follower(core, links, coverage);
        Audience audience = new Audience(core, this::audienceHasCome);
        subscriptions = new Subscriptions(
                core, links, follower, this::heardNeighbour, this::tellNeighbours, () -> voice().voting(), audience);
        fills = new MissedFills(core, links, loader, this, () -> !subscriptions.hearsAllNeighbours());
        sender = new StreamSender(
                core,
                () -> new PeerCalls.Standing(
                        subscriptions.hears(), core.state().fills().total(), audience.isHere()));
        trimmer = new LogTrimmer(core);
        oldRecords = new OldRecords(core);
        backstop = new Backstop(core, links, coverage);
        remains = new OwnRemains(core, follower);
        Witnesses witnesses = new Witnesses();
        vote = new Vote(core, remains, () -> new Join(core, links, follower, fills, remains, witnesses, this::voice));

        new ClientCalls(core, fills).serve(handlers, coverage, sender::hurryFor);
        new DeadlineIndex(core, turns).serve(handlers);
        if (Group.isOfBallots(core.state().group())) {
            new BallotKeeper(core).serve(handlers);
        }
        new PeerAnswers(core).serve(handlers);
        foretold = new ForetoldRows(core, links, follower);
        foretold.serve(handlers);
        feeds = new LogAnswers(core);
        feeds.serve(handlers, audience);
        new CloneSource(core).serve(handlers);
        backstop.serve(handlers);
        sender.serve(handlers);
        vote.serve(handlers);
        core.reserve().votesWhile(vote::isVoting);
        core.queue().afterEachSync(commit -> {
            sender.synced(commit, coverage.isAwaited());
            coverage.vectorHasGrown();
            trimmer.logHasGrown();
            sizes.synced(commit);
        });
    }

    /** It must answer no call before this is done. */
    CompletableFuture<Void> open() {
        return vote.open();
    }

    void start() {
        trimmer.start();
        oldRecords.start();
        backstop.start();
        archive.ifPresent(it -> it.audit().patrol());
        if (vote.isVoting()) {
            fills.copyAfterAKill();
        }
        // Streams beside the first attempt would only fetch the same rows twice more.
        Async.detach(vote.joinIfNeeded().thenRun(() -> core.after(Duration.ZERO, this::watchRoster)));
    }

    private void watchRoster() {
        core.within(core.limits().streamSilence(), this::watchRoster);
        vote.resignIfReplaced();
        tail().age();
        subscriptions.review();
        foretold.dropThoseThatLinger();
    }

    LogTail tail() {
        return core.queue().tail();
    }

    private void stopSpacing() {
        subscriptions.stopSpacing();
    }

    private void audienceHasCome() {
        stopSpacing();
        if (!core.roster().otherSites().isEmpty()) {
            tellNeighbours();
        }
    }

    private void tellNeighbours() {
        sender.wake(true);
    }

    /** Fails all who wait, once the disk has closed. */
    void ended() {
        core.timers().end();
        core.queue().failAll();
        coverage.close();
        feeds.close();
        sender.close();
    }

    /** A rolling restart that went on while this replica lacked a shard would leave that without a quorum. */
    String waitingFor() {
        return fills.isCatchingUp() && vote.isVoting()
                ? "catching up: it votes, and is copying the shards that it missed"
                : vote.waitingFor();
    }

    boolean hasSuccessor() {
        return vote.hasSuccessor();
    }

    private void heardNeighbour(Answer<PeerCalls.Pulled> answer) {
        vote.heard(answer.voice());
        if (vote.isVoting()) {
            fills.heard(answer, answer.body().standing().fills());
        }
    }

    @Override
    public CompletableFuture<List<RemainsSnapshot>> remains() {
        return remains.folders();
    }

    @Override
    public CompletableFuture<List<RemainsSnapshot>> remainsNow() {
        return remains.look();
    }

    @Override
    public long bornMicros() {
        return core.state().terms().bornMicros();
    }

    @Override
    public Holder self() {
        return core.self();
    }

    @Override
    public Handlers handlers() {
        return handlers;
    }

    @Override
    public boolean isOpen() {
        return core.isOpen();
    }

    @Override
    public Voice voice() {
        return vote.voice();
    }

    @Override
    public void doubt() {
        vote.doubt();
    }

    @Override
    public LogVector vector() {
        return core.state().vector();
    }

    @Override
    public ShardRecord shard(Shard shard) {
        return core.state().shard(shard);
    }

    @Override
    public List<ShardRecord> shards() {
        return core.state().shards(it -> it.state() != ShardState.PURGED);
    }

    @Override
    public List<ShardRecord> shards(Predicate<ShardRecord> wanted) {
        return core.state().shards(wanted);
    }

    @Override
    public CompletableFuture<List<ShardRecord>> shardsEver(Predicate<ShardRecord> wanted) {
        return OldRecords.all(core, wanted);
    }

    @Override
    public LogVector lastLogged(Shard shard) {
        return core.state().lastLogged(shard);
    }

    @Override
    public CompletableFuture<List<Long>> sizesOf(List<Shard> shards) {
        return sizes.of(shards);
    }

    @Override
    public OptionalLong lastSizeOf(Shard shard) {
        return sizes.lastOf(shard);
    }

    @Override
    public boolean hasRoom() {
        return core.reserve().hasRoom();
    }

    @Override
    public long usedBytes() {
        return core.disk().usedBytes();
    }

    @Override
    public CompletableFuture<Void> cover(LogVector wanted, Duration patience) {
        return Async.call(() -> coverage.await(wanted, patience));
    }

    @Override
    public CompletableFuture<Void> follow(Holder other) {
        return follower.catchUp(other).thenAccept(answer -> {});
    }

    @Override
    public void onLogged(Consumer<List<Key>> listener) {
        core.queue().afterEachSync(commit -> listener.accept(commit.loggedKeys()));
    }

    @Override
    public long versionOf(long hash) {
        return core.disk().versions().of(hash);
    }

    @Override
    public long latestVersion() {
        return core.disk().versions().latest();
    }

    @Override
    public CompletableFuture<ReplicaSnapshot> snapshot() {
        return core.snapshot().thenApply(snapshot -> snapshot);
    }

    @Override
    public CompletableFuture<Void> write(Shard shard, List<Row> rows, boolean original) {
        return core.queue()
                .submitInParts(
                        WriteQueue.Kind.FILL, Rows.places(shard, rows), Rows.weight(rows), (commit, from, to) -> {
                            List<Row> part = rows.subList(from, to);
                            Rows.requireWithin(shard, part);
                            commit.requireUnsealed(shard);
                            part.forEach(row -> commit.write(shard, row, original ? Origin.ORIGINAL : Origin.REPEATED));
                        });
    }

    @Override
    public CompletableFuture<Void> load(List<Piece> pieces, Optional<WorkPriority> pace) {
        return Async.call(() -> loader.load(pieces, pace));
    }

    @Override
    public CompletableFuture<List<Row>> load(
            Shard shard, Parcel parcel, Optional<WorkPriority> pace, Runnable onIngested) {
        return Async.call(() -> loader.load(shard, parcel, pace, onIngested));
    }

    @Override
    public FillsUnderWay fillsUnderWay() {
        return loader.fills();
    }

    @Override
    public void hurryLoadsUntil(CompletableFuture<?> end) {
        loader.hurryUntil(end);
    }

    @Override
    public LogVector unwritten() {
        long log = core.state().terms().log();
        return LogVector.of(log, vector().at(log) + 1);
    }

    @Override
    public RowRoom.Share shareForCarry(WorkPriority pace, boolean isFar) {
        return core.room().shareForCarry(pace, isFar);
    }

    @Override
    public Roster roster() {
        return core.roster();
    }

    @Override
    public Optional<Archive> archive() {
        return archive;
    }

    @Override
    public Traces traces() {
        return new Traces(core, trimmer);
    }

    @Override
    public FileImages images() {
        return core.disk().images();
    }

    @Override
    public CompletableFuture<Void> learn(Shard shard, Provenance provenance) {
        return shard(shard).provenance().isPresent()
                ? Async.done()
                : core.queue().submit(commit -> commit.learn(shard, provenance));
    }

    @Override
    public CompletableFuture<Void> markFilled(Shard shard, String table, Lineage lineage) {
        loader.fills().hasEnded(shard);
        return core.queue().submit(commit -> commit.markFilled(shard, table, lineage));
    }

    @Override
    public CompletableFuture<Void> seal(Shard shard) {
        return core.queue().submit(commit -> commit.seal(shard));
    }

    @Override
    public CompletableFuture<Void> purge(Shard shard) {
        loader.fills().hasEnded(shard);
        return core.queue()
                .submit(commit -> commit.purge(shard))
                .thenRun(() -> Layout.spans(shard).forEach(core.disk()::reclaim));
    }

    @Override
    public void passOver(Function<List<RowHead>, CompletableFuture<Set<RowHead>>> erasedAmong) {
        core.forgotten().judgeBy(erasedAmong);
    }

    @Override
    public CompletableFuture<Void> forget(Shard shard, List<RowHead> rows) {
        List<Place> places = rows.stream().map(it -> new Place(shard, it.key())).toList();
        return core.queue()
                .submitInParts(
                        WriteQueue.Kind.FILL,
                        places,
                        0,
                        (commit, from, to) -> rows.subList(from, to).forEach(it -> commit.forget(shard, it)));
    }

    @Override
    public CompletableFuture<Void> drain() {
        return core.queue().drain();
    }
}
