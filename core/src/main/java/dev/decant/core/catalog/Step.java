package dev.decant.core.catalog;

import dev.decant.core.flow.Coded;
import java.util.Locale;

/**
 * How far an order has come. A step implies those before it, and the work of each may be repeated at any time. The codes
 * ascend, since facts sort by them, and leave room for steps in between.
 */
public enum Step implements Coded {
    /** The order outranks those before it, and nothing else has changed. */
    QUEUED(0x10),
    /** The move has begun. A site confirms it unless the order came too late and is void. */
    CREATED(0x20),
    /** The bulk copy runs. A site confirms it when its share is done. Safety does not rest on the copy. */
    MIRRORING(0x30),
    /** The target joins the live set. A site confirms it after its sweep. */
    COPIED(0x40),
    /** Every site has swept. Written only for a held move, which waits here. */
    CONSISTENT(0x50),
    /** The target is the primary. The old one is kept as it is, for a rollback. */
    PROMOTED(0x60),
    /** The order retires every storage made below it but its target. A site confirms it if it sees no cancel. */
    EXPIRED(0x70),
    /** No site saw a cancel, so the retired storages are given up for good. */
    DROPPED(0x80),
    /** Each site deletes the retired storages that it knows. The only step that cannot be undone. */
    PURGED(0x90);

    private final int code;

    Step(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }

    public boolean isAtLeast(Step other) {
        return compareTo(other) >= 0;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}
