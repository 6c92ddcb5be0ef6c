package dev.decant.store.replica;

import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.call.DeadlineCalls;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Answers {@link DeadlineCalls}. Each shard's index lies beside its rows, so to look at all takes a seek for each. That is done once
 * in a run. From then on it looks only at {@link ReplicaState#withChangedDeadlines}.
 */
final class DeadlineIndex {
    private static final int SHARDS_AT_ONCE = 64;

    private final Core core;
    private final ConcurrencyLimiter turns;
    private final SharedRounds<Boolean, Boolean, Void> looks =
            new SharedRounds<>(Integer.MAX_VALUE, (any, callers) -> lookAtChanges());

    /** Each site's first deadline, in the shards that have any. */
    private final Map<Shard, Map<Integer, Long>> firsts = new TreeMap<>();

    private boolean hasBegun;

    DeadlineIndex(Core core, ConcurrencyLimiter turns) {
        this.core = core;
        this.turns = turns;
    }

    void serve(Handlers handlers) {
        handlers.on(DeadlineCalls.SHARDS, (site, ask) -> looks.join(true, true).thenApply(looked -> due(ask)));
        handlers.on(
                DeadlineCalls.KEYS,
                (site, ask) -> core.reader().atOneMoment(view -> {
                    int most = core.limits().keysAtOnce();
                    List<Expiring> due = view.deadlines(
                            ask.shard(),
                            ask.from(),
                            new Expiring(ask.from().site(), ask.count() + 1, Key.first(0)),
                            most + 1);
                    core.disk().archive().ifPresent(any -> mendOverruled(view, ask.shard(), due));
                    return new DeadlineCalls.DueKeys(
                            due.stream().limit(most).map(Expiring::key).toList(),
                            due.stream().skip(most).findFirst(),
                            due.stream()
                                    .limit(most)
                                    .map(it -> view.local().bytesOf(ask.shard(), it.key()))
                                    .toList());
                }));
    }

    /**
     * An archive's disk may have a late write with a deadline, which a newer row in the bucket overrules. No expiry would ever take its
     * entry out of the index, so the newer row is stored on the disk too. It blocks.
     */
    private void mendOverruled(RowView view, Shard shard, List<Expiring> due) {
        RowView ahead = view.expecting(shard, due.stream().map(Expiring::key).toList());
        for (Expiring entry : due) {
            ahead.get(shard, entry.key())
                    .map(StoredRow::row)
                    .filter(it -> !it.deadline().equals(new Amendments.Deadline(entry.site(), entry.count())))
                    .ifPresent(row -> core.loop()
                            .execute(() -> Async.detach(Async.bestEffort(core.queue()
                                    .submit(
                                            WriteQueue.Kind.FILL,
                                            Rows.places(shard, List.of(row)),
                                            Rows.weight(row),
                                            commit -> {
                                                commit.requireUnsealed(shard);
                                                commit.writeUnlogged(shard, row);
                                            })))));
        }
    }

    private DeadlineCalls.DueShards due(DeadlineCalls.AskShards ask) {
        firsts.keySet().removeIf(it -> core.state().shard(it).state().isSealed());
        return new DeadlineCalls.DueShards(firsts.entrySet().stream()
                .filter(it -> it.getValue().getOrDefault(ask.site(), Long.MAX_VALUE) <= ask.count())
                .map(it -> core.state().shard(it.getKey()))
                .filter(it -> it.state() == ShardState.FILLED)
                .map(it -> new DeadlineCalls.DueShard(it.shard(), it.table()))
                .toList());
    }

    /** A mark is taken off before the snapshot is made, so a change that the snapshot lacks leaves a new one. */
    private CompletableFuture<Void> lookAtChanges() {
        Set<Shard> changed = core.state().withChangedDeadlines();
        if (!hasBegun) {
            hasBegun = true;
            core.state().shards(it -> !it.state().isSealed()).forEach(it -> changed.add(it.shard()));
        }
        List<Shard> left = new ArrayList<>(changed);
        changed.clear();
        return lookAtSome(left)
                .thenCompose(looked -> Async.repeatWhile(() -> !left.isEmpty(), () -> lookAtSome(left)))
                .whenComplete((done, failure) -> changed.addAll(left));
    }

    private CompletableFuture<Void> lookAtSome(List<Shard> left) {
        List<Shard> some = left.stream().limit(SHARDS_AT_ONCE).toList();
        return turns.pass(() -> core.reader()
                        .atOneMoment(view ->
                                some.stream().map(it -> earliest(view, it)).toList()))
                .thenAccept(found -> {
                    for (int i = 0; i < some.size(); i++) {
                        if (found.get(i).isEmpty()) {
                            firsts.remove(some.get(i));
                        } else {
                            firsts.put(some.get(i), found.get(i));
                        }
                    }
                    left.subList(0, some.size()).clear();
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
