package dev.decant.wire;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import org.jspecify.annotations.Nullable;

/** Either end of a connection, as frames. Whatever goes wrong while it reads ends this connection, and nothing else. */
abstract class FramedSocket extends ChannelInboundHandlerAdapter {
    static final byte[] EMPTY = {};

    /** What a call costs in memory beside its bytes, so that a bound in bytes also bounds their number. */
    static final int CALL_BYTES = 512;

    private final byte[] headBytes = new byte[FrameHead.BYTES];
    private final Runnable flush = this::flush;
    private @Nullable Channel channel;
    private @Nullable FrameHead head;
    /** Null while a frame is passed over. */
    private byte @Nullable [] body;

    private int received;
    private boolean isFlushDue;
    private boolean isEnded;

    /** Whether to keep the frame's body. Nothing is allocated for it before this says so. */
    abstract boolean admits(FrameHead next);

    abstract void onFrame(FrameHead whole, byte[] plain);

    /** After any bytes, though they may complete no frame. */
    abstract void onHeard();

    /** Called once. No frame follows it. */
    abstract void onEnd(String why);

    @Override
    public final void handlerAdded(ChannelHandlerContext ctx) {
        channel = ctx.channel();
        if (isEnded) {
            ctx.close();
        }
    }

    @Override
    public final void channelRead(ChannelHandlerContext ctx, Object message) {
        ByteBuf in = (ByteBuf) message;
        try {
            while (in.isReadable() && !isEnded) {
                if (head == null) {
                    readHead(in);
                }
                if (head != null && !isEnded) {
                    readBody(head, in);
                }
            }
            onHeard();
        } finally {
            in.release();
        }
    }

    private void readHead(ByteBuf in) {
        if (fills(headBytes, FrameHead.BYTES, in)) {
            head = FrameHead.decode(headBytes);
            body = admits(head) ? new byte[head.sentBytes()] : null;
        }
    }

    private void readBody(FrameHead current, ByteBuf in) {
        byte[] sent = body;
        if (!fills(sent, current.sentBytes(), in)) {
            return;
        }
        head = null;
        body = null;
        if (sent != null) {
            byte[] plain = Compression.expand(sent, current.plainBytes());
            if (plain.length != current.plainBytes() || FrameHead.checksum(plain, plain.length) != current.checksum()) {
                throw new IllegalArgumentException("a frame's body is damaged");
            }
            onFrame(current, plain);
        }
    }

    private boolean fills(byte @Nullable [] into, int length, ByteBuf in) {
        int more = Math.min(length - received, in.readableBytes());
        if (into == null) {
            in.skipBytes(more);
        } else {
            in.readBytes(into, received, more);
        }
        received += more;
        if (received < length) {
            return false;
        }
        received = 0;
        return true;
    }

    /** All that is sent in one turn of the loop shares a system call. */
    final ChannelFuture send(FrameHead.Kind kind, long id, byte[] plain, boolean compresses) {
        byte[] sent = compresses ? Compression.shrink(plain) : plain;
        FrameHead before = new FrameHead(kind, id, sent.length, plain.length, FrameHead.checksum(plain, plain.length));
        ByteBuf out = channel().alloc().ioBuffer(FrameHead.BYTES + sent.length);
        if (!isFlushDue) {
            isFlushDue = true;
            channel().eventLoop().execute(flush);
        }
        return channel().write(out.writeBytes(before.encode()).writeBytes(sent));
    }

    private void flush() {
        isFlushDue = false;
        channel().flush();
    }

    final Channel channel() {
        return requireNonNull(channel);
    }

    final boolean isWithinFrame() {
        return head != null;
    }

    final boolean isEnded() {
        return isEnded;
    }

    final void end(String why) {
        if (!isEnded) {
            isEnded = true;
            body = null;
            if (channel != null) {
                channel.close();
            }
            onEnd(why);
        }
    }

    /** With a reset, so that nothing on the way goes on trying to deliver what it has sent. */
    final void abandon() {
        if (channel != null && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        end("it is not needed");
    }

    final void end(Throwable failure) {
        Throwable root = failure;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        end(root.getMessage() == null ? "the connection ended: " + root : root.getMessage());
    }

    @Override
    public final void channelInactive(ChannelHandlerContext ctx) {
        end("the connection ended");
    }

    @Override
    public final void exceptionCaught(ChannelHandlerContext ctx, Throwable failure) {
        end(failure);
    }
}
