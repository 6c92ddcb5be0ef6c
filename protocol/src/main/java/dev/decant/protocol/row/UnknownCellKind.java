package dev.decant.protocol.row;

/** A row is intact, but a later release wrote it. */
public final class UnknownCellKind extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnknownCellKind(Key key, byte kind) {
        super(
                "key \"%s\" holds a cell of kind %d, which this release of Decant cannot read: upgrade this server"
                        .formatted(key.text(), kind),
                null,
                false,
                false);
    }
}
