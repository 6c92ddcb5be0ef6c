package dev.decant.node.ports;

import dev.decant.bulk.wire.StrangerGate;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;

/** Lies on a listening socket, and keeps each connection that it has accepted from Cassandra until it is admitted. */
final class StrangerAdmission extends ChannelInboundHandlerAdapter {
    static final AttributeKey<StrangerGate.Visit> VISIT = AttributeKey.valueOf(StrangerAdmission.class, "visit");

    private static final int MOST_STRANGERS = 1024;

    private final StrangerGate gate = new StrangerGate(MOST_STRANGERS);

    @Override
    public void channelRead(ChannelHandlerContext port, Object message) {
        Channel accepted = (Channel) message;
        if (!(accepted.remoteAddress() instanceof InetSocketAddress from)) {
            accepted.unsafe().closeForcibly();
            return;
        }
        Newcomer newcomer = new Newcomer(port, accepted);
        StrangerGate.Visit visit =
                gate.visit(from.getAddress(), () -> port.executor().execute(newcomer::hangUp));
        accepted.attr(VISIT).set(visit);
        visit.awaitAdmission(() -> port.executor().execute(newcomer::admit));
    }

    /** Only on the listening socket's thread. Until it is admitted, the connection has no thread of its own. */
    private static final class Newcomer {
        private final ChannelHandlerContext port;
        private final Channel accepted;
        private boolean isAdmitted;

        Newcomer(ChannelHandlerContext port, Channel accepted) {
            this.port = port;
            this.accepted = accepted;
        }

        void admit() {
            if (accepted.isOpen() && port.channel().isOpen()) {
                isAdmitted = true;
                port.fireChannelRead(accepted);
            } else {
                hangUp();
            }
        }

        void hangUp() {
            if (isAdmitted) {
                // Behind the task that gives it its handlers.
                accepted.eventLoop().execute(() -> StrangerLimits.hangUp(accepted));
            } else {
                accepted.unsafe().closeForcibly();
            }
        }
    }
}
