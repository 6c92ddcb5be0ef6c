package dev.decant.node.ports;

import dev.decant.node.internals.Pipelines;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import java.util.HexFormat;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * Until a client has logged in, lets Cassandra see only a few whole, small, uncompressed messages of the kinds that a
 * login takes. Cassandra itself would inflate, buffer and answer whatever it is sent.
 */
final class CqlLoginFilter extends ByteToMessageDecoder {
    private static final int MOST_MESSAGES = 8;
    private static final int MOST_BODY_BYTES = 4 << 10;

    private static final byte STARTUP = 0x01;
    private static final int FIRST_FRAMED_VERSION = 5;

    /** And OPTIONS and AUTH_RESPONSE. */
    private static final Set<Byte> OPCODES = Set.of(STARTUP, (byte) 0x05, (byte) 0x0f);

    /** A message begins with its version, flags, stream (2), opcode and length (4). */
    private static final int HEADER = 9;

    private static final int FLAGS_AT = 1;
    private static final int OPCODE_AT = 4;
    private static final int LENGTH_AT = 5;

    /** From version 5 on, messages after STARTUP come in frames: a length and a flag (3), and two checksums (3, 4). */
    private static final int FRAME_HEADER = 6;

    private static final int FRAME_TRAILER = 4;
    private static final int SELF_CONTAINED = 1 << 17;
    private static final int CRC24_START = 0x875060;
    private static final int CRC24_POLYNOMIAL = 0x1974f0b;
    private static final String CRC32_START = "fa2d55ca";

    private int messages;
    private boolean hasOtherVersion;

    private CqlLoginFilter() {}

    static void addTo(Channel channel) {
        CqlLoginFilter filter = new CqlLoginFilter();
        Pipelines.addAroundCql(channel, filter, new Answers(), filter.new Errors());
    }

    /** One message at a time, since what Cassandra makes of it decides how the next is framed. */
    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out) {
        Channel channel = context.channel();
        if (Pipelines.hasLoggedIn(channel)) {
            context.pipeline().remove(Errors.class);
            context.pipeline().remove(Answers.class);
            context.pipeline().remove(this);
            return;
        }
        boolean isFramed = Pipelines.expectsFrames(channel);
        int before = isFramed ? FRAME_HEADER : 0;
        if (in.readableBytes() < before + HEADER) {
            return;
        }
        int at = in.readerIndex() + before;
        long body = in.getUnsignedInt(at + LENGTH_AT);
        boolean isAllowed = channel.isOpen()
                && messages < MOST_MESSAGES
                && in.getByte(at + FLAGS_AT) == 0
                && OPCODES.contains(in.getByte(at + OPCODE_AT))
                && body <= MOST_BODY_BYTES
                && (!isFramed || isPlainFrameOf(HEADER + body, channel, in));
        int whole = before + HEADER + (int) body + (isFramed ? FRAME_TRAILER : 0);
        if (isAllowed && in.readableBytes() < whole) {
            return;
        }
        if (!isAllowed || !isSound(in.slice(in.readerIndex(), whole), isFramed)) {
            in.skipBytes(in.readableBytes());
            StrangerLimits.hangUp(channel);
        } else {
            messages++;
            hasOtherVersion = messages == 1 && (in.getByte(at) < 3 || in.getByte(at) > 5);
            // Cassandra takes frames only in buffers of its own allocator.
            out.add(context.alloc().directBuffer(whole).writeBytes(in, whole));
        }
    }

    private static boolean isPlainFrameOf(long bytes, Channel channel, ByteBuf in) {
        return !Pipelines.inflatesFrames(channel) && in.getUnsignedMediumLE(in.readerIndex()) == SELF_CONTAINED + bytes;
    }

    private static boolean isSound(ByteBuf whole, boolean isFramed) {
        return isFramed ? isIntact(whole) : !startsFramesThatCannotBeRead(whole);
    }

    /** Cassandra would fail halfway through such a STARTUP: see {@link Answers}. */
    private static boolean startsFramesThatCannotBeRead(ByteBuf message) {
        try {
            return message.getByte(0) == FIRST_FRAMED_VERSION
                    && message.getByte(OPCODE_AT) == STARTUP
                    && !Pipelines.compressionsIn(message.skipBytes(HEADER)).allMatch("lz4"::equalsIgnoreCase);
        } catch (RuntimeException malformed) {
            return true;
        }
    }

    /** By the protocol's two checksums. A wrong one would be an error that Cassandra logs by itself: see {@link Errors}. */
    private static boolean isIntact(ByteBuf frame) {
        int ofHeader = CRC24_START;
        for (int bit = 0; bit < 24; bit++) {
            ofHeader ^= bit % 8 == 0 ? frame.getUnsignedByte(bit / 8) << 16 : 0;
            ofHeader = (ofHeader << 1) ^ ((ofHeader & 0x800000) == 0 ? 0 : CRC24_POLYNOMIAL);
        }
        int end = frame.readableBytes() - FRAME_TRAILER;
        CRC32 ofPayload = new CRC32();
        ofPayload.update(HexFormat.of().parseHex(CRC32_START));
        ofPayload.update(frame.nioBuffer(FRAME_HEADER, end - FRAME_HEADER));
        return frame.getUnsignedMediumLE(3) == ofHeader && frame.getUnsignedIntLE(end) == ofPayload.getValue();
    }

    /**
     * Cassandra counts a STARTUP among the bytes that all clients may have in flight, and takes it off only once its
     * answer has been sent and frames have begun. So it is told that each answer was sent, even to a peer that has gone.
     */
    private static final class Answers extends ChannelOutboundHandlerAdapter {
        private final Queue<ChannelPromise> unflushed = new ArrayDeque<>(2);

        @Override
        public void write(ChannelHandlerContext context, Object bytes, ChannelPromise promise) {
            context.write(bytes);
            unflushed.add(promise);
        }

        @Override
        public void flush(ChannelHandlerContext context) {
            context.flush();
            while (!unflushed.isEmpty()) {
                unflushed.remove().trySuccess();
            }
        }
    }

    /**
     * Cassandra keeps the text of each error that it has logged for good, and a peer can vary most texts without end. So
     * it hears only of a version that it does not speak, since a driver needs that answer to try the next.
     */
    private final class Errors extends ChannelInboundHandlerAdapter {
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (hasOtherVersion || Pipelines.hasLoggedIn(context.channel())) {
                hasOtherVersion = false;
                context.fireExceptionCaught(cause);
            } else {
                StrangerLimits.hangUp(context.channel());
            }
        }
    }
}
