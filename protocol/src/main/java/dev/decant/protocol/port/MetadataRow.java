package dev.decant.protocol.port;

import java.util.Arrays;
import java.util.Comparator;

/** One entry of a {@link MetadataPartition}. Keys are ASCII. Of two rows with one key, the greater stamp wins, then the value. */
public record MetadataRow(String key, long stamp, byte[] value) {
    /** Of two rows with one key, the store keeps the one that is last in this order. */
    public static final Comparator<MetadataRow> PRECEDENCE =
            Comparator.comparingLong(MetadataRow::stamp).thenComparing(MetadataRow::value, Arrays::compareUnsigned);

    @Override
    public boolean equals(Object other) {
        return other instanceof MetadataRow row
                && key.equals(row.key)
                && stamp == row.stamp
                && Arrays.equals(value, row.value);
    }

    @Override
    public int hashCode() {
        return key.hashCode() * 31 + Long.hashCode(stamp);
    }

    @Override
    public String toString() {
        return key + "@" + stamp;
    }
}
