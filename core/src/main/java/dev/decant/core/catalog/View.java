package dev.decant.core.catalog;

import dev.decant.core.row.Storage;
import java.util.List;
import java.util.Optional;

/**
 * All that a request needs to know of a table.
 *
 * @param live the primary first; empty while the table has no primary
 * @param mirrors the latest first
 */
public record View(int life, List<Storage> live, List<Storage> mirrors) {
    public static final View NONE = new View(0, List.of(), List.of());

    public Optional<Storage> primary() {
        return live.stream().findFirst();
    }
}
