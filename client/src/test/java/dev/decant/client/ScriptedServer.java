package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An HTTP server that gives the answers it was handed, in order, and then repeats the last. */
final class ScriptedServer implements AutoCloseable {
    record Heard(String line, Headers headers, String body, long nanos) {}

    final List<Heard> heard = new CopyOnWriteArrayList<>();
    private final Queue<HttpHandler> script = new ConcurrentLinkedQueue<>();
    private final HttpServer server;
    private final AtomicInteger reservations = new AtomicInteger();
    private volatile boolean reserves;

    ScriptedServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handle);
        server.start();
    }

    /** Headers come as name, value, name, value. */
    ScriptedServer answers(int status, String body, String... headers) {
        script.add(exchange -> answer(exchange, status, body, headers));
        return this;
    }

    /** Grants r1, r2 and so on, beside the script and unheard. */
    ScriptedServer grantsReservations() {
        reserves = true;
        return this;
    }

    private static void answer(HttpExchange exchange, int status, String body, String... headers) throws IOException {
        for (int i = 0; i < headers.length; i += 2) {
            exchange.getResponseHeaders().add(headers[i], headers[i + 1]);
        }
        byte[] bytes = body.getBytes(UTF_8);
        exchange.sendResponseHeaders(status, bytes.length);
        exchange.getResponseBody().write(bytes);
        exchange.close();
    }

    ScriptedServer hangsUp() {
        script.add(HttpExchange::close);
        return this;
    }

    ScriptedServer stallsInMidBody() {
        script.add(exchange -> {
            exchange.sendResponseHeaders(200, 100);
            exchange.getResponseBody().write('{');
            exchange.getResponseBody().flush();
        });
        return this;
    }

    /** Answers only once the gate is open. */
    ScriptedServer answersAfter(CompletableFuture<?> gate, int status, String body) {
        script.add(exchange -> {
            gate.join();
            answer(exchange, status, body);
        });
        return this;
    }

    void awaitARequest() throws InterruptedException {
        while (heard.isEmpty()) {
            Thread.sleep(5);
        }
    }

    URI url() {
        return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void handle(HttpExchange exchange) throws IOException {
        String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
        int asked = body.split("\"op\":\"reserve\"", -1).length - 1;
        if (reserves && (asked > 0 || exchange.getRequestURI().getPath().contains("/reservations/"))) {
            String granted = Stream.generate(
                            () -> "{\"status\": 200, \"reservation\": \"r" + reservations.incrementAndGet() + "\"}")
                    .limit(Math.max(1, asked))
                    .collect(Collectors.joining(","));
            answer(exchange, 200, asked == 0 ? granted : "{\"results\": [" + granted + "]}");
            return;
        }
        heard.add(new Heard(
                exchange.getRequestMethod() + " " + exchange.getRequestURI(),
                exchange.getRequestHeaders(),
                body,
                System.nanoTime()));
        (script.size() > 1 ? script.remove() : script.element()).handle(exchange);
    }
}
