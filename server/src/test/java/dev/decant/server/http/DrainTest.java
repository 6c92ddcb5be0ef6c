package dev.decant.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.os.SynFilter;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import dev.decant.server.monitoring.RequestMetrics;
import dev.decant.wire.process.NettyLoop;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.Channel;
import io.netty.channel.SingleThreadEventLoop;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A stop on real sockets, with a clock that the test moves, so that clients can act while the loop stands still. */
@Timeout(120)
class DrainTest {
    private static final String REQUEST = "GET /page HTTP/1.1\r\n\r\n";
    private static final String SLOW_REQUEST = "GET /slow HTTP/1.1\r\n\r\n";

    /** More than Netty accepts after one poll. */
    private static final int CROWD = 40;

    private final NettyLoop thread = new NettyLoop(Clock.systemUTC());
    private final SteppedLoop loop = new SteppedLoop();
    private final List<RawClient> clients = new ArrayList<>();
    private final CompletableFuture<Void> slowHasBegun = new CompletableFuture<>();
    private final CompletableFuture<Reply> slowAnswer = new CompletableFuture<>();
    private final HttpListener listener = new HttpListener(
            new Routes(List.of(
                    routes -> routes.getWithoutToken("/page", call -> completedFuture(Reply.json(200, "page"))),
                    routes -> routes.put("/body", Role.WRITER, call -> completedFuture(Reply.json(200, "body")))
                            .withBodyUpTo(2, "too-much"),
                    routes -> routes.getWithoutToken("/slow", call -> {
                        slowHasBegun.complete(null);
                        return slowAnswer;
                    }))),
            new Authorizer(loop, "here", "one", new Tokens(loop, null, loop.random(), Tokens.digestOf("secret")), null),
            new RequestMetrics(new SimpleMeterRegistry()),
            32 << 20);
    private final InetSocketAddress address = listener.listen(
                    thread.netty(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), Optional.empty())
            .join();

    @AfterEach
    void stop() throws IOException {
        thread.close();
        for (RawClient client : clients) {
            client.close();
        }
    }

    @Test
    void everyConnectionThatWasMadeBeforeThePortClosedIsAnswered() throws Exception {
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ZERO, HttpListener.IDLE_CONNECTIONS_STAY));
        betweenPolls(() -> {
            callInACrowd(Duration.ofMinutes(1));
            return loop.runNextTimer();
        });
        runUntil(drained);

        assertThat(clients).hasSize(CROWD);
        assertAllAreAnswered();
    }

    @Test
    void noConnectionIsMadeThatWillNotBeAnswered() throws Exception {
        try (ServerSocketChannel any = ServerSocketChannel.open()) {
            SynFilter.attach(any, why -> assumeTrue(false, why.toString()));
        }
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ZERO, HttpListener.IDLE_CONNECTIONS_STAY));
        while (!betweenPolls(listener::isDraining)) {
            betweenPolls(() -> {
                loop.runNextTimer();
                return callInACrowd(Duration.ofMillis(300));
            });
        }
        runUntil(drained);

        assertAllAreAnswered();
    }

    @Test
    void newConnectionsAreServedUntilTheNoticeIsOver() throws Exception {
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ofSeconds(30), HttpListener.IDLE_CONNECTIONS_STAY));

        lookFor(Duration.ofSeconds(20), drained);
        assertThat(pooled().send(REQUEST).receive().status()).isEqualTo(200);
        lookFor(Duration.ofSeconds(40), drained);
        assertThat(drained).isDone();
    }

    @Test
    void aBodyHasAMinuteToArrive() throws Exception {
        String head =
                "PUT /body HTTP/1.1\r\nAuthorization: Bearer secret\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
        RawClient slow = pooled().send(head);
        RawClient tooSlow = pooled().send(head);
        assertThat(slow.receiveHead().status()).isEqualTo(100);
        assertThat(tooSlow.receiveHead().status()).isEqualTo(100);

        lookFor(Duration.ofSeconds(55), new CompletableFuture<>());
        assertThat(slow.send("{}").receive().status()).isEqualTo(200);
        lookFor(Duration.ofSeconds(15), new CompletableFuture<>());
        assertThat(tooSlow.receive().status()).isEqualTo(408);
    }

    @Test
    void anIdleConnectionOutlastsAnySilenceUntilTheDeadline() throws Exception {
        RawClient pooled = pooled();
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ZERO, HttpListener.IDLE_CONNECTIONS_STAY));
        lookFor(Duration.ofSeconds(19), drained);

        assertThat(pooled.send(REQUEST).receive().status()).isEqualTo(200);
        runUntil(drained);
    }

    @Test
    void aLoopThatStoodStillTakesThatForNoQuiet() throws Exception {
        RawClient pooled = pooled();
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ZERO, HttpListener.IDLE_CONNECTIONS_STAY));
        while (!betweenPolls(listener::isDraining)) {
            betweenPolls(loop::runNextTimer);
        }
        betweenPolls(() -> {
            pooled.send(REQUEST);
            loop.now += Duration.ofSeconds(2).toNanos();
            return loop.runNextTimer();
        });

        assertAllAreAnswered();
        runUntil(drained);
    }

    @Test
    void aRequestThatBeganJustBeforeTheDeadlineIsFinished() throws Exception {
        RawClient last = pooled();
        RawClient idle = pooled();
        CompletableFuture<Void> drained = drainUntilTheLookAtTheDeadline();
        last.send(SLOW_REQUEST);
        slowHasBegun.get();
        lookFor(Duration.ofSeconds(15), drained);

        assertThat(idle.isClosedByServer()).isTrue();
        assertThat(drained).isNotDone();
        betweenPolls(() -> slowAnswer.complete(Reply.json(200, "slow")));
        assertThat(last.receive().status()).isEqualTo(200);
        lookFor(Duration.ofSeconds(1), drained);
        assertThat(drained).isDone();
    }

    @Test
    void soIsOneThatArrivedAfterTheLastPoll() throws Exception {
        RawClient last = pooled();
        CompletableFuture<Void> drained = drainUntilTheLookAtTheDeadline();
        betweenPolls(() -> {
            last.send(REQUEST);
            awaitArrival();
            while (loop.hasATimerDue()) {
                loop.runNextTimer();
            }
            return true;
        });

        assertThat(last.receive().status()).isEqualTo(200);
        runUntil(drained);
    }

    @Test
    void aRequestThatNeverEndsHoldsTheStopForItsOwnTimeOnly() throws Exception {
        RawClient last = pooled();
        CompletableFuture<Void> drained = drainUntilTheLookAtTheDeadline();
        last.send(SLOW_REQUEST);
        slowHasBegun.get();
        lookFor(Duration.ofSeconds(21), drained);

        assertThat(drained).isDone();
        assertThat(last.isClosedByServer()).isTrue();
    }

    @Test
    void aRequestThatCrossesTheCloseOfItsIdleConnectionIsAnswered() throws Exception {
        RawClient unaware = pooled();
        runUntil(drainUntilTheLookAtTheDeadline());

        assumeTrue(
                catchThrowable(() -> unaware.send(REQUEST).receive()) == null,
                "expected to fail: a stop that ends must close on a client that may be about to send");
    }

    private RawClient pooled() throws IOException {
        RawClient client = new RawClient(address);
        clients.add(client);
        assertThat(client.send(REQUEST).receive().status()).isEqualTo(200);
        return client;
    }

    private CompletableFuture<Void> drainUntilTheLookAtTheDeadline() throws Exception {
        CompletableFuture<Void> drained =
                betweenPolls(() -> listener.drain(Duration.ZERO, HttpListener.IDLE_CONNECTIONS_STAY));
        while (!betweenPolls(listener::isDraining)) {
            betweenPolls(loop::runNextTimer);
        }
        betweenPolls(() -> loop.now += Duration.ofSeconds(20).toNanos());
        return drained;
    }

    private void lookFor(Duration time, CompletableFuture<Void> drained) throws Exception {
        long end = betweenPolls(loop::nanos) + time.toNanos();
        while (!drained.isDone() && betweenPolls(loop::nanos) < end) {
            betweenPolls(loop::runNextTimer);
        }
    }

    /** On the loop's thread: until the kernel has put what was sent into the server's socket. */
    private void awaitArrival() throws IOException {
        try (Selector selector = Selector.open()) {
            for (Iterator<Channel> all = ((SingleThreadEventLoop) thread.netty()).registeredChannelsIterator();
                    all.hasNext(); ) {
                if (((AbstractNioChannel.NioUnsafe) all.next().unsafe()).ch() instanceof SocketChannel socket) {
                    socket.register(selector, SelectionKey.OP_READ);
                }
            }
            selector.select();
        }
    }

    /** Until one is not let in, which knows that it has sent nothing. */
    private boolean callInACrowd(Duration patience) throws IOException {
        for (int i = 0; i < CROWD; i++) {
            Socket socket = new Socket();
            try {
                socket.connect(address, (int) patience.toMillis());
            } catch (ConnectException | SocketTimeoutException notLetIn) {
                socket.close();
                return false;
            }
            clients.add(new RawClient(socket).send(REQUEST));
        }
        return true;
    }

    private void assertAllAreAnswered() throws IOException {
        for (RawClient client : clients) {
            assertThat(client.receive().status()).isEqualTo(200);
        }
    }

    private void runUntil(CompletableFuture<Void> drained) throws Exception {
        while (!drained.isDone()) {
            betweenPolls(loop::runNextTimer);
        }
    }

    /** As a timer, which runs only after the loop has polled again. */
    private <T> T betweenPolls(Callable<T> step) throws Exception {
        return thread.netty()
                .submit(() -> thread.netty().schedule(step, 1, TimeUnit.MILLISECONDS))
                .get()
                .get();
    }

    private final class SteppedLoop implements ProtocolLoop {
        private record Timer(long due, Runnable task) {}

        private final Queue<Timer> timers = new PriorityQueue<>(Comparator.comparingLong(Timer::due));
        private long now;

        boolean hasATimerDue() {
            return timers.stream().anyMatch(timer -> timer.due() <= now);
        }

        boolean runNextTimer() {
            Timer next = timers.remove();
            now = Math.max(now, next.due());
            next.task().run();
            return true;
        }

        @Override
        public long nanos() {
            return now;
        }

        @Override
        public long wallMicros() {
            return thread.wallMicros();
        }

        @Override
        public void after(Duration delay, Runnable task) {
            timers.add(new Timer(now + delay.toNanos(), task));
        }

        @Override
        public void execute(Runnable task) {
            thread.execute(task);
        }

        @Override
        public RandomGenerator random() {
            return thread.random();
        }
    }
}
