package dev.decant.protocol.row;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A row's patched names, in order and as its cell has them. A row can have hundreds of thousands, which as objects would take ten times
 * its bytes. So they are only ever walked through.
 */
public final class PatchedFields extends AbstractMap<String, Amendments.Field> {
    public static final PatchedFields NONE = new Builder().build();

    private final ByteBuffer bytes;

    /** All that is left of the buffer, which is not copied. */
    PatchedFields(ByteBuffer bytes) {
        this.bytes = bytes.slice();
    }

    public static PatchedFields of(Map<String, Amendments.Field> fields) {
        if (fields instanceof PatchedFields same) {
            return same;
        }
        Builder all = new Builder();
        new TreeMap<>(fields).forEach(all::add);
        return all.build();
    }

    /** Those of both, and of one name the later. A node does this on its loop, so it makes no object for a name. */
    public PatchedFields merge(PatchedFields other) {
        ByteBuffer out =
                ByteBuffer.allocate(bytes.limit() + other.bytes.limit()).putInt(0);
        Cursor own = new Cursor(bytes);
        Cursor theirs = new Cursor(other.bytes);
        int count = 0;
        for (; !own.isAtEnd() || !theirs.isAtEnd(); count++) {
            int order = own.isAtEnd() ? 1 : theirs.isAtEnd() ? -1 : own.compareName(theirs);
            (order < 0 || (order == 0 && own.isNoEarlierThan(theirs)) ? own : theirs).copyTo(out);
            if (order <= 0) {
                own.advance();
            }
            if (order >= 0) {
                theirs.advance();
            }
        }
        return new PatchedFields(out.putInt(0, count).flip());
    }

    /** Those that {@linkplain PatchStamp#outlives outlive} their base. */
    PatchedFields outliving(Version root) {
        ByteBuffer out = ByteBuffer.allocate(bytes.limit()).putInt(0);
        int count = 0;
        for (Cursor each = new Cursor(bytes); !each.isAtEnd(); each.advance()) {
            if (PatchStamp.outlives(each.stamp(), root)) {
                each.copyTo(out);
                count++;
            }
        }
        return new PatchedFields(out.putInt(0, count).flip());
    }

    /** What that site's fields take in a cell, with the names that it has removed. */
    public long bytesOf(int site) {
        long all = 0;
        for (Cursor each = new Cursor(bytes); !each.isAtEnd(); each.advance()) {
            all += each.site() == site ? each.end - each.start : 0;
        }
        return all;
    }

    private static Amendments.Field fieldIn(ByteBuffer in) {
        return new Amendments.Field(in.getLong(), in.getInt(), Amendments.bytes(in));
    }

    /** At one name and its field, by their places in the cell's array. */
    private static final class Cursor {
        private final byte[] array;
        private final ByteBuffer all;
        private int start;
        private int nameStart;
        private int nameEnd;
        private int end;

        Cursor(ByteBuffer fields) {
            array = fields.array();
            all = ByteBuffer.wrap(array, 0, fields.arrayOffset() + fields.limit());
            end = fields.arrayOffset() + Integer.BYTES;
            advance();
        }

        boolean isAtEnd() {
            return start == all.limit();
        }

        void advance() {
            start = end;
            if (!isAtEnd()) {
                nameStart = start + Integer.BYTES;
                nameEnd = endOfBytesAt(start);
                end = endOfBytesAt(nameEnd + Long.BYTES + Integer.BYTES);
            }
        }

        private int endOfBytesAt(int place) {
            int length = all.getInt(place);
            return Objects.checkFromIndexSize(place + Integer.BYTES, length, all.limit()) + length;
        }

        /** As strings, whose order differs from that of their UTF-8 only from U+E000 on. */
        int compareName(Cursor other) {
            int length = nameEnd - nameStart;
            int otherLength = other.nameEnd - other.nameStart;
            int at = Arrays.mismatch(array, nameStart, nameEnd, other.array, other.nameStart, other.nameEnd);
            if (at < 0 || at == Math.min(length, otherLength)) {
                return length - otherLength;
            }
            return rankOf(array[nameStart + at]) - rankOf(other.array[other.nameStart + at]);
        }

        /** U+E000 to U+FFFF begin with these two bytes, and come after all pairs of surrogates. */
        private static int rankOf(byte first) {
            int value = Byte.toUnsignedInt(first);
            return value == 0xEE || value == 0xEF ? value + 0x100 : value;
        }

        boolean isNoEarlierThan(Cursor other) {
            if (Arrays.equals(array, nameEnd, end, other.array, other.nameEnd, other.end)) {
                return true;
            }
            return Amendments.Field.ORDER.compare(field(), other.field()) >= 0;
        }

        int site() {
            return all.getInt(nameEnd + Long.BYTES);
        }

        long stamp() {
            return all.getLong(nameEnd);
        }

        private Amendments.Field field() {
            return fieldIn(all.duplicate().position(nameEnd));
        }

        void copyTo(ByteBuffer out) {
            out.put(array, start, end - start);
        }
    }

    ByteBuffer bytes() {
        return bytes.duplicate();
    }

    @Override
    public Set<Entry<String, Amendments.Field>> entrySet() {
        return new AbstractSet<>() {
            @Override
            public int size() {
                return bytes.getInt(0);
            }

            @Override
            public Iterator<Entry<String, Amendments.Field>> iterator() {
                ByteBuffer in = bytes().position(Integer.BYTES);
                return new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        return in.hasRemaining();
                    }

                    @Override
                    public Entry<String, Amendments.Field> next() {
                        return Map.entry(new String(Amendments.bytes(in), UTF_8), fieldIn(in));
                    }
                };
            }
        };
    }

    /** Takes the names in their order. */
    public static final class Builder {
        private static final int BYTES_OF_EACH = 3 * Integer.BYTES + Long.BYTES;

        private ByteBuffer out = ByteBuffer.allocate(128).putInt(0);
        private @Nullable String last;

        public Builder add(String name, Amendments.Field field) {
            if (last != null && last.compareTo(name) >= 0) {
                throw new IllegalArgumentException("a cell's names are out of order");
            }
            last = name;
            byte[] text = name.getBytes(UTF_8);
            int needed = BYTES_OF_EACH + text.length + field.value().length;
            if (out.remaining() < needed) {
                out = ByteBuffer.allocate(out.capacity() * 3 / 2 + needed).put(out.flip());
            }
            out.putInt(0, out.getInt(0) + 1)
                    .putInt(text.length)
                    .put(text)
                    .putLong(field.micros())
                    .putInt(field.site());
            out.putInt(field.value().length).put(field.value());
            return this;
        }

        public PatchedFields build() {
            return new PatchedFields(out.duplicate().flip());
        }
    }
}
