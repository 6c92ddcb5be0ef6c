package dev.decant.wire.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class NettyLoopTest {

    @Test
    void tasksThatWaitForAFreeLoopKeepTheirOrderAndLetSocketsGoFirst() throws IOException {
        List<String> order = new ArrayList<>();
        CompletableFuture<Void> ended = new CompletableFuture<>();
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC());
                DatagramSocket client = new DatagramSocket()) {
            SocketAddress port = new Bootstrap()
                    .group(loop.netty())
                    .channel(NioDatagramChannel.class)
                    .handler(new SimpleChannelInboundHandler<Object>() {
                        @Override
                        protected void channelRead0(ChannelHandlerContext context, Object request) {
                            order.add("client");
                            ended.complete(null);
                        }
                    })
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .syncUninterruptibly()
                    .channel()
                    .localAddress();
            // The queue never runs empty before the client has been served.
            Runnable[] again = new Runnable[1];
            again[0] = () -> {
                if (!ended.isDone()) {
                    loop.whenFree(again[0]);
                }
            };
            CompletableFuture<Void> begun = new CompletableFuture<>();
            loop.execute(() -> {
                List.of("first", "second").forEach(it -> loop.whenFree(() -> order.add(it)));
                loop.whenFree(again[0]);
                loop.whenFree(() -> begun.complete(null));
            });
            begun.join();
            client.send(new DatagramPacket(new byte[1], 1, port));
            ended.orTimeout(1, TimeUnit.MINUTES).join();

            assertThat(order).containsExactly("first", "second", "client");
        }
    }

    @Test
    void whatAnyTaskTimerOrThreadThrowsIsReportedWithItsStack() throws InterruptedException {
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
        Duration soon = Duration.ofMillis(10);
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            loop.reportBugsTo((event, subject, detail) -> heard.add(event + " " + detail));
            for (Executor way : List.<Executor>of(
                    loop,
                    loop::whenFree,
                    task -> loop.after(soon, task),
                    task -> loop.within(soon, task),
                    task -> loop.inStep(soon, task),
                    task -> loop.atNext(soon, task),
                    task -> loop.lookBy(loop.nanos(), task),
                    task -> new Thread(task).start())) {
                way.execute(() -> {
                    throw new IllegalStateException("broken");
                });

                assertThat(heard.poll(1, TimeUnit.MINUTES))
                        .startsWith("INVARIANT_BROKEN java.lang.IllegalStateException: broken")
                        .contains("NettyLoopTest.java");
            }
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }
    }
}
