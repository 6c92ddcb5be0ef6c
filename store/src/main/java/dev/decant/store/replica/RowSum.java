package dev.decant.store.replica;

import dev.decant.store.format.Tag;

/** How many rows there are, and a hash of them all that does not depend on their order. It stands for their documents only if each is intact. */
public record RowSum(@Tag(1) long rows, @Tag(2) long digest) {
    public static final RowSum NONE = new RowSum(0, 0);

    public RowSum plus(RowSum other) {
        return new RowSum(rows + other.rows, digest + other.digest);
    }

    /** Makes no object for each row. */
    public static final class Counter {
        private long rows;
        private long digest;

        public void add(Glance row) {
            rows++;
            digest += row.digest(0);
        }

        public RowSum sum() {
            return new RowSum(rows, digest);
        }
    }
}
