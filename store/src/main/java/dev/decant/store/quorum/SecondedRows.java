package dev.decant.store.quorum;

import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a replica that has seconded a read those of its rows that the missed fill would bring, as its copy would: unlogged. A usual
 * write-back would have them logged in every site, and feeds would report keys that nobody has changed.
 */
record SecondedRows(Peers peers, StoreLimits limits) {
    /** Gives the rows that have yet to be put on a quorum. */
    CompletableFuture<List<Row>> give(Shard shard, List<Answer<Found>> quorum, List<Row> rows) {
        if (rows.isEmpty()
                || quorum.size() < 2
                || quorum.get(0).body().isSeconding() == quorum.get(1).body().isSeconding()) {
            return CompletableFuture.completedFuture(rows);
        }
        int filled = quorum.get(0).body().isSeconding() ? 1 : 0;
        Set<RowHead> given = new HashSet<>();
        return Async.bestEffort(copy(
                                shard,
                                quorum.get(filled).from(),
                                quorum.get(1 - filled).from(),
                                rows)
                        .thenAccept(given::addAll))
                .thenApply(tried ->
                        rows.stream().filter(it -> !given.contains(it.head())).toList());
    }

    private CompletableFuture<Set<RowHead>> copy(Shard shard, Holder from, Holder to, List<Row> rows) {
        ReplicaCalls.Read read = new ReplicaCalls.Read(
                shard, rows.stream().map(Row::key).sorted().toList(), true);
        return peers.call(from, ReplicaCalls.FILLED_HEADS, read, limits.callTimeout())
                .thenCompose(vouched -> {
                    Set<RowHead> heads = new HashSet<>(vouched.body().heads());
                    List<Row> ofFill = rows.stream()
                            .filter(it -> heads.contains(it.head()))
                            .toList();
                    return ofFill.isEmpty()
                            ? CompletableFuture.completedFuture(Set.of())
                            : peers.call(
                                            to,
                                            ReplicaCalls.WRITE,
                                            new ReplicaCalls.Write(shard, ofFill, false, true, true, List.of()),
                                            limits.callTimeout())
                                    .thenApply(written ->
                                            written.voice().agreesWith(vouched.voice()) ? heads : Set.<RowHead>of());
                });
    }
}
