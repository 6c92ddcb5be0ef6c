package dev.decant.store.format;

/**
 * A node that has been named to hold a replica.
 *
 * @param admitted it has voted at least once, or is one of the group's first holders, or has an operator's word
 */
public record Holder(
        @Tag(1) ReplicaId id, @Tag(2) NodeRef node, @Tag(3) boolean admitted) {
    public String site() {
        return id.site();
    }

    public int seat() {
        return id.seat();
    }

    public Holder admit() {
        return new Holder(id, node, true);
    }

    /**
     * The next holder of this seat.
     *
     * @param tie random, since two who name a successor at once must not give two nodes one replica
     */
    public Holder successorOn(NodeRef other, int tie) {
        long rank = (((id.rank() >>> Integer.SIZE) + 1) << Integer.SIZE) | Integer.toUnsignedLong(tie);
        return new Holder(new ReplicaId(id.group(), id.site(), id.seat(), rank), other, false);
    }

    @Override
    public String toString() {
        return "group " + Group.nameOf(id.group()) + " on " + node.name();
    }
}
