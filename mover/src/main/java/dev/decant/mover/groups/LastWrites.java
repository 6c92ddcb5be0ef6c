package dev.decant.mover.groups;

import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Gathers a retired site's last writes to one table. They may have reached a single replica, of any copy that is not purged: even of a
 * mirror that no remaining site has made live. Whatever was decided without such a write would be wrong once it surfaced.
 */
public final class LastWrites {
    private final Copies copies;
    private final Replicas replicas;
    private final StoreClient store;

    public LastWrites(Copies copies) {
        this.copies = copies;
        this.replicas = copies.replicas();
        this.store = replicas.store();
    }

    /**
     * Afterwards the quorum of each site's primary has all that any replica in that site had. It fails, by the node's name, unless
     * each has answered or been replaced.
     */
    public CompletableFuture<Void> gather(String table, TableIncarnation incarnation, List<String> sites) {
        return Async.forEach(
                incarnation.storages(sites),
                1,
                copy -> copies.forEachRemainingShard(
                        copy,
                        shard -> holdersOf(shard, sites)
                                .thenCompose(holders -> Async.map(
                                        holders,
                                        holder -> EarlierCopies.naming(
                                                holder, hear(table, incarnation, holder, shard))))));
    }

    private CompletableFuture<List<Holder>> holdersOf(Shard shard, List<String> sites) {
        return store.directory()
                .readGroup(shard.group())
                .thenCompose(group -> EarlierCopies.remaining(
                        store,
                        sites.stream()
                                .flatMap(site -> group.candidatesIn(site).stream())
                                .toList()));
    }

    private CompletableFuture<Void> hear(String table, TableIncarnation incarnation, Holder holder, Shard shard) {
        Optional<Storage> keeper = incarnation.lastSwitchIn(holder.site()).or(incarnation::primary);
        if (keeper.isPresent() && !keeper.get().id().equals(shard.storage())) {
            return copies.carryLate(holder, shard, table, keeper.get(), Copies.sieveOf(table, incarnation));
        }
        Duration timeout = store.limits().callTimeout();
        return store.quorums()
                .patient()
                .call(holder, ReplicaCalls.MARKS, new ReplicaCalls.AskMarks(List.of()), timeout)
                .thenCompose(marks -> replicas.marks()
                        .covering(holder.site(), shard, marks.body().vector(), timeout))
                .thenAccept(quorum -> {});
    }
}
