package dev.decant.protocol.port;

import dev.decant.protocol.row.Coded;

/** What a storage node tells the servers that steer its budget for background work. Each constant says more than the one before. */
public enum BudgetUse implements Coded {
    /** It has no work to speak of, is held, or keeps to an operator's share. */
    NONE(0),
    /** It works, and takes the rests by which servers tell what that costs clients. */
    WORKING(1),
    /** And more of its budget would be used. */
    WANTING(2);

    private final int code;

    BudgetUse(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }
}
