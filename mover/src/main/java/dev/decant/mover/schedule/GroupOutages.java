package dev.decant.mover.schedule;

import dev.decant.mover.config.Limits;
import dev.decant.mover.groups.ArchiveChecks;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.call.Answer;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.transfer.TransferCalls;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the outages of the groups that deleted tables lie in, for all those tables at once. A group has had one if a look finds no quorum
 * whose replicas voted at the look before, and have not started anew since.
 */
public final class GroupOutages {
    private static final class Watch {
        final Map<ReplicaId, Long> runs = new HashMap<>();
        long outages;
        long unwantedRounds;
        int looks;
    }

    private final StoreClient store;
    private final Limits limits;
    private final ArchiveChecks archives;
    private final Map<Long, Watch> watches = new TreeMap<>();
    private final SharedRounds<Long, Watch, Void> looks =
            new SharedRounds<>(Integer.MAX_VALUE, (group, asked) -> look(group, asked.get(0)));

    public GroupOutages(StoreClient store, Limits limits, ArchiveChecks archives) {
        this.archives = archives;
        this.store = store;
        this.limits = limits;
    }

    public PeriodicTask routine() {
        return new PeriodicTask(store.loop(), store.events(), limits::lately, () -> {
            long mostRounds = 2 * limits.slowPoll().dividedBy(limits.lately());
            watches.values().removeIf(it -> it.unwantedRounds++ > mostRounds);
            new TreeMap<>(watches).forEach((group, watch) -> {
                if (watch.looks == 0) {
                    Async.detach(looks.join(group, watch));
                }
            });
            return Async.done();
        });
    }

    /** An archive's replicas also answer while its bucket does not. */
    CompletableFuture<Void> requireReadable(Storage storage) {
        return archives.sample(storage);
    }

    /** Two answers are equal only if the group has served between them. */
    CompletableFuture<Object> spellOf(long group) {
        Watch watch = watches.computeIfAbsent(group, first -> new Watch());
        watch.unwantedRounds = 0;
        return Async.bestEffort(looks.join(group, watch)).thenApply(looked -> List.of(watch, watch.outages));
    }

    private CompletableFuture<Void> look(long group, Watch watch) {
        watch.looks++;
        Map<ReplicaId, Long> before = new HashMap<>(watch.runs);
        return store.quorums()
                .askAll(group, store.access().site(), holder -> ask(holder, watch, before))
                .whenComplete((quorum, failure) -> {
                    watch.looks--;
                    watch.outages += failure == null ? 0 : 1;
                })
                .thenAccept(quorum -> {});
    }

    private CompletableFuture<Answer<ReplicaCalls.Marks>> ask(Holder holder, Watch watch, Map<ReplicaId, Long> before) {
        return store.quorums()
                .patient()
                .call(
                        holder,
                        TransferCalls.RECORDS,
                        new ReplicaCalls.AskMarks(List.of()),
                        store.limits().callTimeout())
                .whenComplete((answer, failure) -> watch.runs.compute(
                        holder.id(),
                        (id, old) -> failure == null && answer.voice().voting()
                                ? answer.voice().run()
                                : null))
                .thenApply(answer -> {
                    if (!Long.valueOf(answer.voice().run()).equals(before.get(holder.id()))) {
                        throw new Unavailable(holder + " has started anew");
                    }
                    return answer;
                });
    }
}
