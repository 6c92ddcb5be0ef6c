package dev.decant.store.format;

import dev.decant.protocol.row.Coded;

/**
 * Where a node is on its way into its ring, or out of it. A node that {@code decant init} listed begins as {@link #FOUNDING}.
 *
 * @param stamp of two standings of one node, that with the greater holds
 */
public record Standing(@Tag(1) Stage stage, @Tag(2) long stamp) {
    public static final Standing FOUNDING = new Standing(Stage.SETTLED, 0);

    private static final int CONCLUSION_BITS = 24;
    private static final long FOR_GOOD = 1L << 52;

    public enum Stage implements Coded {
        /** Added, and not heard from yet. */
        EXPECTED(1),
        /** It is taking its share of the ring's replicas. */
        ARRIVING(2),
        SETTLED(3),
        DRAINING(4),
        DRAINED(5),
        /** It never votes again, and its replicas are being rebuilt elsewhere. */
        REMOVED(6),
        /** The same, with an operator's word that nothing need wait for it. */
        GIVEN_UP(7),
        /** Removed, and replaced in every group. */
        GONE(8);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }

        public boolean takesReplicas() {
            return this == ARRIVING || this == SETTLED;
        }

        public boolean isRemoved() {
            return this == REMOVED || this == GIVEN_UP || this == GONE;
        }

        public boolean isLeaving() {
            return this == DRAINING || this == DRAINED || isRemoved();
        }

        /** Whether the site's movers have yet to bring the node to another stage. */
        public boolean isPassing() {
            return this != SETTLED && this != DRAINED && this != GONE;
        }
    }

    /** By an operator. It outranks whatever movers conclude from this standing, and a removal outranks all that is none. */
    public Standing ordered(Stage next) {
        return new Standing(
                next, (((stamp >>> CONCLUSION_BITS) + 1) << CONCLUSION_BITS) | (next.isRemoved() ? FOR_GOOD : 0));
    }

    /** By a mover. */
    public Standing concluded(Stage next) {
        return new Standing(next, stamp + 1);
    }
}
