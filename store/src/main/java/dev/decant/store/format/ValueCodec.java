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
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * How one type is written. A value is either a varint, or bytes behind their length.
 *
 * @param absent what a field that is left out reads as. Null if it must be there
 * @param read takes a number from the buffer, or else all of the buffer
 */
record ValueCodec(
        boolean isNumber,
        @Nullable Object absent,
        BiConsumer<ByteSink, Object> write,
        Function<ByteBuffer, Object> read) {
    /** Found at its first use, as a record may contain its own kind. Threads may race here, and find the same. */
    private static final class Nested {
        private final Class<?> type;
        private @Nullable RecordLayout layout;

        Nested(Class<?> type) {
            this.type = type;
        }

        RecordLayout layout() {
            RecordLayout known = layout;
            if (known == null) {
                known = RecordLayout.of(type);
                layout = known;
            }
            return known;
        }
    }

    static ValueCodec of(Class<?> type) {
        if (type == long.class || type == Long.class) {
            return number(0L, it -> (Long) it, it -> it);
        } else if (type == int.class || type == Integer.class) {
            return number(0, it -> ((Integer) it).longValue(), Math::toIntExact);
        } else if (type == boolean.class || type == Boolean.class) {
            return number(false, it -> (Boolean) it ? 1L : 0L, it -> it != 0);
        } else if (type == Duration.class) {
            return number(Duration.ZERO, it -> ((Duration) it).toNanos(), Duration::ofNanos);
        } else if (type.isEnum() && Coded.class.isAssignableFrom(type)) {
            Coded[] constants = (Coded[]) type.getEnumConstants();
            return number(null, it -> (long) ((Coded) it).code(), code -> Coded.among(constants, code));
        } else if (type == String.class) {
            return new ValueCodec(false, "", (out, it) -> out.raw(((String) it).getBytes(UTF_8)), ValueCodec::text);
        } else if (type == byte[].class) {
            return new ValueCodec(false, new byte[0], (out, it) -> out.raw((byte[]) it), ValueCodec::rest);
        } else if (type == Key.class) {
            return packed(Key.class, ValueCodec::writeKey, ValueCodec::readKey);
        } else if (type == Row.class) {
            return packed(Row.class, ValueCodec::writeRow, ValueCodec::readRow);
        } else if (type == RowHead.class) {
            return packed(RowHead.class, ValueCodec::writeHead, ValueCodec::readHead);
        } else if (type == HashRange.class) {
            return packed(HashRange.class, ValueCodec::writeRange, in -> new HashRange(in.getLong(), in.getLong()));
        } else if (type == LogVector.class) {
            return packed(LogVector.class, (out, it) -> it.write(out), LogVector::read);
        } else if (type.isRecord()) {
            Nested nested = new Nested(type);
            return new ValueCodec(
                    false,
                    null,
                    (out, it) -> nested.layout().write(out, it),
                    in -> nested.layout().read(in));
        }
        throw new IllegalStateException(type + " has no tagged encoding");
    }

    private static ValueCodec number(@Nullable Object absent, ToLongFunction<Object> write, LongFunction<Object> read) {
        return new ValueCodec(
                true, absent, (out, it) -> out.varint(write.applyAsLong(it)), in -> read.apply(varint(in)));
    }

    private static <T> ValueCodec packed(
            Class<T> type, BiConsumer<ByteSink, T> write, Function<ByteBuffer, Object> read) {
        return new ValueCodec(false, null, (out, it) -> write.accept(out, type.cast(it)), read);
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

    private static String text(ByteBuffer in) {
        return new String(in.array(), in.arrayOffset() + in.position(), in.remaining(), UTF_8);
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
        return new Key(in.getLong(), text(delimited(in)));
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
