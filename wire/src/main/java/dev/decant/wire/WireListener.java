package dev.decant.wire;

import static java.util.Objects.requireNonNull;

import dev.decant.store.port.Network;
import dev.decant.store.port.Network.Lane;
import dev.decant.wire.process.AcceptPace;
import dev.decant.wire.process.NettyLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's port for calls. The service hears only from callers that have shown the deployment's credentials. */
public final class WireListener implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger("wire");
    private static final Duration WARN_EVERY = Duration.ofSeconds(10);
    private static final Duration TICK = Duration.ofMillis(500);
    private static final int MOST_STRANGERS = 512;
    private static final int MOST_CONNECTIONS = 16_384;

    private final NettyLoop loop;
    private final Network.Service service;
    private final Optional<SslContext> tls;
    private final List<byte[]> proofs;
    private final Map<Lane, LaneRoom> rooms = new EnumMap<>(Lane.class);
    private final Lobby<ServedSocket> lobby = new Lobby<>(MOST_STRANGERS);
    private final Set<ServedSocket> sockets = new HashSet<>();
    private final Suspects suspects = new Suspects();
    private volatile @Nullable Channel port;
    private volatile @Nullable WireFiles files;
    private long wrongSecrets;
    private long warnedAt;

    /** @throws IllegalArgumentException if the credentials' files cannot be used */
    public WireListener(NettyLoop loop, WireCredentials credentials, Network.Service service) {
        this(
                loop,
                credentials,
                service,
                Math.max(2L * Network.MOST_BYTES, Runtime.getRuntime().maxMemory() / 8));
    }

    WireListener(NettyLoop loop, WireCredentials credentials, Network.Service service, long laneBytes) {
        this.loop = loop;
        this.service = service;
        this.tls = credentials.forListener();
        this.proofs = credentials.proofs();
        for (Lane lane : Lane.values()) {
            rooms.put(lane, new LaneRoom(laneBytes));
        }
    }

    /** From now on it gives them the connections of members that ask for files. */
    public WireListener serving(WireFiles offered) {
        files = offered;
        return this;
    }

    /** Completes with the address that it has bound. Any thread may ask. */
    public CompletableFuture<InetSocketAddress> listen(InetSocketAddress address) {
        CompletableFuture<InetSocketAddress> bound = new CompletableFuture<>();
        ChannelFuture binding = new ServerBootstrap()
                .group(loop.netty())
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .handler(new AcceptPace(loop::nanos, MOST_STRANGERS / 4))
                .childOption(ChannelOption.SO_KEEPALIVE, true)
                .childOption(ChannelOption.WRITE_BUFFER_WATER_MARK, Dialer.SOCKET_BUFFER)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel channel) {
                        accept(channel);
                    }
                })
                .bind(address);
        port = binding.channel();
        binding.addListener(done -> {
            if (done.isSuccess()) {
                tick(binding.channel());
                bound.complete((InetSocketAddress) binding.channel().localAddress());
            } else {
                bound.completeExceptionally(done.cause());
            }
        });
        return bound;
    }

    private void accept(SocketChannel channel) {
        if (sockets.size() >= MOST_CONNECTIONS || channel.remoteAddress() == null) {
            channel.close();
            return;
        }
        ServedSocket socket =
                new ServedSocket(this, service, channel.remoteAddress().getAddress());
        tls.ifPresent(context -> channel.pipeline()
                .addLast(Dialer.patient(
                        context.newHandler(channel.alloc(), suspects.handshakeOf(socket.from(), channel::isOpen)))));
        channel.pipeline().addLast(socket);
        sockets.add(socket);
        lobby.enter(socket.from(), socket).ifPresent(other -> other.end("too many strangers are waiting"));
    }

    /** The room of the caller's lane, if its proof is good. */
    Optional<LaneRoom> welcome(ServedSocket socket, Hello hello) {
        if (proofs.stream().noneMatch(proof -> MessageDigest.isEqual(proof, hello.proof()))) {
            warnOfWrongSecret(socket);
            return Optional.empty();
        }
        suspects.clear(socket.from());
        lobby.leave(socket.from(), socket);
        return Optional.of(requireNonNull(rooms.get(hello.lane())));
    }

    /** Not at once, as the handlers of the connection are still at work on its hello. */
    void handToFiles(ServedSocket socket) {
        sockets.remove(socket);
        loop.execute(() -> {
            WireFiles taker = files;
            if (taker == null || socket.isEnded()) {
                socket.end("it offers no files");
            } else {
                taker.adopt(socket.channel(), socket);
            }
        });
    }

    /** Seldom, or a stranger could fill the log's disk. */
    private void warnOfWrongSecret(ServedSocket socket) {
        if (wrongSecrets++ == 0 || loop.nanos() - warnedAt > WARN_EVERY.toNanos()) {
            warnedAt = loop.nanos();
            LOG.atWarn()
                    .addKeyValue("from", socket.from().getHostAddress())
                    .addKeyValue("times", wrongSecrets)
                    .log("a caller showed a wrong secret");
        }
    }

    void forget(ServedSocket socket, boolean wasStranger) {
        if (wasStranger) {
            suspects.add(socket.from());
        }
        lobby.leave(socket.from(), socket);
        sockets.remove(socket);
    }

    private void tick(Channel listening) {
        if (listening.isOpen()) {
            loop.atNext(TICK, () -> tick(listening));
            List.copyOf(sockets).forEach(ServedSocket::tick);
            rooms.values().forEach(LaneRoom::forgetShortage);
        }
    }

    /** Ends every connection too. Any thread may ask. */
    @Override
    public void close() {
        loop.execute(() -> {
            Optional.ofNullable(port).ifPresent(Channel::close);
            List.copyOf(sockets).forEach(socket -> socket.end("this node is stopping"));
        });
    }
}
