package dev.decant.protocol.catalog;

import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.PatchedFields;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.Optional;

/**
 * How far a table's collection of deletion markers has come in one site. Each is a timestamp, or 0, and none is above the one
 * before it.
 *
 * @param expired no reservation at or below it is taken, and all new timestamps go above it. It never falls
 * @param refused no plain write at or below it is taken, while a collection may need that
 * @param collected a live storage may lack the markers up to it. So a row from below it may be one that has been deleted
 * @param switched the site has switched to such a storage. Only then may an absent key's root go above it: earlier, that would
 *     hide a plain write which some server still takes
 */
public record MarkerFloors(long expired, long refused, long collected, long switched) {
    public static final MarkerFloors NONE = new MarkerFloors(0, 0, 0, 0);

    /** The greatest marker with that root that may have been collected. Every write that has followed it is greater. */
    public Optional<Row> standIn(Key key, Version root) {
        return standIn(key, DocumentVersion.of(root));
    }

    /** The same for a write that may be a patch, which that marker would hide. */
    public Optional<Row> standIn(Key key, DocumentVersion version) {
        Version root = version.root();
        Version turn = new Version(collected, -1);
        return collected == 0 || root.micros() > collected
                ? Optional.empty()
                : Optional.of(Row.amended(
                        key,
                        root,
                        new Amendments(
                                turn,
                                Row.deletion(key, turn).cell(),
                                Amendments.Deadline.NONE,
                                version.seen(),
                                PatchedFields.NONE)));
    }
}
