package dev.decant.protocol.catalog;

import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;

/**
 * All that a request needs to know of a table.
 *
 * @param incarnation 0 unless the table may have been served
 * @param live the primary first; empty while the table has no primary
 * @param versionFloor see {@link Order}
 */
public record TableView(int incarnation, List<Storage> live, long versionFloor) {
    public static final TableView NONE = new TableView(0, List.of(), 0);

    public Optional<Storage> primary() {
        return live.stream().findFirst();
    }
}
