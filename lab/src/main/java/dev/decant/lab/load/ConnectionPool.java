package dev.decant.lab.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.net.URI;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** One event loop's connections to one server. Only that loop may use it. */
final class ConnectionPool {
    /** Long, so that what a server says on waking from a pause is heard and checked. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** Well before a server would close it, which could cross a request on its way. */
    private static final Duration KEPT_IDLE = Duration.ofSeconds(20);

    private static final int CONNECT_MILLIS = 2_000;

    private final FixedChannelPool pool;
    private final Set<Connection> open = new HashSet<>();

    ConnectionPool(EventLoop loop, URI url, Optional<SslContext> tls, int connections, int waiting) {
        int port = url.getPort() >= 0 ? url.getPort() : tls.isPresent() ? 443 : 80;
        Bootstrap dialer = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .remoteAddress(url.getHost(), port);
        AbstractChannelPoolHandler setUp = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                tls.ifPresent(it -> channel.pipeline()
                        .addLast(checkingTheName(it.newHandler(channel.alloc(), url.getHost(), port))));
                channel.pipeline().addLast(new HttpClientCodec(4096, 8192, 1 << 16), new Connection(channel));
            }
        };
        pool = new FixedChannelPool(dialer, setUp, connections, waiting);
        loop.scheduleWithFixedDelay(() -> List.copyOf(open).forEach(Connection::look), 1, 1, TimeUnit.SECONDS);
    }

    private static SslHandler checkingTheName(SslHandler handler) {
        SSLParameters parameters = handler.engine().getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        handler.engine().setSSLParameters(parameters);
        return handler;
    }

    /** Exactly one of the two is told. {@code unsent} is told only if no byte of the request has left. */
    void send(FullHttpRequest request, Consumer<HttpAnswer> answered, Consumer<Throwable> unsent) {
        Future<Channel> acquired = pool.acquire();
        acquired.addListener(done -> {
            if (!acquired.isSuccess()) {
                unsent.accept(acquired.cause());
                return;
            }
            Channel channel = acquired.getNow();
            SslHandler tls = channel.pipeline().get(SslHandler.class);
            Future<?> ready = tls == null ? channel.newSucceededFuture() : tls.handshakeFuture();
            ready.addListener(shaken -> {
                if (ready.isSuccess()
                        && channel.isActive()
                        && channel.pipeline().last() instanceof Connection it) {
                    it.send(request, answered);
                } else {
                    channel.close().addListener(closed -> pool.release(channel));
                    unsent.accept(ready.isSuccess() ? new ClosedChannelException() : ready.cause());
                }
            });
        });
    }

    private final class Connection extends SimpleChannelInboundHandler<HttpObject> {
        private final Channel channel;
        private final List<byte[]> parts = new ArrayList<>(1);
        private @Nullable Consumer<HttpAnswer> caller;
        private @Nullable HttpResponse head;
        private long since = System.nanoTime();

        Connection(Channel channel) {
            this.channel = channel;
        }

        void send(FullHttpRequest request, Consumer<HttpAnswer> answered) {
            caller = answered;
            since = System.nanoTime();
            channel.writeAndFlush(request, channel.voidPromise());
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject piece) {
            if (piece.decoderResult().isFailure()) {
                fail(piece.decoderResult().cause());
                return;
            }
            if (piece instanceof HttpResponse first) {
                head = first;
                since = System.nanoTime();
            }
            if (piece instanceof HttpContent part) {
                parts.add(ByteBufUtil.getBytes(part.content()));
            }
            if (piece instanceof LastHttpContent && head != null) {
                byte[] body = parts.size() == 1
                        ? parts.get(0)
                        : ByteBufUtil.getBytes(Unpooled.wrappedBuffer(parts.toArray(byte[][]::new)));
                end(
                        new HttpAnswer(head.status().code(), head.headers().get(HttpHeaderNames.ETAG, ""), body),
                        HttpUtil.isKeepAlive(head));
            }
        }

        void look() {
            if (System.nanoTime() - since > (caller == null ? KEPT_IDLE : PATIENCE).toNanos()) {
                fail(new TimeoutException());
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            open.add(this);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            open.remove(this);
            fail(new ClosedChannelException());
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            fail(cause);
        }

        private void fail(Throwable cause) {
            end(HttpAnswer.none(cause), false);
        }

        private void end(HttpAnswer answer, boolean staysOpen) {
            Consumer<HttpAnswer> waiting = caller;
            caller = null;
            head = null;
            parts.clear();
            if (!staysOpen) {
                channel.close();
            }
            if (waiting == null) {
                return;
            }
            since = System.nanoTime();
            (staysOpen ? channel.newSucceededFuture() : channel.closeFuture())
                    .addListener(free -> pool.release(channel));
            waiting.accept(answer);
        }
    }
}
