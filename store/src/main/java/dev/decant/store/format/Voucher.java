package dev.decant.store.format;

import dev.decant.protocol.row.HashRange;
import java.util.Optional;

/**
 * What lasts of a replica's carry of a shard: all that was logged of it up to a vector has been in the table. A table that has lost
 * some of what its keepers had then may have lost those rows again.
 *
 * @param keepersLogged their vectors, under their own storage
 * @param keepersFilled the latest part of their lineages. A shard that loses its fill loses all parts
 * @param filled the latest part of the shard's own lineage, as what that fill brought has been in the table too. Earlier releases left it out
 */
public record Voucher(
        @Tag(1) LogVector upTo,
        @Tag(2) Lineage keepersLogged,
        @Tag(3) Lineage keepersFilled,
        @Tag(77) Optional<Lineage> filled) {
    /** For the same shard and another of its keepers. */
    public Voucher and(Voucher other) {
        return new Voucher(
                upTo.lower(other.upTo),
                keepersLogged.raise(other.keepersLogged),
                keepersFilled.raise(other.keepersFilled),
                filled.flatMap(own -> other.filled.map(own::lower)));
    }

    /** Whether it still vouches for anything, beside a copy with that mark. */
    public boolean holdsBeside(Lineage mark, HashRange range) {
        return mark.covers(keepersLogged.within(range)) && mark.descendsAs(keepersFilled.within(range));
    }
}
