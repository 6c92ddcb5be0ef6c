package dev.decant.protocol.catalog;

import dev.decant.protocol.port.Owed;
import dev.decant.protocol.row.Key;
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
public record TableView(
        int incarnation,
        List<Storage> live,
        long versionFloor,
        MarkerFloors markers,
        Optional<Owed> owed,
        TableHome home) {
    public static final TableView NONE = new TableView(0, List.of(), 0);

    public TableView(int incarnation, List<Storage> live, long versionFloor) {
        this(incarnation, live, versionFloor, MarkerFloors.NONE, Optional.empty(), TableHome.NONE);
    }

    TableView with(TableHome its) {
        return live.isEmpty() ? this : new TableView(incarnation, live, versionFloor, markers, owed, its);
    }

    /** For a retired site, which has no mover to make up for a loss, and is exported as it is. */
    public TableView owingNothing() {
        return new TableView(incarnation, live, versionFloor, markers, Optional.empty(), home);
    }

    /** What every new timestamp goes above. */
    public long floor() {
        return Math.max(versionFloor, markers.expired());
    }

    public Optional<Storage> primary() {
        return live.stream().findFirst();
    }

    /** Empty unless the table's keys are ordered. All live storages have the same. */
    public String separator() {
        return live.isEmpty() ? "" : live.get(0).separator();
    }

    /** The key with the hash that it has in this table. A request is parsed before its table is known. */
    public Key key(Key given) {
        return separator().isEmpty() ? given : Key.of(given.text(), separator());
    }
}
