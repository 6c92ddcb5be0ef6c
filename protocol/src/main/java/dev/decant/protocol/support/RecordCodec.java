package dev.decant.protocol.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.Storage;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.zip.CRC32C;

/**
 * The one encoding of Decant's own records: {@code version (1) | fields in order | checksum (4)}. A reader takes a record
 * whole or not at all, as a field that it skipped might change the meaning of the others.
 */
public final class RecordCodec {
    /** Goes up with any change to the fields of a record that a release has written. */
    public static final int VERSION = 2;

    /** In place of a storage's shards, which are a power of two. */
    private static final int SEPARATOR_FOLLOWS = 3;

    private static final int HOME_FOLLOWS = 5;

    private RecordCodec() {}

    public static Out out() {
        return new Out().number(VERSION);
    }

    /** Fails with {@link Unavailable} on bytes that it cannot read: nothing may be believed of them, not even their absence. */
    public static <T> T read(byte[] value, Function<In, T> fields) {
        In in = open(value);
        try {
            T read = fields.apply(in);
            if (in.bytes.hasRemaining()) {
                throw new IllegalArgumentException(in.bytes.remaining() + " bytes follow its last known field");
            }
            return read;
        } catch (RuntimeException e) {
            throw new Unavailable("a record cannot be read by this release of Decant: " + e.getMessage(), e);
        }
    }

    private static In open(byte[] value) {
        int length = value.length - Integer.BYTES;
        if (length <= 0 || ByteBuffer.wrap(value).getInt(length) != checksum(value, length)) {
            throw new Unavailable("a record is damaged");
        }
        if (value[0] != VERSION) {
            throw new Unavailable(
                    "a record has format " + value[0] + ", and this release of Decant reads only format " + VERSION);
        }
        return new In(ByteBuffer.wrap(value, 1, length - 1));
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }

    public static final class Out {
        private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(64);

        private Out() {}

        /** Seven bits a byte, the lowest first. */
        public Out number(long value) {
            long rest = value;
            for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
                bytes.write((int) rest | 0x80);
            }
            bytes.write((int) rest);
            return this;
        }

        public Out flag(boolean value) {
            return number(value ? 1 : 0);
        }

        public Out code(Coded value) {
            return number(value.code());
        }

        public Out bytes(byte[] value) {
            number(value.length);
            bytes.writeBytes(value);
            return this;
        }

        public Out text(String value) {
            return bytes(value.getBytes(UTF_8));
        }

        /** No storage has 0 shards, so a 0 in their place says that runs come first. */
        public Out storage(Storage value) {
            text(value.id()).text(value.placement());
            if (!value.firstHome().isEmpty()) {
                number(HOME_FOLLOWS).text(value.firstHome());
            }
            if (!value.separator().isEmpty()) {
                number(SEPARATOR_FOLLOWS).text(value.separator());
            }
            if (!value.runs().isEmpty()) {
                number(0).runs(value.runs());
            }
            return number(value.shards());
        }

        public Out runs(List<Storage.Run> runs) {
            return list(runs, (each, run) -> each.number(run.firstShard()).number(run.group()));
        }

        public <T> Out list(Collection<T> values, BiConsumer<Out, T> each) {
            number(values.size());
            values.forEach(value -> each.accept(this, value));
            return this;
        }

        public <T> Out optional(Optional<T> value, BiConsumer<Out, T> present) {
            return list(value.stream().toList(), present);
        }

        public byte[] seal() {
            byte[] fields = bytes.toByteArray();
            return ByteBuffer.allocate(fields.length + Integer.BYTES)
                    .put(fields)
                    .putInt(checksum(fields, fields.length))
                    .array();
        }
    }

    public static final class In {
        private final ByteBuffer bytes;

        private In(ByteBuffer bytes) {
            this.bytes = bytes;
        }

        public long number() {
            long value = 0;
            for (int shift = 0; ; shift += 7) {
                byte next = bytes.get();
                value |= (next & 0x7fL) << shift;
                if (next >= 0) {
                    return value;
                }
            }
        }

        /** For a last field that was added later, and is left out where it is not needed. */
        public boolean hasMore() {
            return bytes.hasRemaining();
        }

        public int integer() {
            return Math.toIntExact(number());
        }

        public boolean flag() {
            return number() != 0;
        }

        public <E extends Enum<E> & Coded> E code(Class<E> type) {
            return Coded.of(type, number());
        }

        public byte[] bytes() {
            byte[] value = new byte[length()];
            bytes.get(value);
            return value;
        }

        public String text() {
            return new String(bytes(), UTF_8);
        }

        public Storage storage() {
            String id = text();
            String placement = text();
            int shards = integer();
            String home = "";
            if (shards == HOME_FOLLOWS) {
                home = text();
                shards = integer();
            }
            String separator = "";
            if (shards == SEPARATOR_FOLLOWS) {
                separator = text();
                shards = integer();
            }
            if (shards != 0) {
                return new Storage(id, placement, shards, List.of(), separator, home);
            }
            List<Storage.Run> runs = runs();
            return new Storage(id, placement, integer(), runs, separator, home);
        }

        public List<Storage.Run> runs() {
            return list(each -> new Storage.Run(each.integer(), each.number()));
        }

        public <T> List<T> list(Function<In, T> each) {
            List<T> values = new ArrayList<>();
            for (int left = length(); left > 0; left--) {
                values.add(each.apply(this));
            }
            return values;
        }

        public <T> Optional<T> optional(Function<In, T> present) {
            return flag() ? Optional.of(present.apply(this)) : Optional.empty();
        }

        private int length() {
            int length = integer();
            if (length < 0 || length > bytes.remaining()) {
                throw new IllegalArgumentException("a length of " + length);
            }
            return length;
        }
    }
}
