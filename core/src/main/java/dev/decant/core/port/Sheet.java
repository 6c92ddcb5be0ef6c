package dev.decant.core.port;

import java.time.Duration;

/**
 * A set of sorted lines in the {@link Ledger}.
 *
 * @param keep how long a line lasts after it was written, by the store's clock; zero for ever. Safety never rests on it
 */
public record Sheet(Scope scope, String name, Duration keep) {
    public enum Scope {
        /** Each site has its own sheet of this name, and never sees another's. */
        SITE,
        /** Replicated to every site, eventually. */
        EVERYWHERE
    }

    public static Sheet ofSite(String name) {
        return new Sheet(Scope.SITE, name, Duration.ZERO);
    }

    public static Sheet everywhere(String name) {
        return new Sheet(Scope.EVERYWHERE, name, Duration.ZERO);
    }

    /** One of many small sheets that lie together, so that the store can serve calls for several of them as one. */
    public static Sheet onShelf(String shelf, String name) {
        return everywhere(shelf + '#' + name);
    }

    /** The store's partition. A sheet that is on no shelf has one to itself. */
    public String shelf() {
        int end = name.indexOf('#');
        return end < 0 ? name : name.substring(0, end);
    }

    public Sheet keptFor(Duration duration) {
        return new Sheet(scope, name, duration);
    }
}
