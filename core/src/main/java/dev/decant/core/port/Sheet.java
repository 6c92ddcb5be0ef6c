package dev.decant.core.port;

import java.time.Duration;

/**
 * One partition of the {@link Ledger}.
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

    public Sheet keptFor(Duration duration) {
        return new Sheet(scope, name, duration);
    }
}
