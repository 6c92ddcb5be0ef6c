package dev.decant.cluster.faults;

import dev.decant.cluster.layout.Ring;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SelectStrategy;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.IntSupplier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.spi.SelectorProvider;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * The network between sites, as a process: {@code WanProxy SWITCHES NODE_ADDRESS...}. It listens beside each storage
 * node and relays to it what nodes of other sites send. Traffic inside a site never comes here.
 */
public final class WanProxy implements AutoCloseable {
    public static final int PORT = 7001;

    private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long LOOK_EVERY_MILLIS = 500;

    private final EventLoopGroup loops = new NioEventLoopGroup(
            Runtime.getRuntime().availableProcessors(),
            (Executor) null,
            SelectorProvider.provider(),
            () -> WanProxy::awaitTick);
    private final AtomicLong bytesInFlight = new AtomicLong();
    private final FaultSwitches switches;

    WanProxy(FaultSwitches switches) {
        this.switches = switches;
    }

    public static void main(String[] args) throws InterruptedException {
        Path file = Path.of(args[0]);
        try (WanProxy link = new WanProxy(new FaultSwitches(file))) {
            List.of(args).subList(1, args.length).forEach(link::listenBeside);
            // Whoever ends the listed processes and deletes the cluster's folder need not know of this one.
            Set<String> added = new HashSet<>(List.of(args));
            while (Files.exists(file)) {
                Stream.ofNullable(addedBeside(file).toFile().list())
                        .flatMap(Stream::of)
                        .filter(added::add)
                        .forEach(link::listenBeside);
                Thread.sleep(LOOK_EVERY_MILLIS);
            }
        }
    }

    /** Has the link of that switchboard relay for one more node, within a moment and after any restart. */
    public static void add(Path switches, String nodeAddress) throws IOException {
        Files.write(Files.createDirectories(addedBeside(switches)).resolve(nodeAddress), new byte[0]);
    }

    private static Path addedBeside(Path switches) {
        return switches.resolveSibling("run").resolve("added");
    }

    /** Being woken costs more than relaying a message, so a busy loop looks at its sockets only once a tick. */
    private static int awaitTick(IntSupplier readySockets, boolean hasTasks) throws Exception {
        if (!hasTasks) {
            LockSupport.parkNanos(TICK_NANOS - Math.floorMod(System.nanoTime(), TICK_NANOS));
        }
        int ready = readySockets.get();
        return ready > 0 || hasTasks ? ready : SelectStrategy.SELECT;
    }

    void listenBeside(String node) {
        new ServerBootstrap()
                .group(loops)
                .channel(NioServerSocketChannel.class)
                .childOption(ChannelOption.AUTO_READ, false)
                .childHandler(new ChannelInitializer<SocketChannel>() {
                    @Override
                    protected void initChannel(SocketChannel caller) {
                        relay(caller);
                    }
                })
                .bind(node, PORT)
                .syncUninterruptibly();
    }

    /** Both sockets share one event loop, so their two lanes need no locks. */
    private void relay(SocketChannel caller) {
        InetAddress from = caller.remoteAddress().getAddress();
        InetAddress to = caller.localAddress().getAddress();
        int node = LoopbackAddresses.process(to.getHostAddress());
        DelayedStream there = new DelayedStream(
                switches, bytesInFlight, LoopbackAddresses.site(from), LoopbackAddresses.site(to), node);
        DelayedStream back = new DelayedStream(
                switches, bytesInFlight, LoopbackAddresses.site(to), LoopbackAddresses.site(from), node);
        var connecting = new Bootstrap()
                .group(caller.eventLoop())
                .channel(NioSocketChannel.class)
                .option(ChannelOption.AUTO_READ, false)
                .handler(back)
                .connect(new InetSocketAddress(to, Ring.INTERNODE_PORT), new InetSocketAddress(from, 0));
        caller.pipeline().addLast(there);
        connecting.addListener(connected -> {
            Channel callee = connecting.channel();
            there.open(caller, callee);
            back.open(callee, caller);
        });
    }

    @Override
    public void close() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
    }
}
