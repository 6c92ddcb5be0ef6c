package dev.decant.store.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Version;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How one type is written. A value is either a varint, or bytes behind their length.
 *
 * <p>It switches on a kind, and has no lambda for each: every field of every message passes here, and a call with so many targets is
 * slow on a core that has just woken. Journal 4660.
 */
final class ValueCodec {
    private enum Kind {
        LONG(true, 0L),
        INT(true, 0),
        BOOLEAN(true, false),
        DURATION(true, Duration.ZERO),
        CODED(true, null),
        TEXT(false, ""),
        BYTES(false, new byte[0]),
        KEY(false, null),
        ROW(false, null),
        HEAD(false, null),
        RANGE(false, null),
        VECTOR(false, null),
        RECORD(false, null);

        private final boolean isNumber;

        @SuppressWarnings("ImmutableEnumChecker") // the one array among them is empty
        private final @Nullable Object absent;

        Kind(boolean isNumber, @Nullable Object absent) {
            this.isNumber = isNumber;
            this.absent = absent;
        }
    }

    private final Class<?> type;
    private final Kind kind;
    private final Coded[] constants;

    /** Found at its first use, as a record may contain its own kind. Threads may race here, and find the same. */
    private @Nullable RecordLayout layout;

    ValueCodec(Class<?> type) {
        this.type = type;
        kind = kindOf(type);
        constants = kind == Kind.CODED ? (Coded[]) type.getEnumConstants() : new Coded[0];
    }

    private static Kind kindOf(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return Kind.LONG;
        } else if (type == int.class || type == Integer.class) {
            return Kind.INT;
        } else if (type == boolean.class || type == Boolean.class) {
            return Kind.BOOLEAN;
        } else if (type == Duration.class) {
            return Kind.DURATION;
        } else if (type.isEnum() && Coded.class.isAssignableFrom(type)) {
            return Kind.CODED;
        } else if (type == String.class) {
            return Kind.TEXT;
        } else if (type == byte[].class) {
            return Kind.BYTES;
        } else if (type == Key.class) {
            return Kind.KEY;
        } else if (type == Row.class) {
            return Kind.ROW;
        } else if (type == RowHead.class) {
            return Kind.HEAD;
        } else if (type == HashRange.class) {
            return Kind.RANGE;
        } else if (type == LogVector.class) {
            return Kind.VECTOR;
        } else if (type.isRecord()) {
            return Kind.RECORD;
        }
        throw new IllegalStateException(type + " has no tagged encoding");
    }

    boolean isNumber() {
        return kind.isNumber;
    }

    /** What a field that is left out reads as. Null if it must be there. */
    @Nullable
    Object absent() {
        return kind.absent;
    }

    void write(ByteSink out, Object value) {
        switch (kind) {
            case LONG -> out.varint((Long) value);
            case INT -> out.varint((Integer) value);
            case BOOLEAN -> out.varint((Boolean) value ? 1 : 0);
            case DURATION -> out.varint(((Duration) value).toNanos());
            case CODED -> out.varint(((Coded) value).code());
            case TEXT -> out.raw(((String) value).getBytes(UTF_8));
            case BYTES -> out.raw((byte[]) value);
            case KEY -> writeKey(out, (Key) value);
            case ROW -> writeRow(out, (Row) value);
            case HEAD -> writeHead(out, (RowHead) value);
            case RANGE -> writeRange(out, (HashRange) value);
            case VECTOR -> ((LogVector) value).write(out);
            case RECORD -> layout().write(out, value);
        }
    }

    /** Takes a number from the buffer, or else all of the buffer. */
    Object read(ByteBuffer in) {
        return switch (kind) {
            case LONG -> Long.valueOf(varint(in));
            case INT -> Integer.valueOf(Math.toIntExact(varint(in)));
            case BOOLEAN -> Boolean.valueOf(varint(in) != 0);
            case DURATION -> Duration.ofNanos(varint(in));
            case CODED -> Coded.among(constants, varint(in));
            case TEXT -> text(in, in.remaining());
            case BYTES -> rest(in);
            case KEY -> readKey(in);
            case ROW -> readRow(in);
            case HEAD -> readHead(in);
            case RANGE -> new HashRange(in.getLong(), in.getLong());
            case VECTOR -> LogVector.read(in);
            case RECORD -> layout().read(in);
        };
    }

    private RecordLayout layout() {
        RecordLayout known = layout;
        if (known == null) {
            known = RecordLayout.of(type);
            layout = known;
        }
        return known;
    }

    static long varint(ByteBuffer in) {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            byte next = in.get();
            value |= (next & 0x7fL) << shift;
            if (next >= 0) {
                return value;
            }
        }
        throw new IllegalArgumentException("a number of more than ten bytes");
    }

    /** Takes a length, and that many bytes, which are not copied. */
    static ByteBuffer delimited(ByteBuffer in) {
        int length = length(in);
        ByteBuffer part = in.slice(in.position(), length);
        in.position(in.position() + length);
        return part;
    }

    /** Takes a length, which the buffer has room for. */
    static int length(ByteBuffer in) {
        long length = varint(in);
        if (length < 0 || length > in.remaining()) {
            throw new IllegalArgumentException("a length of " + length);
        }
        return (int) length;
    }

    private static String text(ByteBuffer in, int length) {
        return new String(in.array(), in.arrayOffset() + in.position(), length, UTF_8);
    }

    private static byte[] rest(ByteBuffer in) {
        byte[] bytes = new byte[in.remaining()];
        in.get(bytes);
        return bytes;
    }

    private static void writeRange(ByteSink out, HashRange range) {
        out.fixed(range.from());
        out.fixed(range.to());
    }

    private static void writeKey(ByteSink out, Key key) {
        byte[] text = key.bytes();
        out.fixed(key.hash());
        out.varint(text.length);
        out.raw(text);
    }

    private static Key readKey(ByteBuffer in) {
        long hash = in.getLong();
        int length = length(in);
        String text = text(in, length);
        in.position(in.position() + length);
        return new Key(hash, text);
    }

    private static void writeRow(ByteSink out, Row row) {
        writeKey(out, row.key());
        out.fixed(row.micros());
        out.varint(row.claim());
        out.raw(row.cell());
    }

    private static Row readRow(ByteBuffer in) {
        Key key = readKey(in);
        long micros = in.getLong();
        long claim = varint(in);
        return new Row(key, micros, rest(in), claim);
    }

    private static void writeHead(ByteSink out, RowHead head) {
        writeKey(out, head.key());
        out.fixed(head.version().micros());
        out.fixed(head.version().tag());
        out.varint(head.claim());
        out.fixed(head.fingerprint());
        out.varint(head.deleted() ? 1 : 0);
    }

    private static RowHead readHead(ByteBuffer in) {
        return new RowHead(
                readKey(in), new Version(in.getLong(), in.getLong()), varint(in), in.getLong(), varint(in) != 0);
    }
}
