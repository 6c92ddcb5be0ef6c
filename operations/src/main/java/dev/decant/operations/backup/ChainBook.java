package dev.decant.operations.backup;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The chains that this cluster has begun for one backup in one bucket. Each is recorded before its first object is put, and only a recorded
 * one is ever deleted. So a retired site or a copy of this cluster never touches a chain that was begun after it parted.
 */
final class ChainBook {
    /** @param givenUpMicros zero, or when a pruning found that no point needs it. No point goes on with it then */
    record Chain(
            @Tag(1) String bucket,
            @Tag(2) String folder,
            @Tag(3) String table,
            @Tag(4) int incarnation,
            @Tag(5) long givenUpMicros) {
        TableRef ref() {
            return TableRef.of(table, incarnation);
        }

        boolean isGivenUp() {
            return givenUpMicros != 0;
        }

        Chain givenUpAt(long micros) {
            return new Chain(bucket, folder, table, incarnation, micros);
        }

        private String key() {
            return bucket + " " + folder;
        }
    }

    private final MetadataStore catalog;
    private final MetadataPartition partition;
    private final String bucket;
    private final int pageLines;

    ChainBook(BackupBench bench, String backup, String bucket) {
        this.catalog = bench.ports().metadata();
        this.partition = MetadataPartition.inGroup("backup-chains", backup);
        this.bucket = bucket;
        this.pageLines = bench.settings().limits().partitionPageLines();
    }

    Chain chainOf(TableRef table, String folder) {
        return new Chain(bucket, folder, table.name(), table.incarnation().orElseThrow(), 0);
    }

    CompletableFuture<List<Chain>> all(MetadataReads.Source source) {
        return MetadataReads.all(source, partition, pageLines)
                .thenApply(rows -> rows.stream()
                        .map(it -> BackupBoard.valueOf(it, Chain.class))
                        .filter(it -> it.bucket.equals(bucket))
                        .toList());
    }

    CompletableFuture<Void> record(List<Chain> chains) {
        return Async.forEach(
                IntStream.iterate(0, from -> from < chains.size(), from -> from + pageLines)
                        .boxed()
                        .toList(),
                1,
                from -> catalog.write(
                        partition,
                        chains.subList(from, Math.min(chains.size(), from + pageLines)).stream()
                                .map(it -> BackupBoard.rowOf(it.key(), it.givenUpMicros + 1, Tagged.encode(it)))
                                .toList()));
    }

    CompletableFuture<Void> forget(Chain chain) {
        return catalog.erase(partition, chain.key(), chain.key(), chain.givenUpMicros + 1);
    }
}
