package dev.decant.operations.batch;

import dev.decant.operations.batch.MoveBatch.Header;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the batches that are unfinished or recent. A batch stays in the catalog for good, since its plan must never run twice, so
 * nothing that is done again and again may read them all. An entry is written before its batch, and may name one that never landed.
 */
record BatchIndex(MetadataStore metadata, int pageLines) {
    /** By a plan's id. An entry that comes back after its erasure is only erased again. */
    private static final MetadataPartition OPEN = MetadataPartition.everywhere("open-batches");

    /** The latest first, by the clocks of those who applied them. */
    private static final MetadataPartition BY_TIME = MetadataPartition.everywhere("batch-times");

    /** Among the open ones, it says that the batches of earlier releases have been entered. No id begins with a space. */
    private static final String WHOLE = " whole";

    private static final int TIME_DIGITS = 16;
    private static final byte[] NOTHING = {};

    CompletableFuture<Void> enter(Header header, boolean isOpen) {
        String time = HexFormat.of()
                .toHexDigits(Long.MAX_VALUE - Math.max(0, header.origin().micros()));
        return CompletableFuture.allOf(
                write(BY_TIME, time + header.name()), isOpen ? write(OPEN, header.id()) : Async.done());
    }

    /** Afterwards every site can find the batch, should this one be retired. */
    CompletableFuture<?> spread(Header header) {
        return metadata.settle(OPEN, header.id(), 1);
    }

    CompletableFuture<?> spreadAll() {
        return MetadataReads.all(metadata::settle, OPEN, pageLines);
    }

    CompletableFuture<Void> close(Header header) {
        return metadata.erase(OPEN, header.id(), header.id(), 1);
    }

    CompletableFuture<Void> markWhole() {
        return write(OPEN, WHOLE);
    }

    /** The ids of the plans that are not finished. Empty until the index is whole. */
    CompletableFuture<Optional<Set<String>>> open() {
        return MetadataReads.all(metadata::read, OPEN, pageLines).thenApply(rows -> {
            Set<String> ids = new TreeSet<>(rows.stream().map(MetadataRow::key).toList());
            return ids.remove(WHOLE) ? Optional.of(ids) : Optional.empty();
        });
    }

    /** The names of the latest batches, back to that time. */
    CompletableFuture<Set<String>> latest(String namePrefix, long sinceMicros, int most) {
        Set<String> names = new LinkedHashSet<>();
        return MetadataReads.walk((from, limit) -> metadata.read(BY_TIME, from, limit), "", pageLines, page -> {
                    for (MetadataRow row : page) {
                        long micros = Long.MAX_VALUE - HexFormat.fromHexDigitsToLong(row.key(), 0, TIME_DIGITS);
                        if (micros < sinceMicros || names.size() == most) {
                            return CompletableFuture.completedFuture(false);
                        }
                        if (row.key().startsWith(namePrefix, TIME_DIGITS)) {
                            names.add(row.key().substring(TIME_DIGITS));
                        }
                    }
                    return CompletableFuture.completedFuture(true);
                })
                .thenApply(walked -> names);
    }

    private CompletableFuture<Void> write(MetadataPartition partition, String key) {
        return metadata.write(partition, List.of(new MetadataRow(key, 1, NOTHING)));
    }
}
