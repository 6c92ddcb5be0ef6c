package dev.decant.mover.groups;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Provenance;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.ErasureCalls;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * A <em>stray</em> is a shard with rows that no site can place. An erasure may neither pass it over nor destroy it. So each of its
 * replicas keeps its folder in {@code aside/}, where the erasure waits for an operator.
 */
record StrayCopies(Ports ports, Settings settings, Catalog catalog, Copies copies) {
    /** Fails if any of them may be the table's, and sees to it that a later try will not. */
    CompletableFuture<Void> requireNoneOf(String table, Set<Shard> ownerless, BooleanSupplier wanted) {
        Set<String> met = new TreeSet<>();
        return Async.forEach(
                        List.copyOf(ownerless),
                        1,
                        shard -> provenanceOf(shard).thenCompose(told -> {
                            if (told.filter(it -> !it.table().equals(table)).isPresent()) {
                                return Async.done();
                            }
                            met.add(shard.storage());
                            return placeOrPurge(table, shard, told, wanted);
                        }))
                .thenRun(() -> {
                    if (!met.isEmpty()) {
                        throw new Unavailable("no site knew whose the storages %s are".formatted(met));
                    }
                });
    }

    /** A seal reaches every site, so all are asked: a replica that was never filled may not know of a table that others serve. */
    private CompletableFuture<Optional<Provenance>> provenanceOf(Shard shard) {
        Replicas replicas = copies.replicas();
        return replicas.group(shard.group())
                .thenCompose(group -> Async.map(
                        settings.sites().stream().filter(group::isIn).toList(),
                        site -> replicas.store()
                                .quorums()
                                .askAll(group.id(), site, it -> replicas.marks().of(it, shard))))
                .thenApply(quorums -> quorums.stream()
                        .flatMap(List::stream)
                        .flatMap(it -> it.body().shard().provenance().stream())
                        .findFirst());
    }

    private CompletableFuture<Void> placeOrPurge(
            String table, Shard shard, Optional<Provenance> told, BooleanSupplier wanted) {
        return recordIfOrdered(table, new Storage(shard.storage(), "", 1))
                .thenCompose(looked -> copies.owners().findOrAdopt(shard.storage(), told))
                .thenCompose(owner -> owner.isPresent()
                        ? Async.done()
                        : copies.replicas()
                                .atEachAnswering(settings.site(), shard, holder -> purge(holder, shard, wanted)));
    }

    /** The replica first keeps its folder aside, if it has any document of the shard. */
    CompletableFuture<Outcome> purge(Holder holder, Shard shard, BooleanSupplier wanted) {
        Carry carry = new Carry(shard, List.of(), false, WorkPriority.COMPACTION, 0).ofAStray();
        return copies.replicas().errands().run(holder, ErasureCalls.PURGE_STRAY, carry, wanted);
    }

    /** A move that is paused here may have been begun by a retired site. */
    private CompletableFuture<Void> recordIfOrdered(String suspected, Storage storage) {
        return MetadataReads.all(
                        ports, CatalogIndexes.OPEN_ORDERS, settings.limits().partitionPageLines())
                .thenApply(open -> open.stream()
                        .filter(it -> new OrderRank(CatalogIndexes.rankOfOpenOrder(it)).made(storage))
                        .map(CatalogIndexes::tableOfOpenOrder)
                        .findFirst()
                        .orElse(suspected))
                .thenCompose(catalog::settle)
                .thenCompose(facts -> facts.orders()
                        .filter(it -> it.rank().made(storage))
                        .findFirst()
                        .map(it -> copies.owners()
                                .record(
                                        storage,
                                        new Owner(facts.table(), it.rank().incarnation())))
                        .orElseGet(Async::done));
    }
}
