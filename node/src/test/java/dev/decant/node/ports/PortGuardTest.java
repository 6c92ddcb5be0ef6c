package dev.decant.node.ports;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.wire.StrangerGate;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The guard on a real socket, in front of handlers that have Cassandra's names and take as long as a slow handshake. */
@Timeout(120)
class PortGuardTest {
    private static final int STRANGERS = 24;
    private static final Duration HANDSHAKE = Duration.ofMillis(25);
    private static final byte[] OPTIONS = HexFormat.of().parseHex("040000010500000000");

    private final EventLoopGroup loop = new NioEventLoopGroup(1);
    private final CompletableFuture<StrangerGate.Visit> first = new CompletableFuture<>();
    private final CountDownLatch open = new CountDownLatch(STRANGERS + 1);
    private final Semaphore handshakes = new Semaphore(0);
    private final List<Socket> sockets = new ArrayList<>();

    @AfterEach
    void close() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    @Test
    void theCqlPortPassesNothingOnWhileItsBudgetIsSpent() throws Exception {
        assertWaitsForTheBudget(connect(List.of("initialHandler", "envelopeEncoder", "exceptionHandler")));
    }

    @Test
    void norDoesThePortBetweenNodes() throws Exception {
        assertWaitsForTheBudget(connect(List.of()));
    }

    private void assertWaitsForTheBudget(StrangerGate.Visit spender) throws Exception {
        spend(spender, Duration.ofHours(1));
        sockets.get(1).getOutputStream().write(OPTIONS);
        assertThat(handshakes.tryAcquire(500, TimeUnit.MILLISECONDS)).isFalse();

        spender.authenticated();
        handshakes.acquire();
    }

    /** A busy machine only makes it take longer, so there it cannot fail, and may miss a fault. */
    @Test
    void handshakesThatFailGetAQuarterOfACore() throws Exception {
        StrangerGate.Visit spender = connect(List.of());
        long began = System.nanoTime();
        spend(spender, Duration.ofSeconds(2));
        for (Socket stranger : sockets.subList(1, sockets.size())) {
            stranger.getOutputStream().write(OPTIONS);
        }
        handshakes.acquire(STRANGERS);

        // Eight turns may have begun on the last of the budget.
        assertThat(Duration.ofNanos(System.nanoTime() - began).dividedBy(4))
                .isGreaterThan(HANDSHAKE.multipliedBy(STRANGERS - 8));
    }

    private static void spend(StrangerGate.Visit visit, Duration cpu) {
        visit.awaitTurn(() -> {});
        visit.endTurn(StrangerGate.cpuNanos() - cpu.toNanos());
    }

    /** Gives the visit of one more connection, which came first. */
    private StrangerGate.Visit connect(List<String> handlers) throws IOException, InterruptedException {
        InetSocketAddress port = listen(handlers);
        while (sockets.size() <= STRANGERS) {
            sockets.add(new Socket(port.getAddress(), port.getPort()));
        }
        open.await();
        return first.join();
    }

    private InetSocketAddress listen(List<String> handlers) {
        Channel port = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .handler(new StrangerAdmission())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel accepted) {
                        handlers.forEach(name -> accepted.pipeline().addLast(name, new ChannelInboundHandlerAdapter()));
                        accepted.pipeline().addLast(new Handshake());
                        new PortGuard().postInitializeServerChildChannel(accepted);
                        first.complete(accepted.attr(StrangerAdmission.VISIT).get());
                        open.countDown();
                    }
                })
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        return (InetSocketAddress) port.localAddress();
    }

    private final class Handshake extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            ReferenceCountUtil.release(bytes);
            long end = StrangerGate.cpuNanos() + HANDSHAKE.toNanos();
            while (StrangerGate.cpuNanos() < end) {
                Thread.onSpinWait();
            }
            handshakes.release();
        }
    }
}
