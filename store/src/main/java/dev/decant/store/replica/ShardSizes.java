package dev.decant.store.replica;

import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Measures shards. That reads a sample of each, and most tables are at rest, so a size is kept until its shard changes. */
final class ShardSizes {
    private static final int SHARDS_AT_ONCE = 64;

    /** A filled shard gets no row without a change to one of these. */
    private record Stage(ShardRecord record, LogVector lastLogged) {}

    private record Measured(Stage stage, long bytes) {}

    private final Core core;
    private final Map<Shard, Measured> known = new HashMap<>();
    private int knownWhenPruned;

    ShardSizes(Core core) {
        this.core = core;
    }

    /** As it was last measured, however long ago. */
    OptionalLong lastOf(Shard shard) {
        Measured last = known.get(shard);
        return last == null ? OptionalLong.empty() : OptionalLong.of(last.bytes);
    }

    /** One short piece of work after another, so that streams find the workers free. */
    CompletableFuture<List<Long>> of(List<Shard> shards) {
        if (known.size() > knownWhenPruned + knownWhenPruned / 4) {
            known.keySet().removeIf(it -> core.state().shard(it).state() == ShardState.PURGED);
            knownWhenPruned = known.size();
        }
        Map<Shard, Long> sizes = new HashMap<>();
        List<Stage> due = new ArrayList<>();
        for (Shard shard : shards) {
            Stage stage = new Stage(core.state().shard(shard), core.state().lastLogged(shard));
            Measured last = known.get(shard);
            if (last != null && last.stage.equals(stage)) {
                sizes.put(shard, last.bytes);
            } else {
                due.add(stage);
            }
        }
        int pageBytes = core.limits().pageBytes();
        return Async.repeatWhile(() -> !due.isEmpty(), () -> {
                    List<Stage> next = due.stream().limit(SHARDS_AT_ONCE).toList();
                    return core.workers().now(() -> measure(next, pageBytes)).thenAccept(some -> {
                        due.subList(0, some.size()).clear();
                        for (Measured it : some) {
                            sizes.put(it.stage.record.shard(), it.bytes);
                            if (it.stage.record.state() == ShardState.FILLED) {
                                known.put(it.stage.record.shard(), it);
                            }
                        }
                    });
                })
                .thenApply(done -> shards.stream().map(sizes::get).toList());
    }

    /** The first, and more until it has read about a page. It blocks. */
    private List<Measured> measure(List<Stage> stages, int pageBytes) {
        List<Measured> measured = new ArrayList<>();
        for (long room = pageBytes; room > 0 && measured.size() < stages.size(); ) {
            Stage stage = stages.get(measured.size());
            List<Layout.Span> spans = Layout.spans(stage.record.shard());
            long rows = core.disk().sizeOf(spans.get(0));
            long bytes = rows == 0
                    ? 0
                    : rows
                            + spans.stream()
                                    .skip(1)
                                    .mapToLong(core.disk()::sizeOf)
                                    .sum();
            measured.add(new Measured(stage, bytes));
            room -= bytes;
        }
        return measured;
    }
}
