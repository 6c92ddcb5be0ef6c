package dev.decant.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.server.http.Authorizer;
import dev.decant.server.json.Json;
import dev.decant.wire.process.NettyLoop;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import java.net.InetSocketAddress;
import java.time.Clock;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A node's {@code /healthz}, {@code /readyz} and {@code /metrics}. Anybody may ask, so it has a thread of its own, few
 * connections, and one answer for each. Only the node's own machine may do without TLS, if that is on, and read
 * the metrics without a token.
 */
final class StatusPort implements AutoCloseable {
    private static final int MOST_CONNECTIONS = 128;
    private static final long LOOP_ANSWERS_WITHIN_SECONDS = 5;
    private static final String PROMETHEUS_TEXT = "text/plain; version=0.0.4; charset=utf-8";

    private final NettyLoop thread = new NettyLoop(Clock.systemUTC());
    private final Supplier<CompletableFuture<String>> waitingFor;
    private final Supplier<String> metrics;
    private final MetricsGate gate;
    private final Semaphore checks = new Semaphore(MOST_CONNECTIONS);
    private final Optional<SslContext> tls;
    private final Predicate<Channel> isLocal;
    private final Set<Channel> oldestFirst = new LinkedHashSet<>();
    private CompletableFuture<String> asked = CompletableFuture.completedFuture("");

    /** @param waitingFor says why the node is not ready, or gives the empty text */
    StatusPort(
            Supplier<CompletableFuture<String>> waitingFor,
            Supplier<String> metrics,
            MetricsGate gate,
            Optional<SslContext> tls,
            Predicate<Channel> isLocal) {
        this.waitingFor = waitingFor;
        this.metrics = metrics;
        this.gate = gate;
        this.tls = tls;
        this.isLocal = isLocal;
    }

    static boolean isLocal(Channel channel) {
        var from = ((InetSocketAddress) channel.remoteAddress()).getAddress();
        return from.isLoopbackAddress() || from.equals(((InetSocketAddress) channel.localAddress()).getAddress());
    }

    /** Completes with the address that it has bound. */
    CompletableFuture<InetSocketAddress> listen(InetSocketAddress address) {
        ChannelFuture binding = new ServerBootstrap()
                .group(thread.netty())
                .channel(NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        accept(channel);
                    }
                })
                .bind(address)
                .awaitUninterruptibly();
        return binding.isSuccess()
                ? CompletableFuture.completedFuture(
                        (InetSocketAddress) binding.channel().localAddress())
                : CompletableFuture.failedFuture(binding.cause());
    }

    private void accept(Channel channel) {
        if (oldestFirst.size() >= MOST_CONNECTIONS) {
            oldestFirst.iterator().next().close();
        }
        oldestFirst.add(channel);
        channel.closeFuture().addListener(closed -> oldestFirst.remove(channel));
        channel.pipeline().addLast(new ReadLimit());
        tls.ifPresent(it -> channel.pipeline()
                .addLast(isLocal.test(channel) ? new OptionalSslHandler(it) : it.newHandler(channel.alloc())));
        channel.pipeline().addLast(new HttpServerCodec(), new OneAnswer());
    }

    /** Lies below TLS, which would answer key updates without end, for a peer that never reads. */
    private static final class ReadLimit extends ChannelInboundHandlerAdapter {
        private long bytesLeft = 256 << 10;

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            ByteBuf bytes = (ByteBuf) message;
            bytesLeft -= bytes.readableBytes();
            if (bytesLeft >= 0) {
                context.fireChannelRead(bytes);
            } else {
                bytes.release();
                context.close();
            }
        }
    }

    private CompletableFuture<FullHttpResponse> answer(HttpRequest request, boolean isLocal) {
        if (request.decoderResult().isFailure()) {
            return CompletableFuture.completedFuture(problem(400, "bad-request", "this is not HTTP"));
        }
        if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
            return CompletableFuture.completedFuture(problem(405, "method-not-allowed", "use GET"));
        }
        return switch (new QueryStringDecoder(request.uri()).rawPath()) {
            case "/healthz" -> askLoop().thenApply(why -> json(200, Map.of("status", "alive")));
            case "/readyz" -> askLoop().thenApply(why -> readiness(why, isLocal));
            case "/metrics" -> isLocal ? CompletableFuture.completedFuture(scrape()) : scrapeForToken(request);
            default ->
                CompletableFuture.completedFuture(
                        problem(404, "not-found", "a storage node has /healthz, /readyz and /metrics"));
        };
    }

    /** Checks run on the node's loop and outlast their connections, so they have a bound of their own. */
    private CompletableFuture<FullHttpResponse> scrapeForToken(HttpRequest request) {
        Optional<String> secret = Authorizer.secretIn(request);
        if (secret.isEmpty()) {
            return CompletableFuture.completedFuture(noToken());
        }
        if (!checks.tryAcquire()) {
            return CompletableFuture.completedFuture(problem(429, "overloaded", "too many tokens are being checked"));
        }
        return gate.admits(secret.get())
                .handleAsync(
                        (isAdmitted, failure) -> {
                            checks.release();
                            if (failure != null) {
                                Bugs.reportIfBug(failure);
                                return problem(503, "unavailable", "the catalog cannot check the token");
                            }
                            return isAdmitted ? scrape() : noToken();
                        },
                        thread);
    }

    private FullHttpResponse scrape() {
        return reply(200, PROMETHEUS_TEXT, metrics.get().getBytes(UTF_8));
    }

    private static FullHttpResponse noToken() {
        FullHttpResponse refusal =
                problem(401, "unauthorized", "send Authorization: Bearer TOKEN, of one without a prefix");
        refusal.headers().set(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
        return refusal;
    }

    /** Those who ask at once share one question. */
    private CompletableFuture<String> askLoop() {
        if (asked.isDone()) {
            asked = waitingFor.get().orTimeout(LOOP_ANSWERS_WITHIN_SECONDS, TimeUnit.SECONDS);
        }
        return asked;
    }

    /** The reason may name other nodes and their addresses, so only the node's own machine is told. */
    private static FullHttpResponse readiness(String why, boolean isLocal) {
        if (why.isEmpty()) {
            return json(200, Map.of("status", "ready"));
        }
        return problem(503, "not-ready", isLocal ? "it waits for " + why : "ask on its own machine what it waits for");
    }

    private static FullHttpResponse problem(int status, String code, String message) {
        return json(status, new TreeMap<>(Map.of("error", code, "message", message)));
    }

    private static FullHttpResponse json(int status, Map<String, String> body) {
        return reply(status, "application/json", Json.write(body));
    }

    private static FullHttpResponse reply(int status, String type, byte[] body) {
        FullHttpResponse response = new DefaultFullHttpResponse(
                HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
        response.headers()
                .set(HttpHeaderNames.CONTENT_TYPE, type)
                .set(HttpHeaderNames.CONTENT_LENGTH, body.length)
                .set(HttpHeaderNames.CACHE_CONTROL, "no-store")
                .set(HttpHeaderNames.CONNECTION, "close");
        return response;
    }

    @Override
    public void close() {
        thread.close();
    }

    private final class OneAnswer extends SimpleChannelInboundHandler<HttpObject> {
        private boolean hasAnswered;

        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
            if (hasAnswered || !(message instanceof HttpRequest request)) {
                return;
            }
            hasAnswered = true;
            Channel channel = context.channel();
            channel.config().setAutoRead(false);
            Async.detach(answer(request, isLocal.test(channel))
                    .exceptionally(failure -> problem(503, "not-ready", "its loop does not answer"))
                    .thenAccept(response -> context.writeAndFlush(response).addListener(ChannelFutureListener.CLOSE)));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
