package dev.decant.cluster.faults;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Silences one connection to storage, both ways, while its process is isolated. As with TCP, what was sent meanwhile
 * arrives late if the connection outlives the silence. What is held is bounded by the requests a client has in flight.
 */
final class IsolationHandler extends ChannelDuplexHandler {
    private static final long POLL_MILLIS = 10;

    private final BooleanSupplier isolated;
    private final Queue<Object> unheard = new ArrayDeque<>();
    private boolean holding;

    IsolationHandler(BooleanSupplier isolated) {
        this.isolated = isolated;
    }

    /** Writes wait in the channel's own buffer, which fails them if it closes, until a flush gets through. */
    @Override
    public void flush(ChannelHandlerContext ctx) {
        if (!holds(ctx)) {
            ctx.flush();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext ctx, Object bytes) {
        if (holds(ctx)) {
            unheard.add(bytes);
        } else {
            ctx.fireChannelRead(bytes);
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext ctx) {
        unheard.forEach(ReferenceCountUtil::release);
        unheard.clear();
    }

    private boolean holds(ChannelHandlerContext ctx) {
        if (!holding && isolated.getAsBoolean()) {
            holding = true;
            lookLater(ctx);
        }
        return holding;
    }

    private void lookLater(ChannelHandlerContext ctx) {
        ctx.executor().schedule(() -> releaseIfHealed(ctx), POLL_MILLIS, TimeUnit.MILLISECONDS);
    }

    private void releaseIfHealed(ChannelHandlerContext ctx) {
        if (!ctx.channel().isOpen()) {
            return;
        }
        if (isolated.getAsBoolean()) {
            lookLater(ctx);
            return;
        }
        while (!unheard.isEmpty()) {
            ctx.fireChannelRead(unheard.remove());
        }
        holding = false;
        ctx.fireChannelReadComplete().flush();
    }
}
