package dev.decant.node.ports;

import dev.decant.bulk.wire.Strangers;
import dev.decant.node.internals.Pipelines;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.time.Duration;

/** Puts limits on every connection that Cassandra accepts, through Netty's own extension point. */
public final class PortGuard extends ChannelInitializerExtension {
    private static final Duration TO_LOG_IN = Duration.ofSeconds(10);

    /** The node that calls gives up after 30 s, and until then it may only be far away. */
    private static final Duration TO_SHAKE_HANDS = Duration.ofSeconds(35);

    private final Strangers<StrangerLimits> clients = new Strangers<>();
    private final Strangers<StrangerLimits> nodes = new Strangers<>();

    /** Added last, so that it runs when Cassandra's handlers are there. */
    @Override
    public void postInitializeServerChildChannel(Channel accepted) {
        if (System.getProperty("cassandra.config") == null) {
            // Not a node: a server under test may have this jar on its class path.
            return;
        }
        accepted.pipeline().addLast(new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                guard(channel);
            }
        });
    }

    private void guard(Channel channel) {
        if (!channel.isOpen()) {
            return;
        }
        if (Pipelines.isCql(channel)) {
            CqlLoginFilter.addTo(channel);
            channel.pipeline().addFirst(new StrangerLimits(channel, clients, TO_LOG_IN, Pipelines::hasLoggedIn));
        } else {
            channel.closeFuture().addListener(closed -> Pipelines.cancelHandshakeTimer(channel));
            channel.pipeline().addFirst(new StrangerLimits(channel, nodes, TO_SHAKE_HANDS, Pipelines::isPeerAccepted));
        }
    }
}
