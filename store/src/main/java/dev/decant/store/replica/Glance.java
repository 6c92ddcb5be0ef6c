package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowChecksum;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.port.FileImages;
import java.nio.ByteBuffer;
import java.util.function.Supplier;

/**
 * A row as a scan passes it, which is good only until the visitor returns. A move looks at each row three times, and making an
 * object of it each time would have clients wait for the garbage collector.
 */
public sealed interface Glance {
    long hash();

    Key key();

    Row row();

    /** As {@link Row#bytes}. */
    int bytes();

    boolean isIntact();

    /** As {@link Row#isMarkerUpTo}. */
    boolean isMarkerUpTo(long floor);

    /** Adds its head to a digest. That stands for the key and the document only if the row is intact. */
    long digest(long before);

    private static long digest(long before, long hash, long micros, long tag, long claim, long fingerprint) {
        return mix(mix(mix(mix(mix(before, hash), micros), tag), claim), fingerprint);
    }

    /** A step of SplitMix64. */
    private static long mix(long before, long word) {
        long bits = (before ^ word) + 0x9e3779b97f4a7c15L;
        bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
        bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
        return bits ^ (bits >>> 31);
    }

    record Whole(Row row) implements Glance {
        @Override
        public long hash() {
            return row.key().hash();
        }

        @Override
        public Key key() {
            return row.key();
        }

        @Override
        public int bytes() {
            return row.bytes();
        }

        @Override
        public boolean isIntact() {
            return row.isIntact();
        }

        @Override
        public boolean isMarkerUpTo(long floor) {
            return row.isMarkerUpTo(floor);
        }

        @Override
        public long digest(long before) {
            RowHead head = row.head();
            return Glance.digest(
                    before, hash(), head.version().micros(), head.version().tag(), head.claim(), head.fingerprint());
        }
    }

    /** A row in the disk's own buffers, as {@link Layout} has it. */
    final class InPlace implements Glance {
        private final ByteBuffer key;
        private final ByteBuffer value;
        private final ByteBuffer text;
        private final ByteBuffer inValue;
        private final RowChecksum checksum = new RowChecksum();
        private ByteBuffer cell;

        /** That of an amended cell is dear, and a builder needs it three times. It is 0 until then. */
        private long fingerprint;

        InPlace(ByteBuffer key, ByteBuffer value) {
            this.key = key;
            this.value = value;
            this.text = key.duplicate();
            this.inValue = value.duplicate();
            this.cell = inValue;
        }

        @SuppressWarnings("ReferenceEquality") // those very buffers
        boolean isIn(ByteBuffer otherKey, ByteBuffer otherValue) {
            return key == otherKey && value == otherValue;
        }

        /** Turns to what the buffers have now. False if its cell lies apart, or is too short to have a version. */
        boolean turn() {
            fingerprint = 0;
            cell = inValue.limit(value.limit());
            Layout.narrowToText(text.limit(key.limit()));
            return Layout.narrowToCell(cell) && cell.remaining() >= Row.HEADER_BYTES;
        }

        /** Then turns to the cell that lies apart. False unless that is a plain one, which the value describes rightly. */
        boolean turnTo(ByteBuffer apart) {
            cell = apart;
            return Row.isPlain(apart) && Layout.describes(value, apart);
        }

        /** Whether a file would have it just as it lies, and no entry for a deadline. */
        boolean isStoredAs(int apartBytes) {
            return Layout.isApart(value) == cell.remaining() >= apartBytes
                    && (Row.isPlain(cell) || Row.isAmendedForGood(cell));
        }

        /** As a row of that storage which no log has. It is good for nothing else after that. */
        void addTo(FileImages.Builder rows, Supplier<FileImages.Builder> cells, byte[] storage) {
            boolean isApart = Layout.isApart(value);
            Layout.makeUnlogged(storage, key, value);
            rows.add(key, value);
            if (isApart) {
                cells.get().add(Layout.turnToCellKey(key.rewind()), cell);
            }
        }

        @Override
        public long hash() {
            return Layout.hashOf(key);
        }

        @Override
        public Key key() {
            return Layout.keyOf(copyOf(key));
        }

        @Override
        public Row row() {
            return new Row(key(), Layout.micros(value), copyOf(cell), Layout.claim(value));
        }

        private static byte[] copyOf(ByteBuffer buffer) {
            byte[] bytes = new byte[buffer.remaining()];
            buffer.get(buffer.position(), bytes);
            return bytes;
        }

        @Override
        public int bytes() {
            int chars = 0;
            for (int at = text.position(); at < text.limit(); at++) {
                // In UTF-8, 10xxxxxx goes on with a character, and 11110xxx begins one that takes two chars.
                int high = (text.get(at) & 0xff) >> 4;
                chars += high == 15 ? 2 : (high >> 2) == 2 ? 0 : 1;
            }
            return chars + cell.remaining() - Row.HEADER_BYTES;
        }

        @Override
        public boolean isIntact() {
            return checksum.isIntact(hash(), text, Layout.micros(value), cell);
        }

        @Override
        public boolean isMarkerUpTo(long floor) {
            return floor != 0
                    && Math.max(Layout.micros(value), Layout.claim(value)) <= floor
                    && (Row.isPlain(cell) ? cell.remaining() == Row.HEADER_BYTES : row().isMarkerUpTo(floor));
        }

        @Override
        public long digest(long before) {
            fingerprint = fingerprint == 0 ? Row.fingerprintOf(cell) : fingerprint;
            return Glance.digest(
                    before,
                    hash(),
                    Layout.micros(value),
                    cell.getLong(cell.position()),
                    Layout.claim(value),
                    fingerprint);
        }
    }
}
