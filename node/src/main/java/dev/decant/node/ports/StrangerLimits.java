package dev.decant.node.ports;

import dev.decant.bulk.wire.StrangerGate;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Gives a connection a few bytes and seconds until it has authenticated, and passes its bytes on only in its turns. It
 * lies below TLS, whose own messages count too, and leaves the pipeline once the peer is known.
 */
final class StrangerLimits extends ChannelDuplexHandler {
    /** A handshake with a chain of certificates takes a quarter of this. */
    static final int MOST_BYTES = 16 << 10;

    private final Channel channel;
    private final StrangerGate.Visit visit;
    private final Predicate<Channel> isAuthenticated;
    private final Future<?> deadline;

    /** A copy, since each read's own buffer may be far larger than what it brought. */
    private final ByteBuf held = new UnpooledHeapByteBuf(UnpooledByteBufAllocator.DEFAULT, 0, Integer.MAX_VALUE);

    private boolean wantsTurn;
    private long received;

    StrangerLimits(Channel channel, StrangerGate.Visit visit, Duration time, Predicate<Channel> isAuthenticated) {
        this.channel = channel;
        this.visit = visit;
        this.isAuthenticated = isAuthenticated;
        this.deadline = channel.eventLoop().schedule(() -> hangUp(channel), time.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** Not by way of TLS, which would first wait for the peer to take its goodbye. Any thread may call it. */
    static void hangUp(Channel channel) {
        ChannelHandlerContext first = channel.pipeline().context(StrangerLimits.class);
        if (first != null) {
            first.close();
        }
    }

    /** Netty calls it when the connection closes, too. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        deadline.cancel(false);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        leaveIfAuthenticated(context);
        if (context.isRemoved()) {
            context.fireChannelRead(bytes);
            return;
        }
        received += bytes.readableBytes();
        if (received > MOST_BYTES && !isAuthenticated.test(channel)) {
            bytes.release();
            context.close();
            return;
        }
        held.writeBytes(bytes);
        bytes.release();
        if (!wantsTurn) {
            wantsTurn = true;
            visit.awaitTurn(() -> channel.eventLoop().execute(() -> passOn(context)));
        }
    }

    private void passOn(ChannelHandlerContext context) {
        long began = StrangerGate.cpuNanos();
        try {
            if (channel.isOpen()) {
                // Cassandra takes frames only in buffers of its own allocator.
                context.fireChannelRead(
                        context.alloc().directBuffer(held.readableBytes()).writeBytes(held));
                context.fireChannelReadComplete();
            }
        } finally {
            wantsTurn = false;
            visit.endTurn(began);
        }
        leaveIfAuthenticated(context);
    }

    /** A password is checked on another thread, and its answer is the first sign of that here. */
    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        leaveIfAuthenticated(context);
    }

    private void leaveIfAuthenticated(ChannelHandlerContext context) {
        if (!wantsTurn && !context.isRemoved() && isAuthenticated.test(channel)) {
            visit.authenticated();
            context.pipeline().remove(this);
        }
    }
}
