package dev.decant.node.ports;

import dev.decant.bulk.wire.Strangers;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.concurrent.Future;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Gives a connection a few bytes and seconds, and a place among a fixed number, until it has authenticated. It lies
 * below TLS, whose own messages count too, and leaves the pipeline once the peer is known.
 */
final class StrangerLimits extends ChannelDuplexHandler {
    static final int MOST_STRANGERS = 1024;

    /** A handshake with a chain of certificates takes a quarter of this. */
    static final int MOST_BYTES = 16 << 10;

    private final Channel channel;
    private final InetAddress from;
    private final Strangers<StrangerLimits> strangers;
    private final Predicate<Channel> isAuthenticated;
    private final Future<?> deadline;
    private long received;

    StrangerLimits(
            Channel channel, Strangers<StrangerLimits> strangers, Duration time, Predicate<Channel> isAuthenticated) {
        this.channel = channel;
        this.from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        this.strangers = strangers;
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

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        strangers.add(from, this);
        strangers.takeBeyond(MOST_STRANGERS).ifPresent(oldest -> hangUp(oldest.channel));
    }

    /** Netty calls it when the connection closes, too. */
    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        strangers.remove(from, this);
        deadline.cancel(false);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        received += bytes.readableBytes();
        if (received > MOST_BYTES && !isAuthenticated.test(channel)) {
            bytes.release();
            context.close();
            return;
        }
        context.fireChannelRead(bytes);
        leaveIfAuthenticated(context);
    }

    /** A password is checked on another thread, and its answer is the first sign of that here. */
    @Override
    public void flush(ChannelHandlerContext context) {
        context.flush();
        leaveIfAuthenticated(context);
    }

    private void leaveIfAuthenticated(ChannelHandlerContext context) {
        if (!context.isRemoved() && isAuthenticated.test(channel)) {
            context.pipeline().remove(this);
        }
    }
}
