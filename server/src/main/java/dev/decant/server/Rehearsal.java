package dev.decant.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.decant.protocol.support.Async;
import dev.decant.server.access.Tokens;
import dev.decant.server.http.Authorizer;
import dev.decant.server.http.HttpListener;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.server.monitoring.RequestMetrics;
import dev.decant.wire.process.NettyLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a new server answer gets and puts before it opens its port, so that its first clients meet compiled code. It listens on the loopback
 * address meanwhile, for a token that never leaves the process, and its documents are only in memory. Journal 4462.
 */
public final class Rehearsal {
    /** A local cluster sets it to false: its many servers share their cores, and start again and again in tests. */
    public static final String PROPERTY = "decant.rehearse";

    static final String TABLE = "rehearsal";

    private static final Logger LOG = LoggerFactory.getLogger("process");

    /** A site whose servers all start at once is down for this much longer. */
    private static final Duration LONGEST = Duration.ofSeconds(2);

    private static final int MOST_REQUESTS = 6_000;
    private static final int CONNECTIONS = 8;

    /** Each connection is then made anew, since a server's first clients all begin with that. */
    private static final int REQUESTS_A_CONNECTION = 32;

    private static final int KEYS = 29;
    private static final int READS_FOR_A_WRITE = 3;
    private static final String LENGTH = "content-length:";
    private static final String DOCUMENT = "{\"stars\":5,\"tags\":[\"a\",null,true],\"by\":{\"id\":1.5},\"text\":\""
            + "a few words ".repeat(80) + "\"}";

    private final SharedComponents components;
    private final String secret;
    private int sent;

    private Rehearsal(SharedComponents components) {
        byte[] random = new byte[32];
        new SecureRandom().nextBytes(random);
        this.components = components;
        this.secret = HexFormat.of().formatHex(random);
    }

    static boolean isWanted() {
        return Boolean.parseBoolean(System.getProperty(PROPERTY, "true"));
    }

    /**
     * It never fails: a server that could not rehearse is only slower at first.
     *
     * @param routes those of documents, over replicas that only stand in for real ones
     */
    static CompletableFuture<Void> play(
            SharedComponents components, NettyLoop loop, Optional<SslContext> tls, RouteGroup routes) {
        Rehearsal rehearsal = new Rehearsal(components);
        HttpListener listener = rehearsal.listenerFor(loop, routes);
        return listener.listen(loop.netty(), new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), tls)
                .thenCompose(address -> CompletableFuture.runAsync(() -> rehearsal.ask(address), Rehearsal::runAside)
                        .whenCompleteAsync(
                                (done, failure) -> Async.detach(listener.drain(Duration.ZERO, Duration.ZERO)), loop))
                .handle((done, failure) -> {
                    if (failure == null) {
                        LOG.atInfo().addKeyValue("requests", rehearsal.sent).log("rehearsed");
                    } else {
                        LOG.atWarn()
                                .addKeyValue("reason", Async.cause(failure).toString())
                                .log("rehearsal-failed");
                    }
                    return null;
                });
    }

    private static void runAside(Runnable client) {
        Thread thread = new Thread(client, "rehearsal");
        thread.setDaemon(true);
        thread.start();
    }

    /** Nothing that it counts shows in the server's metrics. */
    private HttpListener listenerFor(NettyLoop loop, RouteGroup routes) {
        Config config = components.config();
        Tokens tokens = new Tokens(loop, components.ports().metadata(), new SecureRandom(), Tokens.digestOf(secret));
        return new HttpListener(
                new Routes(List.of(routes)),
                new Authorizer(
                        loop,
                        config.site(),
                        config.name(),
                        tokens,
                        components.authorizer().audit()),
                new RequestMetrics(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT)),
                Runtime.getRuntime().maxMemory());
    }

    private void ask(InetSocketAddress address) {
        long until = System.nanoTime() + LONGEST.toNanos();
        try {
            SocketFactory factory = socketFactory();
            while (sent < MOST_REQUESTS && System.nanoTime() - until < 0) {
                askOnNewConnections(factory, address, until);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private SocketFactory socketFactory() throws IOException {
        Config.Tls tls = components.config().tls();
        if (tls == null) {
            return SocketFactory.getDefault();
        }
        SslContext trusting = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(new File(tls.certificate()))
                .build();
        return ((JdkSslContext) trusting).context().getSocketFactory();
    }

    private void askOnNewConnections(SocketFactory factory, InetSocketAddress address, long until) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        List<InputStream> answers = new ArrayList<>();
        try {
            while (sockets.size() < CONNECTIONS) {
                Socket socket = factory.createSocket(address.getAddress(), address.getPort());
                sockets.add(socket);
                socket.setTcpNoDelay(true);
                socket.setSoTimeout((int) LONGEST.toMillis());
                answers.add(new BufferedInputStream(socket.getInputStream()));
            }
            for (int round = 0; round < REQUESTS_A_CONNECTION && System.nanoTime() - until < 0; round++) {
                for (Socket socket : sockets) {
                    socket.getOutputStream().write(request(sent++).getBytes(ISO_8859_1));
                }
                for (InputStream in : answers) {
                    readAnswer(in);
                }
            }
        } finally {
            for (Socket socket : sockets) {
                socket.close();
            }
        }
    }

    private String request(int number) {
        String rest = " /v1/tables/" + TABLE + "/docs/key-" + number % KEYS
                + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + secret + "\r\n";
        return number % (READS_FOR_A_WRITE + 1) == 0
                ? "PUT" + rest + "Content-Type: application/json\r\nContent-Length: " + DOCUMENT.length() + "\r\n\r\n"
                        + DOCUMENT
                : "GET" + rest + "\r\n";
    }

    private static void readAnswer(InputStream in) throws IOException {
        String status = readLine(in);
        if (!status.startsWith("HTTP/1.1 200") && !status.startsWith("HTTP/1.1 404")) {
            throw new IOException("it got " + status);
        }
        int length = 0;
        for (String line = readLine(in); !line.isEmpty(); line = readLine(in)) {
            if (line.regionMatches(true, 0, LENGTH, 0, LENGTH.length())) {
                length = Integer.parseInt(line.substring(LENGTH.length()).strip());
            }
        }
        in.skipNBytes(length);
    }

    private static String readLine(InputStream in) throws IOException {
        StringBuilder line = new StringBuilder();
        for (int next = in.read(); next != '\n'; next = in.read()) {
            if (next < 0) {
                throw new EOFException("the connection ended");
            }
            line.append((char) next);
        }
        return line.toString().strip();
    }
}
