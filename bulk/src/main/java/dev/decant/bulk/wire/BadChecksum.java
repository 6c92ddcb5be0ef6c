package dev.decant.bulk.wire;

import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;

/** A {@link CorruptRow} on its way from the node that met it. Unlike other failures, no other replica is tried. */
public final class BadChecksum extends RuntimeException {
    private static final long serialVersionUID = 1;

    final transient Storage storage;
    final transient Key key;

    public BadChecksum(Storage storage, Key key) {
        super(null, null, false, false);
        this.storage = storage;
        this.key = key;
    }

    public CorruptRow asCorruptRow() {
        return new CorruptRow(storage, key);
    }
}
