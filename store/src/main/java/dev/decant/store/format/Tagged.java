package dev.decant.store.format;

import dev.decant.protocol.port.Unavailable;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;

/**
 * The store's one encoding: records whose components each have a {@link Tag}, in the wire format of Protocol Buffers.
 *
 * <p>A component is a long, int, boolean, String, byte[], Duration, {@code Coded} enum, {@code Key}, {@code Row}, {@code
 * RowHead}, {@code HashRange}, {@link LogVector} or another such record, or a List or an Optional of one of those. Zero,
 * false and the empty are left out, so an older release can read a newer record as long as it does not use the new fields.
 * There is no checksum here: disks and frames have their own.
 */
public final class Tagged {
    private Tagged() {}

    public static byte[] encode(Record value) {
        return ByteSink.gather(out -> RecordLayout.of(value.getClass()).write(out, value));
    }

    /** A body that was encoded earlier, as by another thread. */
    @SuppressWarnings("ArrayRecordComponent") // it is never compared
    public record Encoded(byte[] bytes) {}

    /** A head behind its length, and then a body, whose type the head tells. */
    public static byte[] encode(Record head, Record body) {
        return ByteSink.gather(out -> {
            int start = out.begin();
            RecordLayout.of(head.getClass()).write(out, head);
            out.end(start);
            if (body instanceof Encoded encoded) {
                out.raw(encoded.bytes);
            } else {
                RecordLayout.of(body.getClass()).write(out, body);
            }
        });
    }

    /** Fails with {@link Unavailable} on bytes that it cannot read: nothing may be believed of them. */
    public static <T extends Record> T decode(Class<T> type, byte[] bytes) {
        return decode(type, ByteBuffer.wrap(bytes));
    }

    /** Takes all that remains. */
    public static <T extends Record> T decode(Class<T> type, ByteBuffer in) {
        return decode(type, in, false);
    }

    /** Leaves the buffer at the body. */
    public static <T extends Record> T decodeHead(Class<T> type, ByteBuffer in) {
        return decode(type, in, true);
    }

    private static <T extends Record> T decode(Class<T> type, ByteBuffer in, boolean isHead) {
        try {
            return type.cast(RecordLayout.of(type).read(isHead ? ValueCodec.delimited(in) : in));
        } catch (IllegalArgumentException | BufferUnderflowException | ArithmeticException e) {
            throw new Unavailable("a " + type.getSimpleName() + " cannot be read by this release of Decant: " + e, e);
        }
    }
}
