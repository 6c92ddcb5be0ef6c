package dev.decant.store.format;

/**
 * A storage node.
 *
 * @param name unique in the cluster
 * @param rack empty if none was given
 * @param address {@code host:port} of its calls
 */
public record NodeRef(
        @Tag(1) String name,
        @Tag(2) String site,
        @Tag(3) String ring,
        @Tag(4) String rack,
        @Tag(5) String address) {
    public String host() {
        return address.substring(0, Math.max(0, address.lastIndexOf(':')));
    }
}
