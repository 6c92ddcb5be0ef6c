package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.store.call.DeadlineCalls;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Answers {@link DeadlineCalls}. It looks at a shard's index again only if the shard has changed, or after a long while. */
final class DeadlineIndex {
    private static final int CALLS_PER_FULL_LOOK = 20;

    /** @param earliest each site's first deadline */
    private record Look(LogVector logged, Lineage lineage, Map<Integer, Long> earliest) {}

    private final Core core;
    private Map<Shard, Look> looks = new HashMap<>();
    private long calls;

    DeadlineIndex(Core core) {
        this.core = core;
    }

    void serve(Handlers handlers) {
        handlers.on(DeadlineCalls.SHARDS, (site, ask) -> shards(ask));
        handlers.on(
                DeadlineCalls.KEYS,
                (site, ask) -> core.reader().atOneMoment(view -> {
                    int most = core.limits().keysAtOnce();
                    List<Expiring> due = view.deadlines(
                            ask.shard(),
                            ask.from(),
                            new Expiring(ask.from().site(), ask.count() + 1, Key.first(0)),
                            most + 1);
                    return new DeadlineCalls.DueKeys(
                            due.stream().limit(most).map(Expiring::key).toList(),
                            due.stream().skip(most).findFirst());
                }));
    }

    private CompletableFuture<DeadlineCalls.DueShards> shards(DeadlineCalls.AskShards ask) {
        // Unsorted, as this is the loop, and there may be thousands.
        List<ShardRecord> filled = core.state()
                .records()
                .all()
                .filter(it -> it.state() == ShardState.FILLED)
                .toList();
        List<LogVector> logged =
                filled.stream().map(it -> core.state().lastLogged(it.shard())).toList();
        Map<Shard, Look> before = ++calls % CALLS_PER_FULL_LOOK == 0 ? Map.of() : looks;
        Map<Shard, Look> after = new HashMap<>();
        return core.reader()
                .atOneMoment(view -> {
                    List<DeadlineCalls.DueShard> due = new ArrayList<>();
                    for (int i = 0; i < filled.size(); i++) {
                        ShardRecord record = filled.get(i);
                        Look look = before.get(record.shard());
                        if (look == null
                                || !look.logged.equals(logged.get(i))
                                || !look.lineage.equals(record.lineage())) {
                            look = new Look(logged.get(i), record.lineage(), earliest(view, record.shard()));
                        }
                        after.put(record.shard(), look);
                        if (look.earliest.getOrDefault(ask.site(), Long.MAX_VALUE) <= ask.count()) {
                            due.add(new DeadlineCalls.DueShard(record.shard(), record.table()));
                        }
                    }
                    due.sort(Comparator.comparing(DeadlineCalls.DueShard::shard));
                    return new DeadlineCalls.DueShards(due);
                })
                .thenApply(due -> {
                    looks = after;
                    return due;
                });
    }

    private static Map<Integer, Long> earliest(RowView view, Shard shard) {
        Map<Integer, Long> earliest = new TreeMap<>();
        Expiring end = Expiring.first(Integer.MAX_VALUE);
        for (List<Expiring> next = view.deadlines(shard, Expiring.first(0), end, 1); !next.isEmpty(); ) {
            earliest.put(next.get(0).site(), next.get(0).count());
            next = view.deadlines(shard, Expiring.first(next.get(0).site() + 1), end, 1);
        }
        return earliest.isEmpty() ? Map.of() : earliest;
    }
}
