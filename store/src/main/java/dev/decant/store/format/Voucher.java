package dev.decant.store.format;

import dev.decant.protocol.row.HashRange;

/**
 * What lasts of a replica's carry of a shard: all that was logged of it up to a vector has been in the table. A table that has lost
 * some of what its keepers had then may have lost those rows again.
 *
 * @param keepersLogged their vectors, under their own storage
 * @param keepersFilled the latest part of their lineages. A shard that loses its fill loses all parts
 */
public record Voucher(
        @Tag(1) LogVector upTo,
        @Tag(2) Lineage keepersLogged,
        @Tag(3) Lineage keepersFilled) {
    /** For the same shard and another of its keepers. */
    public Voucher and(Voucher other) {
        return new Voucher(
                upTo.lower(other.upTo),
                keepersLogged.raise(other.keepersLogged),
                keepersFilled.raise(other.keepersFilled));
    }

    /** What it still vouches for, beside a copy with that mark. */
    public LogVector beside(Lineage mark, HashRange range) {
        return mark.covers(keepersLogged.within(range)) && mark.descendsAs(keepersFilled.within(range))
                ? upTo
                : LogVector.EMPTY;
    }
}
