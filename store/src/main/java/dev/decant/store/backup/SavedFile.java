package dev.decant.store.backup;

import dev.decant.protocol.row.Key;
import dev.decant.store.format.Tag;

/**
 * A {@link RowFile} in a bucket.
 *
 * @param name its {@linkplain Digests digest}, and its name in its chain's folder
 * @param first its least key
 * @param greatestMicros of all timestamps in its rows
 */
public record SavedFile(
        @Tag(1) String name,
        @Tag(2) int bytes,
        @Tag(3) Key first,
        @Tag(4) long greatestMicros) {}
