package dev.decant.store.replica;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.format.Tagged;
import dev.decant.store.replica.PeerCalls.Audited;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Slowly reads and checks all of a replica's rows, and compares them with those of the others, near and far. Logs and fills
 * should leave nothing for it to find, so what it finds is both mended and reported. It fetches only what this replica lacks:
 * the others do the same for themselves.
 */
final class Backstop {
    /** A small replica takes a step this often in a round, since a longer rest might never end before a restart. */
    private static final int LEAST_STEPS = 336;
    /** A disk tells its size after compression. */
    private static final int GREATEST_COMPRESSION = 8;

    private static final int PAGES_IN_A_STEP = 4;

    private record Page(List<RowHead> heads, long digest, Optional<Key> next, List<RowHead> corrupt) {}

    private final Core core;
    private final Links links;
    private final Coverage coverage;

    Backstop(Core core, Links links, Coverage coverage) {
        this.core = core;
        this.links = links;
        this.coverage = coverage;
    }

    void serve(Handlers handlers) {
        handlers.on(
                PeerCalls.AUDIT,
                (site, audit) -> core.read(snapshot -> {
                    if (snapshot.shard(audit.shard()).state() != ShardState.FILLED) {
                        return new Audited(List.of(), audit.to(), LogVector.EMPTY);
                    }
                    Page page = read(snapshot, audit.shard(), audit.from(), audit.to());
                    return page.digest == audit.digest()
                            ? new Audited(List.of(), page.next, LogVector.EMPTY)
                            : new Audited(page.heads, page.next, snapshot.vector());
                }));
    }

    /** The catalog's replicas are left out, as each forgets rows at its own time. */
    void start() {
        if (!Group.isCatalog(core.state().group())) {
            long pages = GREATEST_COMPRESSION
                    * core.disk().usedBytes()
                    / PAGES_IN_A_STEP
                    / core.limits().pageBytes();
            long steps = Math.max(LEAST_STEPS, pages + core.state().shardCount());
            core.after(
                    core.limits().backstopEvery().dividedBy(steps),
                    () -> Async.detach(Async.bestEffort(Async.call(this::step)).thenRun(this::start)));
        }
    }

    private CompletableFuture<Void> step() {
        Optional<Layout.BackstopCursor> due = nextPlace();
        if (due.isEmpty()) {
            return Async.done();
        }
        Shard shard = due.get().shard();
        Key from = due.get().next().orElseThrow();
        // It waits for its turn first, since a snapshot that waited out a hold would keep purged rows on the disk.
        return core.workers()
                .paced(WorkPriority.ROUTINE, () -> true)
                .thenCompose(turn -> core.read(snapshot -> read(snapshot, shard, from, Optional.empty())))
                .thenCompose(page -> {
                    page.corrupt.forEach(row -> core.record(
                            Event.CORRUPT_ROW, "key \"" + row.key().text() + "\" of storage " + shard.storage()));
                    return compare(shard, from, page);
                })
                .thenCompose(next -> core.queue()
                        .submit(
                                WriteQueue.Kind.PASSENGER,
                                List.of(),
                                0,
                                commit -> commit.moveBackstop(new Layout.BackstopCursor(shard, next))));
    }

    private Optional<Layout.BackstopCursor> nextPlace() {
        Optional<Layout.BackstopCursor> last = core.state().backstop();
        if (last.filter(it -> it.next().isPresent() && isDue(core.state().shard(it.shard())))
                .isPresent()) {
            return last;
        }
        List<Shard> all = core.state().shards(this::isDue).stream()
                .map(ShardRecord::shard)
                .toList();
        return Stream.concat(
                        all.stream()
                                .filter(it -> last.isEmpty()
                                        || it.compareTo(last.get().shard()) > 0),
                        all.stream())
                .findFirst()
                .map(it -> new Layout.BackstopCursor(
                        it, Optional.of(Key.first(it.range().from()))));
    }

    /** The replicas of a young storage may rightly differ, as each site fills and carries to it at its own pace. */
    private boolean isDue(ShardRecord record) {
        long ageMillis = core.loop().wallMicros() / 1000 - Layout.orderedAtMillis(record.shard());
        return record.state() == ShardState.FILLED
                && ageMillis > core.limits().backstopEvery().toMillis() / 2;
    }

    /** Gives the first key that has not been compared. */
    private CompletableFuture<Optional<Key>> compare(Shard shard, Key from, Page own) {
        List<Holder> peers = new ArrayList<>(core.context().neighbours());
        core.roster()
                .otherSites()
                .forEach(site -> peers.addAll(core.roster().group().candidatesIn(site)));
        if (peers.isEmpty()) {
            return CompletableFuture.completedFuture(own.next);
        }
        Holder peer = peers.get(core.loop().random().nextInt(peers.size()));
        Duration timeout = core.limits().callTimeout();
        // Otherwise the peer's row may be the older only because it is behind.
        CompletableFuture<?> covers = own.corrupt.isEmpty()
                ? Async.done()
                : core.peers()
                        .call(
                                peer,
                                ReplicaCalls.COVER,
                                new ReplicaCalls.Cover(core.state().vector(), List.of(), timeout),
                                timeout);
        return covers.thenCompose(covered -> core.peers()
                        .call(peer, PeerCalls.AUDIT, new PeerCalls.Audit(shard, from, own.next, own.digest), timeout))
                .thenCompose(answer -> mend(shard, answer)
                        .thenCompose(done -> replace(shard, own.corrupt, answer))
                        .thenApply(done -> answer.body().next()));
    }

    private CompletableFuture<Void> mend(Shard shard, Answer<Audited> answer) {
        Intake intake = new Intake(core, links, answer);
        // Only what is lacking once the streams have brought all that the peer had logged is a difference.
        return coverage.await(answer.body().vector(), core.limits().callTimeout())
                .thenCompose(covered -> uncovered(shard, answer.body().heads()))
                .thenCompose(heads -> intake.sift(Intake.entries(shard, Origin.REPEATED, heads)))
                .thenCompose(sifted -> intake.countSurelyLacking(sifted.lacking())
                        .thenCompose(count -> {
                            if (count > 0 && !core.state().shard(shard).state().isSealed()) {
                                core.record(
                                        Event.REPLICAS_DIFFERED,
                                        "it lacked %d rows of storage %s that %s has"
                                                .formatted(
                                                        count,
                                                        shard.storage(),
                                                        answer.from().node().name()));
                            }
                            return intake.obtain(sifted.lacking());
                        }));
    }

    /** An intake does not see what an archive has in its bucket, and would take all of that to be lacking. */
    private CompletableFuture<List<RowHead>> uncovered(Shard shard, List<RowHead> heads) {
        return core.disk().archive().isEmpty()
                ? CompletableFuture.completedFuture(heads)
                : core.reader()
                        .heads(heads.stream()
                                .map(it -> new PendingRows.Place(shard, it.key()))
                                .toList())
                        .thenApply(own -> IntStream.range(0, heads.size())
                                .filter(i -> own.get(i)
                                        .filter(it -> it.head().covers(heads.get(i)))
                                        .isEmpty())
                                .mapToObj(heads::get)
                                .toList());
    }

    /**
     * The head of a corrupt row may be right, so it does not count as lacking. A merge prefers the intact cell of a version. A row
     * whose version has grown has overruled writes that this replica acknowledged, so only a rebuilding and a join can mend it.
     */
    private CompletableFuture<Void> replace(Shard shard, List<RowHead> corrupt, Answer<Audited> answer) {
        Map<Key, Version> versions = corrupt.stream().collect(Collectors.toMap(RowHead::key, RowHead::version));
        List<RowHead> intact = answer.body().heads().stream()
                .filter(it -> versions.containsKey(it.key()))
                .toList();
        if (intact.stream().anyMatch(it -> it.version().compareTo(requireNonNull(versions.get(it.key()))) < 0)) {
            throw core.disk().damaged("the version of a row of storage " + shard.storage() + " has changed");
        }
        return new Intake(core, links, answer).fetch(Intake.entries(shard, Origin.REPEATED, intact));
    }

    /** It blocks. */
    private Page read(Snapshot snapshot, Shard shard, Key from, Optional<Key> to) {
        List<RowHead> heads = new ArrayList<>();
        List<RowHead> corrupt = new ArrayList<>();
        List<Key> cut = new ArrayList<>(1);
        long[] room = {(long) PAGES_IN_A_STEP * core.limits().pageBytes()};
        snapshot.scan(shard, from, shard.range().to(), row -> {
            if (to.isPresent() && row.key().compareTo(to.get()) >= 0) {
                return false;
            }
            if (room[0] <= 0) {
                cut.add(row.key());
                return false;
            }
            room[0] -= Rows.weight(row);
            return row.isIntact()
                    ? heads.add(row.head())
                    : corrupt.add(new RowHead(row.key(), row.version(), 0, 0, false));
        });
        long digest = Key.digest(Tagged.encode(new Audited(heads, Optional.empty(), LogVector.EMPTY)));
        return new Page(heads, digest, cut.stream().findFirst().or(() -> to), corrupt);
    }
}
