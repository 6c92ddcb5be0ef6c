package dev.decant.wire.process;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import java.util.function.LongSupplier;

/**
 * Lets a port accept as many connections a second on a busy loop as on an idle one. Netty takes 16 in each turn of the loop,
 * and a saturated loop may turn only twice a second.
 */
public final class AcceptPace extends ChannelInboundHandlerAdapter {
    private static final long NANOS_A_CONNECTION = 250_000;
    private static final int FEWEST_A_TURN = 16;

    private final LongSupplier nanos;
    private final int mostATurn;
    private int allowed = FEWEST_A_TURN;
    private int accepted;
    private boolean leftSomeWaiting;
    private long turnBeganAt;
    private long turnEndedAt;

    /** @param mostATurn well under the port's room for strangers, as none of one turn's has been read when the last comes in */
    public AcceptPace(LongSupplier nanos, int mostATurn) {
        this.nanos = nanos;
        this.mostATurn = mostATurn;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object connection) {
        if (accepted++ == 0) {
            turnBeganAt = nanos.getAsLong();
        }
        context.fireChannelRead(connection);
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        boolean hadWaited = leftSomeWaiting;
        leftSomeWaiting = accepted >= allowed;
        if (hadWaited) {
            allowed = (int)
                    Math.max(FEWEST_A_TURN, Math.min(mostATurn, (turnBeganAt - turnEndedAt) / NANOS_A_CONNECTION));
            context.channel()
                    .config()
                    .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
                    .maxMessagesPerRead(allowed);
        }
        accepted = 0;
        turnEndedAt = nanos.getAsLong();
        context.fireChannelReadComplete();
    }
}
