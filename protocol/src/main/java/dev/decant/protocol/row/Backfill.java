package dev.decant.protocol.row;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.row.Amendments.Deadline;

/**
 * The row of a backfill, which loses every merge with a row that a client has written.
 *
 * <p>No plain row can do that. A conditional write of an absent key takes the least root, and any plain row would overrule it. So a
 * backfill has that same root, and a turn whose timestamp is 0, which is below the turn of every conditional write. The turn's tag comes
 * from the text, so all tries of a backfill are one write, and two texts do not share a version.
 */
public final class Backfill {
    /** Every row covers it, and none has it. */
    public static final Version ROOT = new Version(1, 0);

    /** Above the turn of every backfill. Like those it is even, as only an expiry makes an odd one. */
    private static final Version PATCHED = new Version(0, -2);

    private Backfill() {}

    public static Row rowOf(Key key, byte[] document) {
        Version turn = new Version(0, ((Key.digest(document) >>> 2) + 1) << 1);
        return Safeguard.BACKFILL_BELOW_CONDITIONS.holds()
                ? Row.amended(key, ROOT, based(key, turn, document))
                : Row.document(key, new Version(ROOT.micros(), turn.tag()), document);
    }

    /**
     * What a patch of that row builds on. Patches die with their turn, so a backfill with another text, from a site that has not heard of
     * this one, would take them away. A patch therefore lifts a backfill above all others. Every site lifts it to the same turn, so
     * their patches still merge.
     */
    public static Amendments underPatch(Row row) {
        Amendments old = row.amendments();
        boolean isBackfill = row.version().equals(ROOT)
                && old.turn().micros() == 0
                && old.seen().isEmpty()
                && old.deadline().equals(Deadline.NONE);
        return isBackfill && Safeguard.PATCH_LIFTS_BACKFILL.holds() ? based(row.key(), PATCHED, row.baseText()) : old;
    }

    private static Amendments based(Key key, Version turn, byte[] document) {
        return Amendments.unpatched(turn, Row.document(key, turn, document).cell(), Deadline.NONE);
    }
}
