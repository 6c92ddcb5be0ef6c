package dev.decant.wire;

import dev.decant.protocol.support.Async;
import dev.decant.store.port.Network.Lane;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Opens a caller's sockets. */
final class Dialer {
    static final WriteBufferWaterMark SOCKET_BUFFER = new WriteBufferWaterMark(256 << 10, 512 << 10);

    private static final int CONNECT_MILLIS = 10_000;

    /** @param address {@code host:port} */
    record Target(String address, Lane lane, boolean isCompressed) {}

    private final EventLoop loop;
    private final Optional<SslContext> tls;
    private final byte[] proof;

    Dialer(EventLoop loop, WireCredentials credentials) {
        this.loop = loop;
        this.tls = credentials.forCaller();
        this.proof = credentials.proofs().get(0);
    }

    Hello helloTo(Target target) {
        return new Hello(target.lane(), target.isCompressed(), proof);
    }

    /** A failure ends the socket, and never before this has returned. */
    void dial(Target target, FramedSocket socket) {
        int colon = target.address().lastIndexOf(':');
        String host = target.address().substring(0, Math.max(0, colon));
        boolean isNumeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
        Async.detach(CompletableFuture.completedFuture(target.address().substring(colon + 1))
                .thenApplyAsync(
                        port -> new InetSocketAddress(host, Integer.parseInt(port)),
                        isNumeric ? loop : SideThreads.LOOKUPS)
                .handleAsync(
                        (address, failure) -> {
                            if (failure != null) {
                                socket.end(failure);
                            } else if (address.isUnresolved()) {
                                socket.end("no host is named " + host);
                            } else if (!socket.isEnded()) {
                                connect(host, address, socket);
                            }
                            return null;
                        },
                        loop));
    }

    private void connect(String host, InetSocketAddress address, FramedSocket socket) {
        new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .option(ChannelOption.WRITE_BUFFER_WATER_MARK, SOCKET_BUFFER)
                .handler(new ChannelInitializer<Channel>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tls.ifPresent(context -> channel.pipeline()
                                .addLast(patient(context.newHandler(
                                        channel.alloc(), host, address.getPort(), SideThreads.HANDSHAKES))));
                        channel.pipeline().addLast(socket);
                    }
                })
                .connect(address)
                .addListener(connected -> {
                    if (!connected.isSuccess()) {
                        socket.end(connected.cause());
                    }
                });
    }

    /** A handshake takes a round trip, which a lag can stretch to many minutes. */
    static SslHandler patient(SslHandler handler) {
        handler.setHandshakeTimeoutMillis(0);
        return handler;
    }
}
