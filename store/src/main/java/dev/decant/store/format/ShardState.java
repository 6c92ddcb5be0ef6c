package dev.decant.store.format;

import dev.decant.protocol.row.Coded;

/** What one replica can say of a shard. It only ever goes down this list. */
public enum ShardState implements Coded {
    /** Also one that the replica has never heard of. It stores and logs what streams bring, and tells clients "not here". */
    UNFILLED(1),
    FILLED(2),
    /** It takes no row and serves no client, but still has its rows, which have yet to be carried. */
    SEALED(3),
    /** Sealed, and its rows are deleted. */
    PURGED(4);

    private final int code;

    ShardState(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public boolean isSealed() {
        return this == SEALED || this == PURGED;
    }
}
