package dev.decant.cluster.faults;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * One direction of one connection between sites. Bytes, and the end of the stream, arrive in order after the delay.
 * While the direction is cut nothing arrives, not even a reset.
 */
final class DelayedStream extends ChannelInboundHandlerAdapter {
    /** Like TCP's window: at 80 ms it allows one connection 400 MB/s. */
    static final long WINDOW_BYTES = 16 << 20;

    private static final long ALL_LANES_BYTES = 256 << 20;
    /** A real sender that hears nothing gives up in the end, and the bytes are lost. This one does so early. */
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** How soon a lane that is waiting notices a heal or a shorter delay. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** Bytes due within one step share a wake-up and a system call. Selectors time no finer than this anyway. */
    private static final long STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** No bytes stand for the end of the stream. */
    private record DelayedBytes(long sentAt, long losses, ByteBuf bytes) {}

    private final FaultSwitches switches;
    private final AtomicLong allLanes;
    private final int fromSite;
    private final int toSite;
    private final int node;
    private final Queue<DelayedBytes> parcels = new ArrayDeque<>();
    private Channel source;
    private Channel sink;
    private long held;
    private long lastOpenAt;
    private boolean waking;
    private boolean wasHeld;
    private boolean hasDelivered;

    @SuppressWarnings("NullAway.Init") // its two ends are given to it before any byte
    DelayedStream(FaultSwitches switches, AtomicLong allLanes, int fromSite, int toSite, int node) {
        this.switches = switches;
        this.allLanes = allLanes;
        this.fromSite = fromSite;
        this.toSite = toSite;
        this.node = node;
    }

    /** A source that never connected is closed already, so its refusal travels like any other end. */
    void open(Channel source, Channel sink) {
        this.source = source;
        this.sink = sink;
        source.closeFuture().addListener(closed -> send(Unpooled.EMPTY_BUFFER));
        source.config().setAutoRead(true);
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        // A read buffer can be far larger than what it holds, and would be kept for the whole delay.
        send(bytes.capacity(bytes.writerIndex()));
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext ctx, Throwable reset) {
        if (!hasDelivered && !parcels.isEmpty()) {
            // On a real network the other end would not even know of this connection yet.
            giveUp();
        }
        ctx.close();
    }

    private void send(ByteBuf bytes) {
        long now = System.nanoTime();
        if (parcels.isEmpty()) {
            lastOpenAt = now;
        }
        parcels.add(new DelayedBytes(now, switches.losses(), bytes));
        hold(bytes.readableBytes());
        if (!waking) {
            advance();
        }
    }

    private void advance() {
        waking = true;
        long now = System.nanoTime();
        long wait = LOOK_NANOS;
        boolean isCut = switches.isCut(fromSite, toSite);
        if (!parcels.isEmpty()
                && parcels.peek().losses() != switches.losses()
                && (wasHeld || isCut || switches.lags(node))) {
            switches.countLost(
                    parcels.stream().mapToLong(it -> it.bytes().readableBytes()).sum());
            giveUp();
        } else if (!isCut) {
            lastOpenAt = now;
            wait = Math.min(wait, deliverSentBefore(now - switches.oneWayNanos(node)));
        } else if (now - lastOpenAt > GIVE_UP_NANOS) {
            giveUp();
        }
        wasHeld = isCut || switches.lags(node);
        waking = !parcels.isEmpty();
        if (waking) {
            source.eventLoop().schedule(this::advance, Math.max(wait, STEP_NANOS), TimeUnit.NANOSECONDS);
        }
    }

    /** Returns how long it is until the next bytes are due. */
    private long deliverSentBefore(long limit) {
        while (!parcels.isEmpty() && parcels.peek().sentAt() - limit <= 0) {
            ByteBuf bytes = parcels.remove().bytes();
            int size = bytes.readableBytes();
            hasDelivered = true;
            switches.count(fromSite, toSite, size);
            sink.write(bytes).addListener(size == 0 ? ChannelFutureListener.CLOSE : written -> hold(-size));
        }
        sink.flush();
        return parcels.isEmpty() ? 0 : parcels.peek().sentAt() - limit;
    }

    private void giveUp() {
        source.close();
        sink.close();
        while (!parcels.isEmpty()) {
            ByteBuf bytes = parcels.remove().bytes();
            hold(-bytes.readableBytes());
            bytes.release();
        }
    }

    /** An empty lane always reads, so that full ones cannot starve it, and so that something is sure to wake it. */
    private void hold(long bytes) {
        held += bytes;
        long all = allLanes.addAndGet(bytes);
        source.config().setAutoRead(held == 0 || (held < WINDOW_BYTES && all < ALL_LANES_BYTES));
    }
}
