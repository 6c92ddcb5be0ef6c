package dev.decant.cli;

import static dev.decant.cli.terminal.ExitCode.OK;
import static dev.decant.cli.terminal.ExitCode.REFUSED;
import static dev.decant.cli.terminal.ExitCode.UNREACHABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.decant.server.access.Tokens;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** {@code decant token revoke} at three sites, each of which knows only of its own calls. Every token is named shop. */
class RevocationTest {
    private static final String OWN_ID = Tokens.digestOf("secret").substring(0, 12);

    private final Site east = new Site("east");
    private final Site west = new Site("west");
    private final Site south = new Site("south");
    private volatile boolean isCut = true;

    RevocationTest() throws IOException {}

    @AfterEach
    void stop() {
        Stream.of(east, west, south).forEach(it -> it.server.stop(0));
    }

    @Test
    void aNameRevokesAllThatHaveItAndTheCommandsOwnLast() {
        isCut = false;
        east.valid.addAll(List.of(OWN_ID, "a"));

        assertThat(revoke("shop").exits(OK).out()).contains("(a, " + OWN_ID + ") in every site");
        assertThat(east.valid).isEmpty();
        assertThat(west.calls).isEmpty();
    }

    @Test
    void inACutEachSiteIsCalledDirectlyAlsoForTokensThatOnlyItKnows() {
        east.valid.add("a");
        west.valid.addAll(List.of("a", "b"));
        south.valid.add("a");

        assertThat(revoke("shop").exits(OK).out()).contains("(a, b) in every site");
        assertThat(Stream.of(east, west, south)).allMatch(it -> it.valid.isEmpty());
    }

    @Test
    void aSiteThatDoesNotAnswerIsNamedAndTheNextTryReachesIt() {
        Stream.of(east, west, south).forEach(it -> it.valid.add("a"));
        west.isDown = true;

        JsonNode result = revoke("shop", "--json").exits(UNREACHABLE).json();
        assertThat(result.path("id").asText()).isEqualTo("a");
        assertThat(result.path("everywhere").asBoolean(true)).isFalse();
        assertThat(result.path("unreached").fieldNames()).toIterable().containsExactly("west");
        assertThat(south.valid).isEmpty();
        assertThat(revoke("shop").exits(REFUSED).err()).contains("unless these sites have it", "west");

        west.isDown = false;
        assertThat(revoke("shop").exits(OK).out()).contains("in every site.");
        assertThat(west.valid).isEmpty();
    }

    @Test
    void aDryRunRevokesNothing() {
        west.valid.add("b");

        assertThat(revoke("shop", "--dry-run").exits(OK).out()).contains("Would revoke");
        assertThat(west.valid).containsExactly("b");
    }

    private Run revoke(String... words) {
        return Run.of(Stream.concat(
                        Stream.of("token", "revoke", "--yes", "--url", east.url(), "--token", "secret"),
                        Stream.of(words))
                .toArray(String[]::new));
    }

    private final class Site {
        final String name;
        final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        final List<String> valid = new CopyOnWriteArrayList<>();
        final List<String> calls = new CopyOnWriteArrayList<>();
        volatile boolean isDown;

        Site(String name) throws IOException {
            this.name = name;
            server.createContext("/", this::serve);
            server.start();
        }

        String url() {
            return "http://127.0.0.1:" + server.getAddress().getPort();
        }

        void serve(HttpExchange exchange) throws IOException {
            int status = isDown ? 503 : calls.contains("/v1/tokens/" + OWN_ID) ? 401 : 200;
            String path = exchange.getRequestURI().getPath();
            calls.add(path);
            byte[] body =
                    (status == 200 ? answer(path) : "{}").replace('\'', '"').getBytes(UTF_8);
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
            exchange.close();
        }

        String answer(String path) {
            if (path.equals("/v1/status")) {
                return Stream.of(east, west, south)
                        .map(it ->
                                "{'name':'%s','processes':[{'role':'server','url':'%s'}]}".formatted(it.name, it.url()))
                        .collect(joining(",", "{'site':'" + name + "','sites':[", "]}"));
            }
            if (path.equals("/v1/tokens")) {
                return valid.stream()
                        .map(id -> "{'id':'" + id + "','name':'shop','role':'operator'}")
                        .collect(joining(",", "{'tokens':[", "]}"));
            }
            String id = path.substring("/v1/tokens/".length());
            valid.remove(id);
            return "{'id':'%s','name':'shop','revoked':true,'everywhere':%s}".formatted(id, !isCut);
        }
    }
}
