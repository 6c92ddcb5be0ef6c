package dev.decant.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.net.URI;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The way to one site's API servers, on an event loop of its own. It spreads requests as a load balancer would, and
 * tries another server only if it could not connect: what was sent is never sent again, so no failure is hidden.
 */
public final class SiteConnections implements AutoCloseable {

    /** Long, so that what a server says on waking from a pause is heard and checked. */
    private static final long PATIENCE_MILLIS = 180_000;

    private static final int CONNECTIONS_PER_SERVER = 2048;

    /**
     * More than a server lets in and lets wait together, so that its refusals can be seen. So many to each of eight servers
     * would be more files than a process may commonly open.
     */
    private static final int CONNECTIONS_TO_FIRST_SERVER = 4096;

    private static final int WAITING_PER_SERVER = 4096;

    /** With this many requests unanswered, a server is passed over for a less busy one. */
    private static final int BUSY = 16;

    private static final long SHUN_NANOS = 500_000_000;

    private static final class Server {
        final URI url;
        final HttpClient http;
        final AtomicInteger unanswered = new AtomicInteger();
        volatile long shunnedUntil = System.nanoTime();

        Server(URI url, HttpClient http) {
            this.url = url;
            this.http = http;
        }

        int burden() {
            return shunnedUntil - System.nanoTime() > 0 ? Integer.MAX_VALUE : unanswered.get();
        }
    }

    private record Call(HttpMethod method, String path, byte[] body, CompletableFuture<HttpAnswer> answer) {}

    private final int index;
    private final String name;
    private final List<Server> servers;
    private final CharSequence authorization;
    private final Vertx vertx =
            Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1).setUseDaemonThread(true));
    private final Context loop = vertx.getOrCreateContext();

    public SiteConnections(TargetServers target, String name) {
        this.index = target.sites().indexOf(name);
        this.name = name;

        this.authorization = HttpHeaders.createOptimized("Bearer " + target.token());
        HttpClientOptions options = new HttpClientOptions()
                .setConnectTimeout(2_000)
                .setKeepAliveTimeout(20)
                .setMaxChunkSize(1 << 16);
        target.ca().ifPresent(ca -> options.setTrustOptions(new PemTrustOptions().addCertPath(ca)));
        List<URI> urls = requireNonNull(target.servers().get(name));
        this.servers = urls.stream()
                .map(url -> new Server(
                        url,
                        pool(
                                options,
                                index == 0 && url.equals(urls.get(0))
                                        ? CONNECTIONS_TO_FIRST_SERVER
                                        : CONNECTIONS_PER_SERVER)))
                .toList();
    }

    private HttpClient pool(HttpClientOptions options, int connections) {
        return vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(connections).setMaxWaitQueueSize(WAITING_PER_SERVER))
                // A broken connection is reported by the request that was on it.
                .withConnectHandler(connection -> connection.exceptionHandler(reset -> {}))
                .build();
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

    /** Asks any server. The future never fails, and completes on this site's loop. */
    public CompletableFuture<HttpAnswer> call(String method, String path, String body) {
        return call(Optional.empty(), HttpMethod.valueOf(method), path, body.getBytes(UTF_8));
    }

    /** Asks this server and no other. */
    public CompletableFuture<HttpAnswer> call(URI server, String method, String path, String body) {
        return call(Optional.of(server), HttpMethod.valueOf(method), path, body.getBytes(UTF_8));
    }

    CompletableFuture<HttpAnswer> call(Optional<URI> only, HttpMethod method, String path, byte[] body) {
        Call call = new Call(method, path, body, new CompletableFuture<>());
        Optional<Server> named = only.map(url -> servers.get(servers().indexOf(url)));
        int othersToTry = only.isPresent() ? 0 : Math.min(3, servers.size() - 1);
        loop.runOnContext(ignored -> connect(call, named.orElseGet(() -> choose(BUSY)), othersToTry));
        return call.answer();
    }

    /** For an operator, who would otherwise hang on a paused server just when its tables should move. */
    URI idlest() {
        return choose(1).url;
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

    private void connect(Call call, Server server, int othersToTry) {
        RequestOptions options = new RequestOptions()
                .setMethod(call.method())
                .setHost(server.url.getHost())
                .setPort(server.url.getPort())
                .setSsl(server.url.getScheme().equals("https"))
                .setURI(call.path());
        server.unanswered.incrementAndGet();
        server.http
                .request(options)
                .onComplete(
                        request -> send(call, request)
                                .otherwise(HttpAnswer::none)
                                .onSuccess(answer -> {
                                    server.unanswered.decrementAndGet();
                                    call.answer().complete(answer);
                                }),
                        failure -> {
                            server.unanswered.decrementAndGet();
                            server.shunnedUntil = System.nanoTime() + SHUN_NANOS;
                            if (othersToTry > 0) {
                                connect(call, choose(BUSY), othersToTry - 1);
                            } else {
                                call.answer().complete(HttpAnswer.none(failure));
                            }
                        });
    }

    private Future<HttpAnswer> send(Call call, HttpClientRequest request) {
        request.idleTimeout(PATIENCE_MILLIS).putHeader(HttpHeaders.AUTHORIZATION, authorization);
        var response = call.body().length == 0
                ? request.send()
                : request.putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                        .send(Buffer.buffer(call.body()));
        // The idle timeout ends with the head, and a server that loses its power after that closes no connection.
        return response.compose(head -> head.body()
                .timeout(PATIENCE_MILLIS, TimeUnit.MILLISECONDS)
                .map(body -> new HttpAnswer(
                        head.statusCode(),
                        Objects.requireNonNullElse(head.getHeader(HttpHeaders.ETAG), ""),
                        body.getBytes())));
    }

    @Override
    public void close() {
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }
}
