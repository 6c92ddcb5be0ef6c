package dev.decant.store.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.MetadataReads;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * An <em>orphan</em> is a copy that only a retired site's catalog knew of. Its id may rank above later orders, whose writers had not
 * seen it. So it counts as being of the age of its source.
 */
public record OrphanCopies(MetadataStore metadata) {
    private static final String KEY = "orphan";

    /** That of the storage's owner, so that nobody learns of the one row without the other. */
    public static MetadataPartition partitionOf(String storage) {
        return MetadataPartition.inGroup("owners", storage);
    }

    public static MetadataRow rowFor(String source) {
        return new MetadataRow(KEY, 1, source.getBytes(UTF_8));
    }

    /** Empty unless the storage is an orphan. */
    public CompletableFuture<Optional<String>> sourceOf(String storage) {
        return MetadataReads.line((from, limit) -> metadata.read(partitionOf(storage), from, limit), KEY)
                .thenApply(row -> row.map(it -> new String(it.value(), UTF_8)));
    }
}
