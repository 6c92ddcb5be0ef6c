package dev.decant.protocol.row;

/** A stored row does not match its checksum. */
public final class CorruptRow extends RuntimeException {
    private static final long serialVersionUID = 1;

    public CorruptRow(Storage storage, Key key) {
        super(
                "bad checksum at key \"%s\" in shard %d of storage %s (%s); put or delete that key to replace it"
                        .formatted(key.text(), storage.shardOf(key.hash()), storage.id(), storage.placement()),
                null,
                false,
                false);
    }

    public static Row check(Storage storage, Row row) {
        if (!row.isIntact()) {
            throw new CorruptRow(storage, row.key());
        }
        return row;
    }
}
