package dev.decant.store.format;

/** Which rows may come back into a group from a folder that has left it, by damage or by a change of machines. */
public enum Revival {
    /** A table's shard keeps the markers of its deletions, so an old row does no harm. */
    ALL,
    /** The shared catalog forgets its erasures. So only what was logged beyond the others' vector, as an old disk would bring it. */
    UNHEARD,
    /** Ballots matter only before the replica votes. */
    FOR_A_JOIN,
    /** A site's own catalog waits out what it has lost. */
    NONE;

    public static Revival in(long group) {
        if (!Group.isCatalog(group)) {
            return ALL;
        }
        return group == Group.CATALOG ? UNHEARD : Group.isOfBallots(group) ? FOR_A_JOIN : NONE;
    }
}
