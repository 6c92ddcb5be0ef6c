package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One walk through the heads that another replica has logged of a shard. A page of those spans many pages of rows. */
final class OthersHeads {
    private final Core core;
    private final Holder other;
    private final Shard shard;
    private final Map<Key, RowHead> heads = new HashMap<>();
    private Optional<Key> unread;
    private boolean isSealed;

    OthersHeads(Core core, Holder other, Shard shard) {
        this.core = core;
        this.other = other;
        this.shard = shard;
        this.unread = Optional.of(Key.first(shard.range().from()));
    }

    /** Removes the rows that the other has or would not take. They ascend, also from one call to the next. */
    CompletableFuture<Void> strikeFrom(List<Row> rows) {
        rows.removeIf(this::isHad);
        return Async.repeatWhile(
                () -> firstUnread(rows).isPresent(),
                () -> core.peers()
                        .call(
                                other,
                                PeerCalls.COMPARE,
                                new PeerCalls.Compare(shard, firstUnread(rows).orElseThrow(), 0),
                                core.limits().callTimeout())
                        .thenAccept(page -> {
                            heads.clear();
                            page.body().heads().forEach(it -> heads.put(it.key(), it));
                            unread = page.body().next();
                            isSealed = page.body().sealed();
                            rows.removeIf(this::isHad);
                        }));
    }

    private Optional<Key> firstUnread(List<Row> rows) {
        return unread.flatMap(from -> rows.stream()
                .map(Row::key)
                .filter(it -> it.compareTo(from) >= 0)
                .findFirst());
    }

    private boolean isHad(Row row) {
        RowHead head = heads.get(row.key());
        return isSealed || (head != null && head.covers(row.head()));
    }
}
