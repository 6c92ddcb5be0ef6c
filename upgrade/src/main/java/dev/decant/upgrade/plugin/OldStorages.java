package dev.decant.upgrade.plugin;

import dev.decant.protocol.catalog.CopyTotals;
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
 * The storages that have rows on Cassandra. Each keeps its id, and has been given groups and opened empty. Every site has a
 * storage's entry before it has any fact that names the storage, so one without an entry has never been on a ring.
 */
public record OldStorages(MetadataStore metadata) {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("upgrade-storages");
    private static final int PAGE_LINES = 500;

    /** @param copied present once every site's quorum has all that any replica on the ring had */
    public record Entry(String table, Storage storage, String oldPlacement, Optional<CopyTotals> copied) {
        Storage onRing() {
            return new Storage(storage.id(), oldPlacement, storage.shards(), List.of());
        }

        Entry copiedAs(CopyTotals totals) {
            return new Entry(table, storage, oldPlacement, Optional.of(totals));
        }

        /** The one whose movers copy it. */
        public String siteAmong(List<String> sites) {
            return sites.stream()
                    .sorted()
                    .toList()
                    .get(Math.floorMod(storage.id().hashCode(), sites.size()));
        }

        MetadataRow toRow() {
            RecordCodec.Out out = RecordCodec.out().text(table).storage(storage).text(oldPlacement);
            return new MetadataRow(
                    storage.id(),
                    copied.isPresent() ? 2 : 1,
                    out.optional(copied, (each, it) -> it.write(each)).seal());
        }

        static Entry of(MetadataRow row) {
            return RecordCodec.read(
                    row.value(), in -> new Entry(in.text(), in.storage(), in.text(), in.optional(CopyTotals::read)));
        }
    }

    public CompletableFuture<Void> record(Entry entry) {
        return metadata.write(PARTITION, List.of(entry.toRow()));
    }

    public CompletableFuture<List<Entry>> all() {
        return MetadataReads.all(this::page, PAGE_LINES)
                .thenApply(rows -> rows.stream().map(Entry::of).toList());
    }

    /** Empty if the storage does without the ring. */
    CompletableFuture<Optional<Entry>> uncopied(Storage storage) {
        return MetadataReads.line(this::page, storage.id())
                .thenApply(row -> row.map(Entry::of).filter(it -> it.copied.isEmpty()));
    }

    private CompletableFuture<List<MetadataRow>> page(String from, int limit) {
        return metadata.read(PARTITION, from, limit);
    }
}
