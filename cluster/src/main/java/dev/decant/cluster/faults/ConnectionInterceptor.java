package dev.decant.cluster.faults;

import dev.decant.cluster.layout.Ring;
import io.netty.bootstrap.ChannelInitializerExtension;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.net.InetSocketAddress;
import java.net.SocketAddress;

/**
 * Sees every connection that a rigged process opens, through Netty's own extension point, so that neither the node nor
 * the server needs a hook. It acts below TLS, on addresses and bytes alone.
 */
public final class ConnectionInterceptor extends ChannelInitializerExtension {
    private final InetSocketAddress self = FaultHooks.self();
    private final int process = FaultHooks.process();
    private final FaultSwitches switches = FaultHooks.switches();

    @Override
    public void postInitializeClientChannel(Channel channel) {
        channel.pipeline().addFirst(new Router());
    }

    private final class Router extends ChannelOutboundHandlerAdapter {
        @Override
        public void connect(ChannelHandlerContext ctx, SocketAddress to, SocketAddress from, ChannelPromise promise) {
            InetSocketAddress peer = (InetSocketAddress) to;
            if (FaultHooks.allowsIsolation()) {
                ctx.pipeline().addFirst(new IsolationHandler(() -> switches.isIsolated(process)));
            }
            if (peer.getPort() == Ring.INTERNODE_PORT
                    && LoopbackAddresses.site(peer.getAddress()) != LoopbackAddresses.site(self.getAddress())) {
                // The link tells the source site from the address that we bind.
                ctx.connect(new InetSocketAddress(peer.getAddress(), WanProxy.PORT), self, promise);
            } else {
                ctx.connect(peer, from, promise);
            }
            ctx.pipeline().remove(this);
        }
    }
}
