package dev.decant.lab.load;

import dev.decant.client.ServerHints;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.AbstractNioChannel;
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
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** One event loop's connections to one server. Only that loop may use it. Netty's own pool passes over closed connections by recursion, and after a burst there are thousands. */
final class ConnectionPool {
    /** Long, so that what a server says on waking from a pause is heard and checked. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    /** Well before a server would close it, which could cross a request on its way. */
    private static final Duration KEPT_IDLE = Duration.ofSeconds(20);

    /** No server closes a connection that it has answered so lately. */
    private static final Duration TRUSTED_IDLE = Duration.ofMillis(500);

    private static final int CONNECT_MILLIS = 2_000;

    private record Exchange(FullHttpRequest request, Consumer<HttpAnswer> answered, Consumer<Throwable> unsent) {}

    /** Reports name a failure by its class. */
    private static final class TooManyWaiting extends Exception {
        private static final long serialVersionUID = 1;

        TooManyWaiting() {
            super("too many requests wait for a connection", null, false, false);
        }
    }

    private final Bootstrap dialer;
    private final int mostConnections;
    private final int mostWaiting;
    private final Set<Connection> open = new HashSet<>();

    /** The last used is used first, so that those of a burst fall idle. */
    private final Deque<Connection> idle = new ArrayDeque<>();

    private final Queue<Exchange> waiting = new ArrayDeque<>();

    ConnectionPool(EventLoop loop, URI url, Optional<SslContext> tls, int mostConnections, int mostWaiting) {
        this.mostConnections = mostConnections;
        this.mostWaiting = mostWaiting;
        int port = url.getPort() >= 0 ? url.getPort() : tls.isPresent() ? 443 : 80;
        dialer = new Bootstrap()
                .group(loop)
                .channel(NioSocketChannel.class)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        tls.ifPresent(it -> channel.pipeline()
                                .addLast(checkingTheName(it.newHandler(channel.alloc(), url.getHost(), port))));
                        channel.pipeline().addLast(new HttpClientCodec(4096, 8192, 1 << 16));
                    }
                })
                .remoteAddress(url.getHost(), port);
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
        if (waiting.size() < mostWaiting) {
            waiting.add(new Exchange(request, answered, unsent));
            serveWaiting();
        } else {
            unsent.accept(new TooManyWaiting());
        }
    }

    /** For a server that is stopping. Releases up to 0.7.0 close them after a quiet second, which could cross a request. */
    void closeIdle() {
        List.copyOf(idle).forEach(connection -> connection.channel.close());
    }

    private void serveWaiting() {
        while (!waiting.isEmpty() && (!idle.isEmpty() || open.size() < mostConnections)) {
            Connection free = idle.pollLast();
            if (free == null) {
                dial(waiting.remove());
            } else if (free.isStillOpen()) {
                free.send(waiting.remove());
            }
        }
    }

    private void dial(Exchange first) {
        ChannelFuture connecting = dialer.connect();
        if (connecting.isDone() && !connecting.isSuccess()) {
            first.unsent.accept(connecting.cause());
            return;
        }
        Channel channel = connecting.channel();
        Connection connection = new Connection(channel);

        SslHandler tls = channel.pipeline().get(SslHandler.class);
        channel.pipeline().addLast(connection);
        open.add(connection);
        channel.closeFuture().addListener(closed -> {
            open.remove(connection);
            idle.remove(connection);
            channel.eventLoop().execute(this::serveWaiting);
        });
        connecting.addListener(connected -> {
            Future<?> ready = tls == null || !connected.isSuccess() ? connected : tls.handshakeFuture();
            ready.addListener(done -> {
                if (ready.isSuccess() && channel.isActive()) {
                    connection.send(first);
                } else {
                    channel.close();
                    first.unsent.accept(ready.isSuccess() ? new ClosedChannelException() : ready.cause());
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

        /** The loop's own knowledge is as old as its last poll, and it may have stood still since. */
        boolean isStillOpen() {
            if (channel.isActive() && System.nanoTime() - since > TRUSTED_IDLE.toNanos()) {
                ((AbstractNioChannel.NioUnsafe) channel.unsafe()).read();
            }
            return channel.isActive();
        }

        void send(Exchange exchange) {
            caller = exchange.answered;
            since = System.nanoTime();
            channel.writeAndFlush(exchange.request, channel.voidPromise());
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
                        new HttpAnswer(
                                head.status().code(),
                                head.headers().get(HttpHeaderNames.ETAG, ""),
                                head.headers().get(ServerHints.HEADER, ""),
                                body),
                        HttpUtil.isKeepAlive(head));
            }
        }

        void look() {
            if (System.nanoTime() - since > (caller == null ? KEPT_IDLE : PATIENCE).toNanos()) {
                fail(new TimeoutException());
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {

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
            Consumer<HttpAnswer> asker = caller;
            caller = null;
            head = null;
            parts.clear();
            if (!staysOpen) {
                channel.close();
            }
            if (asker == null) {
                return;
            }
            if (staysOpen) {
                since = System.nanoTime();
                idle.add(this);
                serveWaiting();
            }
            asker.accept(answer);
        }
    }
}
