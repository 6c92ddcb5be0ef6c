package dev.decant.node.ports;

import dev.decant.bulk.wire.StrangerGate;
import dev.decant.node.internals.Pipelines;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ServerChannel;
import java.time.Duration;

/** Puts limits on every connection that Cassandra accepts, through Netty's own extension point. */
public final class PortGuard extends ChannelInitializerExtension {
    private static final Duration TO_LOG_IN = Duration.ofSeconds(10);

    /** The node that calls gives up after 30 s, and until then it may only be far away. */
    private static final Duration TO_SHAKE_HANDS = Duration.ofSeconds(35);

    @Override
    public void postInitializeServerListenerChannel(ServerChannel port) {
        // A server under test may have this jar on its class path.
        if (System.getProperty("cassandra.config") != null) {
            port.pipeline().addFirst(new StrangerAdmission());
        }
    }

    /** Added last, so that it runs when Cassandra's handlers are there. */
    @Override
    public void postInitializeServerChildChannel(Channel accepted) {
        StrangerGate.Visit visit = accepted.attr(StrangerAdmission.VISIT).get();
        if (visit == null) {
            return;
        }
        accepted.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                guard(channel, visit);
            }
        });
    }

    private static void guard(Channel channel, StrangerGate.Visit visit) {
        channel.closeFuture().addListener(closed -> visit.leave());
        if (!channel.isOpen()) {
            return;
        }
        if (Pipelines.isCql(channel)) {
            CqlLoginFilter.addTo(channel);
            channel.pipeline().addFirst(new StrangerLimits(channel, visit, TO_LOG_IN, Pipelines::hasLoggedIn));
        } else {
            channel.closeFuture().addListener(closed -> Pipelines.cancelHandshakeTimer(channel));
            channel.pipeline().addFirst(new StrangerLimits(channel, visit, TO_SHAKE_HANDS, Pipelines::isPeerAccepted));
        }
    }
}
