package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Call;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Revival;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.replica.PeerCalls.Announce;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The folders that a replica has set aside, as its join needs them. If a neighbour has forgotten too, they may have the last copy of
 * a write that was acknowledged. The replica then takes their logged rows back before either of the two votes. That needs no other
 * replica's vote, so two that are damaged do not wait for each other.
 */
final class OwnRemains {
    /** So many pages may go into the reserve of a disk that the folder itself has filled. */
    private static final int PAGES_OF_THE_RESERVE = 4;

    /** @param join a neighbour's, or empty for the replica's own */
    private record Taken(RemainsSnapshot folder, Shard shard, Optional<Announce> join) {}

    private final Core core;
    private final Follower follower;
    private final Set<Taken> taken = new HashSet<>();
    private final ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 1);
    private @Nullable CompletableFuture<List<RemainsSnapshot>> folders;
    private boolean isTaking;
    private long takenBytes;

    OwnRemains(Core core, Follower follower) {
        this.follower = follower;
        this.core = core;
    }

    /** A folder is set aside only as a run ends, so one look will do. */
    CompletableFuture<List<RemainsSnapshot>> folders() {
        if (folders == null || folders.isCompletedExceptionally()) {
            folders = look();
        }
        return folders;
    }

    CompletableFuture<List<RemainsSnapshot>> look() {
        return core.context()
                .ports()
                .disks()
                .remainsOf(core.roster().cluster(), core.self().id())
                .thenCompose(all -> Async.map(
                        all,
                        it -> core.workers()
                                .now(() -> new RemainsSnapshot(
                                        core.state().group(),
                                        it,
                                        core.disk().archive().map(ArchiveDisk::readerOfRemains)))));
    }

    boolean isTaking() {
        return isTaking;
    }

    /**
     * For a neighbour's join it leaves out the rows that either neighbour has, as the disk may have no room for the folder twice.
     * One that loses them again takes a new term, and asks again.
     */
    CompletableFuture<Void> takeBack(Optional<Announce> join) {
        if (Revival.in(core.state().group()) == Revival.NONE) {
            return Async.done();
        }
        return turns.pass(() -> folders()
                .thenCompose(all -> Async.forEach(all, 1, it -> takeBack(it, join)))
                .whenComplete((done, failure) -> isTaking = false));
    }

    private CompletableFuture<Void> takeBack(RemainsSnapshot folder, Optional<Announce> join) {
        isTaking = true;
        return OldRecords.all(core, any -> true).thenCompose(known -> takeBack(folder, join, known));
    }

    private CompletableFuture<Void> takeBack(RemainsSnapshot folder, Optional<Announce> join, List<ShardRecord> known) {
        Set<Shard> shards = new TreeSet<>(folder.shardsAmong(known));
        shards.removeIf(it ->
                taken.contains(new Taken(folder, it, Optional.empty())) || taken.contains(new Taken(folder, it, join)));
        return folder.remains()
                .markNeeded()
                .thenCompose(marked -> Async.forEach(
                        List.copyOf(shards),
                        1,
                        shard -> (Revival.in(shard.group()) == Revival.UNHEARD
                                        ? hearTheOthers().thenCompose(heard -> takeBackUnheard(folder, shard))
                                        : takeBack(folder, shard, join.isPresent() ? admittedNeighbours() : List.of()))
                                .thenRun(() -> taken.add(new Taken(
                                        folder,
                                        shard,
                                        join.filter(it -> Revival.in(shard.group()) != Revival.UNHEARD))))));
    }

    private List<Holder> admittedNeighbours() {
        return core.context().neighbours().stream().filter(Holder::admitted).toList();
    }

    /** The join for which this is done needs the neighbours too. It may be told to go on without the other sites. */
    private CompletableFuture<Void> hearTheOthers() {
        Group group = core.roster().group();
        List<Holder> far = core.roster().otherSites().stream()
                .flatMap(site -> group.candidatesIn(site).stream())
                .toList();
        ConcurrencyLimiter inTurn = new ConcurrencyLimiter(() -> 1);
        return Async.forEach(admittedNeighbours(), 1, follower::catchUp)
                .thenCompose(heard -> Async.map(
                        far,
                        it -> Async.bestEffort(core.peers()
                                .call(
                                        it,
                                        PeerCalls.PING,
                                        Call.NOTHING,
                                        core.limits().callTimeout())
                                .thenCompose(answer -> inTurn.pass(() -> follower.catchUp(it))))))
                .thenAccept(heard -> {});
    }

    private CompletableFuture<Void> takeBackUnheard(RemainsSnapshot folder, Shard shard) {
        var rest = new Object() {
            Optional<LogVector> since = Optional.of(core.state().vector());
        };
        return Async.repeatWhile(() -> rest.since.isPresent(), () -> {
            LogVector since = rest.since.orElseThrow();
            return core.workers()
                    .now(() -> folder.loggedBeyond(shard, since, core.limits().keysAtOnce())
                            .orElseThrow())
                    .thenCompose(page -> {
                        rest.since = page.next();
                        return core.workers()
                                .now(() -> page.keys().stream()
                                        .flatMap(key -> folder.get(shard, key).stream())
                                        .toList());
                    })
                    .thenCompose(rows -> writeIfLacking(shard, rows, List.of()));
        });
    }

    /** What only fills had brought is copied from a replica that has the fill, with its lineage. */
    private CompletableFuture<Void> takeBack(RemainsSnapshot folder, Shard shard, List<Holder> neighbours) {
        List<OthersHeads> others =
                neighbours.stream().map(it -> new OthersHeads(core, it, shard)).toList();
        var rest = new Object() {
            Optional<Key> from = Optional.of(Key.first(shard.range().from()));
        };
        return Async.repeatWhile(
                () -> rest.from.isPresent()
                        && !core.state().shard(shard).state().isSealed(),
                () -> {
                    Key from = rest.from.orElseThrow();
                    List<Row> rows = new ArrayList<>();
                    return core.workers()
                            .now(() ->
                                    folder.loggedRows(shard, from, core.limits().pageBytes(), rows::add))
                            .thenCompose(next -> {
                                rest.from = next;
                                return writeIfLacking(shard, rows, others);
                            });
                });
    }

    private CompletableFuture<Void> writeIfLacking(Shard shard, List<Row> rows, List<OthersHeads> others) {
        return core.reader().local().heads(Rows.places(shard, rows)).thenCompose(heads -> {
            List<Row> lacking = IntStream.range(0, rows.size())
                    .filter(i -> heads.get(i)
                            .filter(it -> it.head().covers(rows.get(i).head()))
                            .isEmpty())
                    .mapToObj(rows::get)
                    .collect(Collectors.toCollection(ArrayList::new));
            return Async.forEach(others, 1, other -> other.strikeFrom(lacking))
                    .thenCompose(struck -> write(shard, lacking));
        });
    }

    private CompletableFuture<Void> write(Shard shard, List<Row> rows) {
        if (rows.isEmpty()) {
            return Async.done();
        }
        takenBytes += Rows.weight(rows);
        long needingRoom =
                takenBytes > (long) PAGES_OF_THE_RESERVE * core.limits().pageBytes() ? Rows.weight(rows) : 0;
        return core.queue()
                .submitInParts(WriteQueue.Kind.STREAM, Rows.places(shard, rows), needingRoom, (commit, from, to) -> {
                    if (!commit.isSealed(shard)) {
                        rows.subList(from, to).forEach(row -> commit.write(shard, row, Origin.REPEATED));
                    }
                });
    }
}
