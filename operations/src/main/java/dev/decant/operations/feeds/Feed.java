package dev.decant.operations.feeds;

import java.util.Optional;

/**
 * A follower of all groups' logs that keeps no rows, only a position in each group. It belongs to one site.
 *
 * @param id tells it from other feeds that have had its name
 */
public record Feed(String name, long id, String tablePrefix) {
    /** The prefix of the tables that both it and a reader's token cover. Empty if there are none. */
    public Optional<String> scopeFor(String tokenPrefix) {
        return tablePrefix.startsWith(tokenPrefix)
                ? Optional.of(tablePrefix)
                : Optional.of(tokenPrefix).filter(it -> it.startsWith(tablePrefix));
    }
}
