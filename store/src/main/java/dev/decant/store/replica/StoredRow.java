package dev.decant.store.replica;

import dev.decant.protocol.row.Row;

/**
 * A row, and what this replica alone knows of it.
 *
 * @param isApart whether its cell lies under a key of its own
 */
record StoredRow(Row row, Logged logged, boolean isApart) {
    enum Logged {
        /** The log has, or had, an entry for the row as it is. */
        NOW,
        /** A fill has changed the row since its key was last logged. */
        EARLIER,
        /** Only fills have brought this key, so no vector speaks of it. */
        NEVER
    }
}
