package dev.decant.operations.tables;

import dev.decant.protocol.row.Storage;

/**
 * What a creation asks for.
 *
 * @param separator see {@link Storage}
 * @param versionFloor see {@link dev.decant.protocol.catalog.Order}. A table that is there cannot be given one, and is refused. A restore may
 *     begin only when a repeat of the call shows a primary, as no write can then be below the floor
 */
public record TableRequest(String placement, int shards, String separator, long versionFloor) {
    boolean isMetBy(Storage storage) {
        return storage.fits(placement, shards) && storage.separator().equals(separator);
    }
}
