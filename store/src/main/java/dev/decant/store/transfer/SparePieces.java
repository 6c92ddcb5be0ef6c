package dev.decant.store.transfer;

import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.RemainsSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Tells whether the rows that a folder has of an unfilled shard are on replicas that vote too. It gives those none of them: they would be
 * logged, and so cross to the other sites, and reach feeds.
 */
final class SparePieces {
    private interface Pager {
        CompletableFuture<KeyPage> page(Shard shard, KeySpan span, int bytes);
    }

    private final Workbench bench;
    private final Pager pager;
    private final boolean needsQuorum;

    /** The first key of each shard that no voter was seen to have. */
    private final Map<Shard, Key> lacking = new HashMap<>();

    private SparePieces(Workbench bench, Pager pager, boolean needsQuorum) {
        this.bench = bench;
        this.pager = pager;
        this.needsQuorum = needsQuorum;
    }

    /** Of a replaced replica whose logged rows the quorum has. One voter will do for its pieces of a fill. */
    static SparePieces ofReplica(Workbench bench) {
        return new SparePieces(
                bench,
                (shard, span, bytes) -> bench.read(
                        Optional.of(WorkPriority.REPAIR), snapshot -> Pages.page(snapshot, shard, span, bytes)),
                false);
    }

    /** Of a folder that was set aside. Any of its rows may be a write, so a whole quorum must have each. */
    static SparePieces ofRemains(Workbench bench, RemainsSnapshot rows, Supplier<WorkPriority> priority) {
        return new SparePieces(
                bench,
                (shard, span, bytes) ->
                        bench.work(Optional.of(priority.get()), () -> Pages.page(rows, shard, span, bytes)),
                true);
    }

    /** While the row that was lacking still is, it reads no other, and so takes nothing from the fill. */
    CompletableFuture<Boolean> areAllIn(Shard shard) {
        KeySpan all = KeySpan.of(shard.range());
        Key last = lacking.get(shard);
        return (last == null
                        ? CompletableFuture.completedFuture(true)
                        : compare(shard, all.beyond(last), 1).thenApply(Optional::isPresent))
                .thenCompose(hasCome -> {
                    boolean[] areSpare = {hasCome};
                    KeySpan[] rest = {all};
                    return Async.repeatWhile(
                                    () -> areSpare[0] && !rest[0].isEmpty(),
                                    () -> compare(shard, rest[0], bench.limits().pageBytes())
                                            .thenAccept(end -> {
                                                areSpare[0] = end.isPresent();
                                                end.ifPresent(it -> rest[0] = all.beyond(it));
                                            }))
                            .thenApply(compared -> areSpare[0]);
                });
    }

    /** Gives the end of the span's first page, unless a row of that is lacking. */
    private CompletableFuture<Optional<Key>> compare(Shard shard, KeySpan span, int bytes) {
        return pager.page(shard, span, bytes)
                .thenCompose(page -> page.rows().isEmpty()
                        ? CompletableFuture.completedFuture(Optional.of(page.end()))
                        : compare(shard, page));
    }

    private CompletableFuture<Optional<Key>> compare(Shard shard, KeyPage page) {
        List<Key> keys = page.rows().stream().map(Row::key).toList();
        return bench.quorums()
                .askAll(
                        shard.group(),
                        bench.site(),
                        ReplicaCalls.READ,
                        new ReplicaCalls.Read(shard, keys, true).forUnfilled())
                .thenApply(quorum -> {
                    Key end = quorum.stream()
                            .flatMap(it -> it.body().next().stream())
                            .min(Key::compareTo)
                            .orElse(page.end());
                    Map<Key, List<RowHead>> held = quorum.stream()
                            .flatMap(it -> it.body().heads().stream())
                            .collect(Collectors.groupingBy(RowHead::key));
                    Optional<Key> first = page.rows().stream()
                            .takeWhile(row -> row.key().compareTo(end) < 0)
                            .filter(row -> held.getOrDefault(row.key(), List.of()).stream()
                                            .filter(it -> it.covers(row.head()))
                                            .count()
                                    < (needsQuorum ? quorum.size() : 1))
                            .map(Row::key)
                            .findFirst();
                    first.ifPresent(key -> lacking.put(shard, key));
                    return first.isEmpty() ? Optional.of(end) : Optional.empty();
                });
    }
}
