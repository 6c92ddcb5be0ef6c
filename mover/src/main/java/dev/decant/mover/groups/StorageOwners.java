package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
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
        return of(storage)
                .thenCompose(here -> here.isPresent()
                        ? completedFuture(here)
                        : metadata.settle(ownerOf(storage), KEY, 1).thenCompose(settled -> of(storage)))
                .thenApply(owner -> owner.map(it -> TableRef.of(it.table, it.incarnation)));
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
        return MetadataPartition.inGroup("owners", storage);
    }

    private static MetadataPartition endOf(Owner owner) {
        return MetadataPartition.inGroup("ended", owner.table + " " + owner.incarnation);
    }
}
