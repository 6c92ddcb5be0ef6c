package dev.decant.protocol.row;

/**
 * A patch's timestamp, as cells and versions have it. From format level 7 on it has one more bit, which makes the patch <em>lasting</em>:
 * only a root that is stamped no lower replaces it. A patch without that bit dies with the base that it was made on.
 *
 * <p>The bit lies above every timestamp, so a lasting patch outranks any other. The merge would not be associative otherwise: a patch
 * that dies with its base could take a field from one that was to outlive it.
 */
public final class PatchStamp {
    private static final long LASTING = Version.GREATEST_MICROS + 1;

    private PatchStamp() {}

    public static long lasting(long micros) {
        return micros | LASTING;
    }

    public static boolean isLasting(long stamp) {
        return (stamp & LASTING) != 0;
    }

    public static long micros(long stamp) {
        return stamp & ~LASTING;
    }

    /** Whether the patch stays on any base with that root. */
    public static boolean outlives(long stamp, Version root) {
        return isLasting(stamp) && micros(stamp) > root.micros();
    }
}
