package dev.decant.lab.history;

/**
 * A table under test, as it is first created. Its keys are numbered: those below {@code docs} are preloaded, and a few
 * more start absent.
 */
public record Table(String name, String placement, int shards, int docs) {

    private static final int DELETABLE_EVERY = 8;
    private static final int DELETABLE = 5;

    public int keys() {
        return docs + Math.max(1, docs / 16);
    }

    /**
     * Clients delete only these keys. A 404 carries no version, so one delete with an unknown outcome would excuse
     * every later loss of its key.
     */
    public static boolean isDeletable(int key) {
        return key % DELETABLE_EVERY == DELETABLE;
    }

    /** A deletable key close to this one; a small table may not have it. */
    public static int deletableNear(int key) {
        return key - key % DELETABLE_EVERY + DELETABLE;
    }
}
