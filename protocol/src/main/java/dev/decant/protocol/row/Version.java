package dev.decant.protocol.row;

import java.util.HexFormat;

/** Orders the writes to one key: by the cell's timestamp, then by a tag unique to the write. */
public record Version(long micros, long tag) implements Comparable<Version> {
    /** No version's timestamp is above this, so a purge can go above them all, and a restore can take them all. */
    public static final long GREATEST_MICROS = (1L << 62) - 1;

    /** A new write's tag is never 0, which stands for a key that no plain write has made. */
    public static Version ofWrite(long micros, long tag) {
        return new Version(micros, tag == 0 ? 1 : tag);
    }

    @Override
    public int compareTo(Version other) {
        return micros != other.micros ? Long.compare(micros, other.micros) : Long.compareUnsigned(tag, other.tag);
    }

    /** What clients see. These strings compare as the versions do. */
    @Override
    public String toString() {
        return HexFormat.of().toHexDigits(micros) + HexFormat.of().toHexDigits(tag);
    }
}
