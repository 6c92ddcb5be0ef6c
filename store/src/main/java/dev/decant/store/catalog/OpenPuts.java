package dev.decant.store.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.archive.ArchiveNames;
import dev.decant.store.port.StoreLimits;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The puts of an archive's rows that the bucket has not confirmed. Such a put may land for as long as its signature holds, so an erasure
 * waits for it. Each is noted in the site's catalog before it is sent, as its node may die, and lose its disk.
 */
public record OpenPuts(ProtocolLoop loop, MetadataStore catalog, StoreLimits limits) {
    private static final MetadataPartition NOTES = MetadataPartition.ofSite("open-puts");
    private static final long STAMP = 1;
    private static final int PAGE_LINES = 256;
    private static final int MOST_TRIES = 10;

    CompletableFuture<Void> noting(String name, Supplier<CompletableFuture<Void>> put) {
        if (!ArchiveNames.hasRows(name)) {
            return put.get();
        }
        String note = name + " " + HexFormat.of().toHexDigits(loop.random().nextLong());
        return catalog.write(NOTES, List.of(new MetadataRow(note, STAMP, new byte[0])))
                .whenComplete((written, failure) -> {
                    if (failure != null) {
                        dropSoon(note, MOST_TRIES);
                    }
                })
                .thenCompose(written -> put.get().whenComplete((done, failure) -> {
                    if (failure == null) {
                        dropSoon(note, MOST_TRIES);
                    } else {
                        loop.after(limits.putsLandWithin(), () -> dropSoon(note, MOST_TRIES));
                    }
                }));
    }

    /** A note that stays costs an erasure only time. */
    private void dropSoon(String note, int tries) {
        Async.whenEnded(drop(note), (dropped, failure) -> {
            if (failure != null && tries > 1) {
                loop.after(limits.callTimeout(), () -> dropSoon(note, tries - 1));
            }
        });
    }

    public CompletableFuture<Void> drop(String note) {
        return catalog.erase(NOTES, note, note, STAMP);
    }

    /** Some of the notes of a shard's folder, and none only if it has none. */
    public CompletableFuture<List<String>> in(String folder) {
        return catalog.read(NOTES, folder, PAGE_LINES)
                .thenApply(rows -> rows.stream()
                        .map(MetadataRow::key)
                        .filter(it -> it.startsWith(folder))
                        .toList());
    }
}
