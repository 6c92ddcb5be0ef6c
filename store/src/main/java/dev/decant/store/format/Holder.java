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

    @Override
    public String toString() {
        return "group " + Group.nameOf(id.group()) + " on " + node.name();
    }
}
