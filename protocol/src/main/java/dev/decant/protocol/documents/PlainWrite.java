package dev.decant.protocol.documents;

import dev.decant.protocol.row.Amendments.Deadline;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.Optional;

/**
 * A put or delete without a condition.
 *
 * @param document empty to delete
 */
public record PlainWrite(Documents.Reservation reservation, Optional<byte[]> document, Deadline deadline) {
    /** @param key with the hash that it has in the table */
    public Row rowOf(Key key, Version version) {
        return document.map(it -> Row.document(key, version, it).until(deadline))
                .orElseGet(() -> Row.deletion(key, version));
    }
}
