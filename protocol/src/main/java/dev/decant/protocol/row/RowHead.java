package dev.decant.protocol.row;

/**
 * A row without its document.
 *
 * @param fingerprint tells apart the cells of one key and version
 */
public record RowHead(Key key, Version version, long claim, long fingerprint, boolean deleted) {
    /** True only if the other's row would add nothing to this one's. If not, only the rows themselves can tell. */
    public boolean covers(RowHead other) {
        int order = version.compareTo(other.version);
        return (order > 0 ? !other.mayOutlive(version) : order == 0 && fingerprint == other.fingerprint)
                && greatestMicros() >= other.greatestMicros();
    }

    /** Whether its row may have patches that stay on that root. A row claims their timestamps, and a mere claim has none. */
    public boolean mayOutlive(Version root) {
        return claim > root.micros() && version.micros() >= 0;
    }

    /** What a new write must go above. */
    public long greatestMicros() {
        return Math.max(version.micros(), claim);
    }
}
