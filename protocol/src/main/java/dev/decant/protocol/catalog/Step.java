package dev.decant.protocol.catalog;

import dev.decant.protocol.row.Coded;
import java.util.Locale;

/**
 * How far an order has come. A step implies those before it, and the work of each may be repeated at any time. The codes
 * ascend, since facts sort by them, and leave room for steps in between.
 *
 * <p>Each comment says first what is true once the step is written, and then what a site does before it confirms it. The
 * next step is written when all have confirmed. So the sweep is the work of MIRRORING, and COPIED says that it is done.
 */
public enum Step implements Coded {
    /** The order outranks those before it, and nothing else has changed. */
    QUEUED(0x10),
    /** No client depends on the target. A site confirms it once it has filled the target, unless the order is void. */
    CREATED(0x20),
    /** The target joins the live set. A site confirms it once all its servers write to both, and it has swept. */
    MIRRORING(0x30),
    /** In every site the target has all that the primary has there. A site confirms it once it has compared the sites. */
    COPIED(0x40),
    /** No site's target lacks a write that any site acknowledged before it confirmed MIRRORING. A held move waits here. */
    CONSISTENT(0x50),
    /** The target is the primary. The old one is kept as it is, for a rollback. */
    PROMOTED(0x60),
    /** The order retires every storage made below it but its target. A site confirms it if it sees no cancel. */
    EXPIRED(0x70),
    /** No site saw a cancel, so the retired storages are given up for good. A site confirms it once it has carried from them. */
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
