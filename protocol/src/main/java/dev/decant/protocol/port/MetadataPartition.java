package dev.decant.protocol.port;

import java.time.Duration;

/**
 * A set of sorted lines in the {@link MetadataStore}.
 *
 * @param keep how long a line lasts after it was written, by the store's clock; zero for ever. Safety never rests on it
 */
public record MetadataPartition(Scope scope, String name, Duration keep) {
    public enum Scope {
        /** Each site has its own sheet of this name, and never sees another's. */
        SITE,
        /** Replicated to every site, eventually. */
        EVERYWHERE
    }

    public static MetadataPartition ofSite(String name) {
        return new MetadataPartition(Scope.SITE, name, Duration.ZERO);
    }

    public static MetadataPartition everywhere(String name) {
        return new MetadataPartition(Scope.EVERYWHERE, name, Duration.ZERO);
    }

    /** One of many small sheets that lie together, so that the store can serve calls for several of them as one. */
    public static MetadataPartition inGroup(String group, String name) {
        return everywhere(group + '#' + name);
    }

    /** The store's partition. A sheet that is on no shelf has one to itself. */
    public String group() {
        int end = name.indexOf('#');
        return end < 0 ? name : name.substring(0, end);
    }

    public MetadataPartition keptFor(Duration duration) {
        return new MetadataPartition(scope, name, duration);
    }
}
