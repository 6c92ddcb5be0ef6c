package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.store.port.FileImages;
import java.nio.ByteBuffer;

/**
 * A row as a scan passes it, which is good only until the visitor returns. A move looks at each row five times, and making an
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

    /** A {@linkplain Row#isPlain plain} row in the disk's own buffers, as {@link Layout} has it. */
    final class InPlace implements Glance {
        private final ByteBuffer key;
        private final ByteBuffer value;
        private final ByteBuffer text;
        private final ByteBuffer cell;

        InPlace(ByteBuffer key, ByteBuffer value) {
            this.key = key;
            this.value = value;
            this.text = key.duplicate();
            this.cell = value.duplicate();
        }

        @SuppressWarnings("ReferenceEquality") // those very buffers
        boolean isIn(ByteBuffer otherKey, ByteBuffer otherValue) {
            return key == otherKey && value == otherValue;
        }

        /** Turns to what the buffers have now. False if that needs a {@link Whole}. */
        boolean turn() {
            Layout.narrowToText(text.limit(key.limit()));
            return Layout.narrowToCell(cell.limit(value.limit())) && Row.isPlain(cell);
        }

        int cellBytes() {
            return cell.remaining();
        }

        /** As a row of that storage which no log has. It is good for nothing else after that. */
        void addTo(FileImages.Builder file, byte[] storage) {
            Layout.makeUnlogged(storage, key, value);
            file.add(key, value);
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
            return Row.isIntact(hash(), text, Layout.micros(value), cell);
        }

        @Override
        public boolean isMarkerUpTo(long floor) {
            return floor != 0
                    && cell.remaining() == Row.HEADER_BYTES
                    && Math.max(Layout.micros(value), Layout.claim(value)) <= floor;
        }

        @Override
        public long digest(long before) {
            return Glance.digest(
                    before,
                    hash(),
                    Layout.micros(value),
                    cell.getLong(cell.position()),
                    Layout.claim(value),
                    Row.fingerprintOfPlain(cell));
        }
    }
}
