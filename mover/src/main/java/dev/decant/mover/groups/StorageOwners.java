package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.store.format.Provenance;
import dev.decant.store.transfer.OrphanCopies;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Whose copy each storage is, and which tables have been purged for good. A replica may return with a copy long after its table's
 * facts were pruned, and nothing is deleted just because the catalog does not know it. So these records stay.
 */
public record StorageOwners(MetadataStore metadata) {
    private static final String KEY = "-";

    record Owner(String table, int incarnation) {
        byte[] toBytes() {
            return RecordCodec.out().text(table).number(incarnation).seal();
        }

        static Owner of(MoveTask task) {
            return new Owner(task.table(), task.incarnation().number());
        }
    }

    CompletableFuture<Void> record(Storage storage, Owner owner) {
        return write(ownerOf(storage.id()), owner.toBytes());
    }

    CompletableFuture<Optional<Owner>> of(String storage) {
        return read(ownerOf(storage))
                .thenApply(row ->
                        row.map(it -> RecordCodec.read(it.value(), in -> new Owner(in.text(), in.integer()))));
    }

    /** Empty only if no site knows. The others are asked if this one does not, as a copy's rows may get here before its record. */
    public CompletableFuture<Optional<TableRef>> tableOf(String storage) {
        return inAnySite(storage).thenApply(owner -> owner.map(it -> TableRef.of(it.table, it.incarnation)));
    }

    private CompletableFuture<Optional<Owner>> inAnySite(String storage) {
        return of(storage)
                .thenCompose(here -> here.isPresent()
                        ? completedFuture(here)
                        : metadata.settle(ownerOf(storage), KEY, 2).thenCompose(settled -> of(storage)));
    }

    /** A copy that no site knows of is recorded as an {@linkplain OrphanCopies orphan} of the table that its source belongs to. */
    CompletableFuture<Optional<Owner>> findOrAdopt(String storage, Optional<Provenance> told) {
        String source = told.map(Provenance::source).orElse("");
        return inAnySite(storage)
                .thenCompose(known -> known.isPresent() || source.isEmpty()
                        ? completedFuture(known)
                        : of(source)
                                .thenCompose(owner -> owner.map(it -> adopt(storage, source, it))
                                        .orElseGet(Async::done)
                                        .thenApply(adopted -> owner)));
    }

    private CompletableFuture<Void> adopt(String storage, String source, Owner owner) {
        return metadata.write(
                ownerOf(storage), List.of(new MetadataRow(KEY, 1, owner.toBytes()), OrphanCopies.rowFor(source)));
    }

    OrphanCopies orphans() {
        return new OrphanCopies(metadata);
    }

    CompletableFuture<Void> recordEnd(Owner owner) {
        return write(endOf(owner), owner.toBytes());
    }

    CompletableFuture<Boolean> hasEnded(Owner owner) {
        return read(endOf(owner)).thenApply(Optional::isPresent);
    }

    private CompletableFuture<Optional<MetadataRow>> read(MetadataPartition partition) {
        return MetadataReads.line((from, limit) -> metadata.read(partition, from, limit), KEY);
    }

    private CompletableFuture<Void> write(MetadataPartition partition, byte[] value) {
        return metadata.write(partition, List.of(new MetadataRow(KEY, 1, value)));
    }

    private static MetadataPartition ownerOf(String storage) {
        return OrphanCopies.partitionOf(storage);
    }

    private static MetadataPartition endOf(Owner owner) {
        return MetadataPartition.inGroup("ended", owner.table + " " + owner.incarnation);
    }
}
