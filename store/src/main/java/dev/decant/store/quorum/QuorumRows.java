package dev.decant.store.quorum;

import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.NewestRows;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A storage's rows, at this site's quorum. A read returns all that was written or read at that quorum before it was called.
 * It may return more, and then it has put that on a quorum before it answers.
 */
public final class QuorumRows {
    private static final int CALLS_AT_ONCE = 8;
    private static final int SHARED_ITEMS = 256;

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final StoreLimits limits;
    private final LargeReads largeReads;
    private final QuorumCheck check;
    private final WaitNotices notices;
    private final ReadRepair repair;
    private final SharedTrips<Key, Optional<Row>> reads;
    private final SharedTrips<Key, LatestVersion> versionReads;
    private final SharedTrips<Row, Void> writes;

    /** Apart from those, as a replica may refuse them, or first ask their ballot groups. */
    private final SharedTrips<OfRound, Void> writesOfRounds;

    private record OfRound(Row row, ReplicaCalls.Epoch epoch) {}

    public QuorumRows(ProtocolLoop loop, Quorums quorums, StoreLimits limits) {
        this(loop, quorums, limits, new LargeReads(loop, limits), QuorumCheck.NONE);
    }

    private QuorumRows(
            ProtocolLoop loop, Quorums quorums, StoreLimits limits, LargeReads largeReads, QuorumCheck check) {
        this.largeReads = largeReads;
        this.check = check;
        this.notices = new WaitNotices(quorums);
        this.repair = new ReadRepair(loop, quorums, limits, this);
        this.loop = loop;
        this.quorums = quorums;
        this.limits = limits;
        this.reads = new SharedTrips<>(loop, Math.min(limits.keysAtOnce(), SHARED_ITEMS), this::readEach);
        this.versionReads = new SharedTrips<>(loop, Math.min(limits.keysAtOnce(), SHARED_ITEMS), this::latestOfEach);
        this.writes = new SharedTrips<>(loop, SHARED_ITEMS, this::writeEach);
        this.writesOfRounds = new SharedTrips<>(loop, SHARED_ITEMS, this::writeEachOfRounds);
    }

    public QuorumRows checkedBy(QuorumCheck other) {
        return new QuorumRows(loop, quorums, limits, largeReads, other);
    }

    private <Q extends Record> CompletableFuture<List<Answer<Found>>> askFew(
            Shard shard, long affinity, Call<Q, Found> call, Q request, Q brief) {
        return check.around(shard, () -> quorums.askFew(shard.group(), affinity, call, request, brief));
    }

    public CompletableFuture<Optional<Row>> read(Storage storage, Key key) {
        return reads.join(Shard.of(storage, key.hash()), key);
    }

    /** Each key is reconciled by itself, so that none waits for another's write-back. */
    private Function<Key, CompletableFuture<Optional<Row>>> readEach(Shard shard, List<Key> asked) {
        List<Key> keys = inOrder(asked);
        if (keys.size() == 1) {
            CompletableFuture<Optional<Row>> read = readAlone(shard, keys.get(0));
            return key -> read;
        }
        CompletableFuture<Optional<FoundByKey>> found = byKey(keys, ask(shard, keys, limits.largeRowBytes()));
        Map<Key, CompletableFuture<Optional<Row>>> byKey = new HashMap<>();
        return wanted -> byKey.computeIfAbsent(
                wanted,
                key -> found.thenCompose(answers -> answers.filter(all -> all.reaches(key))
                        .map(all -> whole(
                                shard,
                                key,
                                repair.reconcile(shard, List.of(key), all.about(key), limits.largeRowBytes())))
                        .orElseGet(() -> readAlone(shard, key))));
    }

    /** Empty if one of several keys lies in a bad object of an archive. Each is then asked for alone, so that it fails no other. */
    private static CompletableFuture<Optional<FoundByKey>> byKey(
            List<Key> keys, CompletableFuture<List<Answer<Found>>> asked) {
        CompletableFuture<Optional<FoundByKey>> found = asked.thenApply(quorum -> Optional.of(new FoundByKey(quorum)));
        return keys.size() == 1
                ? found
                : found.exceptionallyCompose(failure -> Unavailable.Reason.of(failure) == Unavailable.Reason.BAD_OBJECT
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : found);
    }

    private static List<Key> inOrder(List<Key> keys) {
        return keys.size() == 1 ? keys : List.copyOf(new TreeSet<>(keys));
    }

    private static Optional<Row> onlyRow(Found found) {
        return found.rows().isEmpty()
                ? Optional.empty()
                : Optional.of(found.rows().get(0));
    }

    private CompletableFuture<Optional<Row>> readAlone(Shard shard, Key key) {
        return whole(shard, key, readUpTo(shard, key, limits.largeRowBytes()));
    }

    private CompletableFuture<Found> readUpTo(Shard shard, Key key, int mostRowBytes) {
        return ask(shard, List.of(key), mostRowBytes)
                .thenCompose(quorum -> repair.reconcile(shard, List.of(key), quorum, mostRowBytes));
    }

    /** A row that was too large is read in its turn. The size may have been that of an older row, so that read has a bound too. */
    private CompletableFuture<Optional<Row>> whole(Shard shard, Key key, CompletableFuture<Found> read) {
        return read.thenCompose(found -> {
            int bytes = found.tooLargeBytes();
            return bytes == 0
                    ? CompletableFuture.completedFuture(onlyRow(found))
                    : whole(
                            shard,
                            key,
                            largeReads.inTurn(shard.storage(), bytes, () -> readUpTo(shard, key, 2 * bytes)));
        });
    }

    private CompletableFuture<List<Answer<Found>>> ask(Shard shard, List<Key> keys, int mostRowBytes) {
        return askFew(
                shard,
                keys.get(0).hash(),
                ReplicaCalls.READ,
                new ReplicaCalls.Read(shard, keys, false, mostRowBytes),
                new ReplicaCalls.Read(shard, keys, true));
    }

    /** See {@link RowStore#expect}. */
    public void expect(Storage storage, Key key) {
        notices.give(Shard.of(storage, key.hash()).group());
    }

    /** Loads no document, and writes nothing back: what it finds is shown to nobody. */
    public CompletableFuture<LatestVersion> latest(Storage storage, Key key) {
        return versionReads.join(Shard.of(storage, key.hash()), key);
    }

    private Function<Key, CompletableFuture<LatestVersion>> latestOfEach(Shard shard, List<Key> keys) {
        ReplicaCalls.Read read = new ReplicaCalls.Read(shard, inOrder(keys), true);
        CompletableFuture<Optional<FoundByKey>> found =
                byKey(read.keys(), askFew(shard, keys.get(0).hash(), ReplicaCalls.READ, read, read));
        return key -> found.thenCompose(answers -> answers.filter(all -> all.reaches(key))
                .map(all -> CompletableFuture.completedFuture(all.latest(key)))
                .orElseGet(() -> latestOfEach(shard, List.of(key)).apply(key)));
    }

    private Function<Row, CompletableFuture<Void>> writeEach(Shard shard, List<Row> rows) {
        CompletableFuture<Void> written = writeTogether(shard, rows, List.of());
        return row -> written;
    }

    private Function<OfRound, CompletableFuture<Void>> writeEachOfRounds(Shard shard, List<OfRound> all) {
        CompletableFuture<Void> written = writeTogether(
                shard,
                all.stream().map(OfRound::row).toList(),
                all.stream().map(OfRound::epoch).distinct().toList());
        return one -> written;
    }

    private CompletableFuture<Void> writeTogether(Shard shard, List<Row> rows, List<ReplicaCalls.Epoch> ofRounds) {
        String site = quorums.peers().site();
        Function<List<Row>, CompletableFuture<Void>> send =
                page -> send(site, new ReplicaCalls.Write(shard, page, true, false, false, ofRounds));
        return rows.size() == 1 ? send.apply(rows) : inPages(NewestRows.of(rows), send);
    }

    /** See {@link RowStore#writeOfRound}. */
    public CompletableFuture<Void> writeOfRound(Storage storage, Row row, BallotStore.Grant grant) {
        Shard shard = Shard.of(storage, row.key().hash());
        OfRound one = new OfRound(row, new ReplicaCalls.Epoch(grant.group(), grant.epoch()));
        return row.bytes() < limits.largeRowBytes()
                ? writesOfRounds.join(shard, one)
                : writeTogether(shard, List.of(row), List.of(one.epoch));
    }

    /**
     * Done when a quorum has every row on disk. Not atomic.
     *
     * @param original see {@link ReplicaCalls.Write}
     */
    public CompletableFuture<Void> write(Storage storage, List<Row> rows, boolean original) {
        String site = quorums.peers().site();
        if (rows.size() == 1) {
            Shard shard = Shard.of(storage, rows.get(0).key().hash());
            boolean shares =
                    original && rows.get(0).bytes() < limits.largeRowBytes() && !Group.isCatalog(shard.group());
            return shares ? writes.join(shard, rows.get(0)) : send(site, new ReplicaCalls.Write(shard, rows, original));
        }
        Map<Shard, List<Row>> byShard = rows.stream()
                .collect(Collectors.groupingBy(
                        row -> Shard.of(storage, row.key().hash()), TreeMap::new, Collectors.toList()));
        return Async.forEach(
                List.copyOf(byShard.entrySet()),
                CALLS_AT_ONCE,
                it -> write(site, it.getKey(), it.getValue(), original));
    }

    /** The same, for rows of one shard, at any site's quorum. */
    public CompletableFuture<Void> write(String site, Shard shard, List<Row> rows, boolean original) {
        return inPages(rows, page -> send(site, new ReplicaCalls.Write(shard, page, original)));
    }

    private CompletableFuture<Void> inPages(List<Row> rows, Function<List<Row>, CompletableFuture<Void>> send) {
        List<List<Row>> pages = new ArrayList<>();
        long bytes = Long.MAX_VALUE;
        for (Row row : rows) {
            if (bytes >= limits.pageBytes()) {
                pages.add(new ArrayList<>());
                bytes = 0;
            }
            pages.get(pages.size() - 1).add(row);
            bytes += row.bytes();
        }
        return Async.forEach(pages, CALLS_AT_ONCE, send::apply);
    }

    private CompletableFuture<Void> send(String site, ReplicaCalls.Write write) {
        return quorums.askAll(write.shard().group(), site, ReplicaCalls.WRITE, write)
                .thenAccept(quorum -> {});
    }

    /** See {@link RowStore#scan}. A span that descends must lie in one shard. */
    public CompletableFuture<KeyPage> scan(Storage storage, KeySpan span, int limit) {
        Shard shard = Shard.of(storage, span.from().hash());
        KeySpan own = span.within(shard.range());
        if (span.descending() && !own.equals(span)) {
            throw new IllegalArgumentException("not within one shard: " + span);
        }
        return askFew(
                        shard,
                        span.from().hash(),
                        ReplicaCalls.SCAN,
                        new ReplicaCalls.Scan(shard, own, limit, false),
                        new ReplicaCalls.Scan(shard, own, limit, true))
                .thenCompose(quorum -> repair.reconcile(
                        shard,
                        quorum,
                        span.descending(),
                        0,
                        ReplicaCalls.SCAN,
                        new ReplicaCalls.Scan(shard, own, limit, false)))
                .thenApply(found -> new KeyPage(found.rows(), found.next().orElse(own.end())));
    }

    /** See {@link RowStore#readAll}. It takes one call at a time, so that it stops within a page of the bound. */
    public CompletableFuture<Optional<List<Row>>> readAll(Storage storage, List<Key> keys, long mostBytes) {
        List<Row> rows = new ArrayList<>();
        int[] answered = {0};
        return Async.repeatWhile(() -> answered[0] < keys.size() && Row.bytesOf(rows) <= mostBytes, () -> {
                    long hash = keys.get(answered[0]).hash();
                    Shard shard = Shard.of(storage, hash);
                    List<Key> asked = keys.subList(answered[0], keys.size()).stream()
                            .takeWhile(key -> shard.range().contains(key.hash()))
                            .toList();
                    return askFew(
                                    shard,
                                    hash,
                                    ReplicaCalls.READ,
                                    new ReplicaCalls.Read(shard, asked, false),
                                    new ReplicaCalls.Read(shard, asked, true))
                            .thenCompose(quorum -> repair.reconcile(shard, asked, quorum, 0))
                            .thenAccept(found -> {
                                rows.addAll(found.rows());
                                answered[0] += found.next().map(asked::indexOf).orElse(asked.size());
                            });
                })
                .thenApply(read -> answered[0] < keys.size() ? Optional.empty() : Optional.of(rows));
    }
}
