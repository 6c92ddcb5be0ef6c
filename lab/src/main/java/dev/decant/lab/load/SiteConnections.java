package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.client.ServerHints;
import io.netty.buffer.Unpooled;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.File;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLException;

/**
 * The way to one site's API servers, on event loops of its own. It spreads requests as a load balancer would, and
 * tries another server only if it could not connect: what was sent is never sent again, so no failure is hidden.
 */
public final class SiteConnections implements AutoCloseable {

    private static final int CONNECTIONS_PER_SERVER = 2048;

    /**
     * More than a server lets in and lets wait together, so that its refusals can be seen. So many to each of eight servers
     * would be more files than a process may commonly open.
     */
    private static final int CONNECTIONS_TO_FIRST_SERVER = 4096;

    private static final int WAITING_PER_SERVER = 4096;

    /** With this many requests unanswered, a server is passed over for a less busy one. */
    private static final int BUSY = 16;

    private static final int MOST_LOOPS = 4;
    private static final long SHUN_NANOS = 500_000_000;

    private static final class Server {
        final URI url;

        /** One for each loop. */
        final List<ConnectionPool> pools;

        final AtomicInteger unanswered = new AtomicInteger();
        volatile long shunnedUntil = System.nanoTime();

        Server(URI url, List<ConnectionPool> pools) {
            this.url = url;
            this.pools = pools;
        }

        int burden() {
            return shunnedUntil - System.nanoTime() > 0 ? Integer.MAX_VALUE : unanswered.get();
        }
    }

    private record Call(
            HttpMethod method,
            String path,
            byte[] body,
            String ifMatch,
            ServerHints.Hint hint,
            CompletableFuture<HttpAnswer> answer) {}

    private final int index;
    private final String name;
    private final List<Server> servers;
    private final Map<URI, Server> byUrl = new HashMap<>();
    private final ServerHints hints;
    private final CharSequence authorization;
    private final EventLoopGroup threads;
    private final List<EventLoop> loops = new ArrayList<>();
    private final AtomicInteger turn = new AtomicInteger();

    public SiteConnections(TargetServers target, String name) {
        this(
                target,
                name,
                Math.min(MOST_LOOPS, Integer.highestOneBit((Runtime.getRuntime().availableProcessors() + 1) / 2)));
    }

    SiteConnections(TargetServers target, String name, int loopCount) {
        this.threads = new NioEventLoopGroup(loopCount, new DefaultThreadFactory("load-loop", true));
        this.index = target.sites().indexOf(name);
        this.name = name;

        this.authorization = AsciiString.of("Bearer " + target.token());
        threads.forEach(it -> loops.add((EventLoop) it));
        List<URI> urls = requireNonNull(target.servers().get(name));
        this.servers = urls.stream()
                .map(url -> new Server(
                        url,
                        pools(
                                url,
                                url.getScheme().equals("https") ? Optional.of(trusting(target.ca())) : Optional.empty(),
                                index == 0 && url.equals(urls.get(0))
                                        ? CONNECTIONS_TO_FIRST_SERVER
                                        : CONNECTIONS_PER_SERVER)))
                .toList();
        servers.forEach(it -> byUrl.put(it.url, it));
        hints = new ServerHints(urls);
    }

    private List<ConnectionPool> pools(URI url, Optional<SslContext> tls, int connections) {
        return loops.stream()
                .map(it ->
                        new ConnectionPool(it, url, tls, connections / loops.size(), WAITING_PER_SERVER / loops.size()))
                .toList();
    }

    private static SslContext trusting(Optional<String> ca) {
        try {
            SslContextBuilder builder = SslContextBuilder.forClient();
            ca.ifPresent(it -> builder.trustManager(new File(it)));
            return builder.build();
        } catch (SSLException e) {
            throw new UncheckedIOException(e);
        }
    }

    public int index() {
        return index;
    }

    public String name() {
        return name;
    }

    public List<URI> servers() {
        return servers.stream().map(server -> server.url).toList();
    }

    /** Asks any server. The future never fails, and completes on one of this site's loops. */
    public CompletableFuture<HttpAnswer> call(String method, String path, String body) {
        return call(Optional.empty(), HttpMethod.valueOf(method), path, body.getBytes(UTF_8));
    }

    /** Asks this server and no other. */
    public CompletableFuture<HttpAnswer> call(URI server, String method, String path, String body) {
        return call(Optional.of(server), HttpMethod.valueOf(method), path, body.getBytes(UTF_8));
    }

    CompletableFuture<HttpAnswer> call(Optional<URI> only, HttpMethod method, String path, byte[] body) {
        return call(only, new Call(method, path, body, "", ServerHints.Hint.NONE, new CompletableFuture<>()));
    }

    /** Unless a server is named, it goes to one beside the key's replicas, if there is one that is not busy. */
    CompletableFuture<HttpAnswer> callAbout(
            String table, String key, Optional<URI> only, HttpMethod method, byte[] body) {
        return callAbout(table, key, only, method, pathOf(table, "docs", key), body);
    }

    /** As the Java client writes: it reserves a version first. If that fails, its answer stands for the write's. */
    CompletableFuture<HttpAnswer> reserveAndWrite(
            String table, String key, Optional<URI> only, HttpMethod method, byte[] body) {
        return callAbout(table, key, only, HttpMethod.POST, pathOf(table, "reservations", key), Client.NO_BODY)
                .thenCompose(reserved -> {
                    if (!reserved.ok()) {
                        return CompletableFuture.completedFuture(reserved);
                    }
                    String query = "?reservation="
                            + Client.escape(reserved.json().path("reservation").asText());
                    return callAbout(table, key, only, method, pathOf(table, "docs", key) + query, body);
                });
    }

    private static String pathOf(String table, String kind, String key) {
        return "/v1/tables/" + table + "/" + kind + "/" + Client.escape(key);
    }

    private CompletableFuture<HttpAnswer> callAbout(
            String table, String key, Optional<URI> only, HttpMethod method, String path, byte[] body) {
        return call(only, new Call(method, path, body, "", hints.about(table, key), new CompletableFuture<>()))
                .thenApply(answer -> {
                    if (!answer.beside().isEmpty()) {
                        hints.learn(table, answer.beside());
                    }
                    return answer;
                });
    }

    /** To any server, if the document has that tag. */
    public CompletableFuture<HttpAnswer> callIfMatch(String etag, String method, String path, String body) {
        return call(
                Optional.empty(),
                new Call(
                        HttpMethod.valueOf(method),
                        path,
                        body.getBytes(UTF_8),
                        etag,
                        ServerHints.Hint.NONE,
                        new CompletableFuture<>()));
    }

    private CompletableFuture<HttpAnswer> call(Optional<URI> only, Call call) {
        Optional<Server> named = only.map(url -> servers.get(servers().indexOf(url)));
        int othersToTry = only.isPresent() ? 0 : Math.min(3, servers.size() - 1);
        int loop = Math.floorMod(turn.getAndIncrement(), loops.size());
        loops.get(loop)
                .execute(() -> send(
                        call, loop, named.orElseGet(() -> choose(call.hint().servers())), othersToTry));
        return call.answer();
    }

    /** For an operator, who would otherwise hang on a paused server just when its tables should move. */
    URI idlest() {
        return choose(1).url;
    }

    private Server choose(List<URI> preferred) {
        Server any = choose(BUSY);
        if (preferred.isEmpty()) {
            return any;
        }
        Server near = requireNonNull(byUrl.get(preferred.get(0)));
        return near.burden() - BUSY < any.burden() ? near : any;
    }

    private Server choose(int busy) {
        int first = ThreadLocalRandom.current().nextInt(servers.size());
        Server best = servers.get(first);
        for (int i = 1; i < servers.size() && best.burden() >= busy; i++) {
            Server other = servers.get((first + i) % servers.size());
            best = other.burden() < best.burden() ? other : best;
        }
        return best;
    }

    private void send(Call call, int loop, Server server, int othersToTry) {
        server.unanswered.incrementAndGet();
        server.pools
                .get(loop)
                .send(
                        request(call, server.url),
                        answer -> {
                            server.unanswered.decrementAndGet();
                            call.answer().complete(answer);
                        },
                        failure -> {
                            server.unanswered.decrementAndGet();
                            server.shunnedUntil = System.nanoTime() + SHUN_NANOS;
                            if (failure instanceof ConnectException && !(failure instanceof ConnectTimeoutException)) {
                                closeIdleConnections(server);
                            }
                            if (othersToTry > 0) {
                                send(call, loop, choose(BUSY), othersToTry - 1);
                            } else {
                                call.answer().complete(HttpAnswer.none(failure));
                            }
                        });
    }

    /** Not after a timeout: the requests that wait on a paused server's connections are those that could read stale. */
    private void closeIdleConnections(Server refusing) {
        for (int loop = 0; loop < loops.size(); loop++) {
            loops.get(loop).execute(refusing.pools.get(loop)::closeIdle);
        }
    }

    private FullHttpRequest request(Call call, URI server) {
        FullHttpRequest request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, call.method(), call.path(), Unpooled.wrappedBuffer(call.body()));
        if (!call.ifMatch().isEmpty()) {
            request.headers().set(HttpHeaderNames.IF_MATCH, call.ifMatch());
        }
        request.headers()
                .add(HttpHeaderNames.HOST, server.getAuthority())
                .add(HttpHeaderNames.AUTHORIZATION, authorization);
        if (call.body().length > 0) {
            request.headers().add(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        }
        if (call.body().length > 0 || !call.method().equals(HttpMethod.GET)) {
            request.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, call.body().length);
        }
        if (call.hint().shouldAsk()) {
            request.headers().add(ServerHints.HEADER, call.hint().question());
        }
        return request;
    }

    @Override
    public void close() {
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
