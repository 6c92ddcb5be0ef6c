package dev.decant.store.transfer;

import dev.decant.store.format.Tag;
import java.util.Optional;

/**
 * What a fill or a carry keeps from a table that collects its deletion markers.
 *
 * @param baseline what a quorum of every site had of the source before any began to fill the target. Without one, no marker is
 *     left out
 * @param notes for a late carry, the name of the table's {@link CollectionNotes}
 */
public record Sieve(
        @Tag(1) long floor,
        @Tag(2) Optional<TransferCalls.Baseline> baseline,
        @Tag(64) String notes) {
    /** For a late carry. Empty for a table without a floor, so that its calls stay as they were. */
    public static Optional<Sieve> at(long floor, String table, int incarnation) {
        return floor == 0
                ? Optional.empty()
                : Optional.of(new Sieve(floor, Optional.empty(), CollectionNotes.nameOf(table, incarnation)));
    }
}
