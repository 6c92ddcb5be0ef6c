package dev.decant.store.format;

import java.util.Comparator;

/**
 * Which run of a replica this is. It rises with each join.
 *
 * @param rank that of the replica's {@link Holder}
 * @param tie random, since a disk that was put back takes the same start number again
 */
@Recurring
public record Term(
        @Tag(1) long rank, @Tag(2) long start, @Tag(3) long tie) implements Comparable<Term> {
    public static final Term NONE = new Term(0, 0, 0);

    private static final Comparator<Term> ORDER =
            Comparator.comparingLong(Term::rank).thenComparingLong(Term::start).thenComparingLong(Term::tie);

    public boolean isAfter(Term other) {
        return compareTo(other) > 0;
    }

    @Override
    public int compareTo(Term other) {
        return ORDER.compare(this, other);
    }
}
