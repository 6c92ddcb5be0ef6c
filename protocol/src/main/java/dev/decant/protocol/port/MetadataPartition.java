package dev.decant.protocol.port;

import java.time.Duration;

/**
 * A set of sorted rows in the {@link MetadataStore}.
 *
 * @param keep how long a row lasts after it was written, by the store's clock; zero for ever. A storage node whose
 *     clock is wrong can end it at once, so no promise may rest on such a row. If the partition is only ever read without a
 *     keep, a clock that is ahead for less than two days just hides it meanwhile
 */
public record MetadataPartition(Scope scope, String name, Duration keep) {
    public enum Scope {
        /** Each site has its own partition of this name, and never sees another's. */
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

    /** One of many small partitions that lie together, so that the store can serve calls for several of them as one. */
    public static MetadataPartition inGroup(String group, String name) {
        return everywhere(group + '#' + name);
    }

    public MetadataPartition keptFor(Duration duration) {
        return new MetadataPartition(scope, name, duration);
    }
}
