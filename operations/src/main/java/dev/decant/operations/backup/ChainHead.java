package dev.decant.operations.backup;

import dev.decant.store.format.Tag;

/**
 * Where a table's chain stands, for the next point to go on from. One that is old or lost costs only time.
 *
 * @param era the chain goes on only while this stays the same: see {@link TableSaver}
 * @param point the last that has added to it, and how many bytes
 */
record ChainHead(
        @Tag(1) PointManifest.Entry table,
        @Tag(2) String era,
        @Tag(3) String point,
        @Tag(4) long bytes) {}
