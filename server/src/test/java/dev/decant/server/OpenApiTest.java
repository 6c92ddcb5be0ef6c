package dev.decant.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.decant.server.api.HealthRoutes;
import dev.decant.server.api.PageRoutes;
import dev.decant.server.http.Route;
import dev.decant.server.http.RouteGroup;
import dev.decant.server.http.Routes;
import dev.decant.wire.process.NettyLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** That the file is complete. That it is true is checked on every answer in ApiIT. */
class OpenApiTest {
    private static final Pattern CODE = Pattern.compile(
            "(?:Problem\\(\\s*\\d+,|Problem\\.invalid\\(|Kind\\.[A-Z_]+,|conflict\\()\\s*\"([a-z-]+)\"");

    private final JsonNode file;

    OpenApiTest() throws IOException {
        file = new YAMLMapper().readTree(getClass().getResourceAsStream("/pages/openapi.yaml"));
    }

    @Test
    void describesExactlyTheCallsThatAreServed() {
        List<String> described = new ArrayList<>();
        file.get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("responses")) {
                        described.add(describe(method, path, queryOf(item, operation), operation.has("requestBody")));
                    }
                }));

        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            SharedComponents parts = ServerProcess.wire(ConfigTest.with(""), loop);
            List<RouteGroup> groups = new ArrayList<>(new ApiServer(parts).routes());
            groups.removeIf(PageRoutes.class::isInstance);
            groups.add(new HealthRoutes(() -> true, parts.meters()));
            assertThat(new Routes(groups).all())
                    .extracting(route -> describe(
                            route.method().name(), route.pattern(), route.queryParameters(), route.takesBody()))
                    .containsExactlyInAnyOrderElementsOf(described);
            assertThat(new Routes(groups).all())
                    .filteredOn(route -> route.queryParameters().contains("limit"))
                    .as("a page is too large for the lane that lets hundreds in")
                    .isNotEmpty()
                    .noneMatch(route -> route.lane() == Route.Lane.CONTROL);
            assertThat(new Routes(groups).all())
                    .filteredOn(route -> !route.method().name().equals("GET") && !route.actsOnEveryRepeat())
                    .extracting(Route::pattern)
                    .as("only a call that keeps its idempotency key, or whose late repeat undoes nothing, may take one")
                    .containsOnly(
                            "/v1/tables/{table}",
                            "/v1/tables/{table}/moves",
                            "/v1/tables/{table}/moves/{id}/cancel",
                            "/v1/tables/{table}/moves/{id}/promote",
                            "/v1/tables/{table}/moves/{id}/expire",
                            "/v1/tables/{table}/reverts",
                            "/v1/batches",
                            "/v1/batches/{name}/cancel",
                            "/v1/batches/{name}/rollback",
                            "/v1/plans",
                            "/v1/retirements",
                            "/v1/tokens/{id}");
        }
    }

    @Test
    void namesEveryOperationForGeneratedClients() {
        assertThat(file.get("paths").findParents("responses"))
                .extracting(operation -> operation.path("operationId").asText())
                .isNotEmpty()
                .allMatch(id -> id.matches("[a-z][A-Za-z]+"))
                .doesNotHaveDuplicates();
    }

    private List<String> queryOf(JsonNode item, JsonNode operation) {
        return Stream.of(item, operation)
                .flatMap(it -> it.path("parameters").valueStream())
                .map(it -> it.has("$ref") ? file.at(it.get("$ref").asText().substring(1)) : it)
                .filter(it -> it.get("in").asText().equals("query"))
                .map(it -> it.get("name").asText())
                .toList();
    }

    private static String describe(String method, String path, List<String> query, boolean takesBody) {
        return method.toUpperCase(Locale.ROOT) + " " + path + " " + new TreeSet<>(query) + (takesBody ? " body" : "");
    }

    @Test
    void listsEveryCodeInTheSources() throws IOException {
        List<String> codes = new ArrayList<>();
        for (String sources : List.of(
                "src/main/java",
                "../protocol/src/main/java",
                "../mover/src/main/java",
                "../operations/src/main/java")) {
            try (Stream<Path> paths = Files.walk(Path.of(sources))) {
                for (Path source : paths.filter(Files::isRegularFile).toList()) {
                    CODE.matcher(Files.readString(source)).results().forEach(code -> codes.add(code.group(1)));
                }
            }
        }
        codes.removeIf(code -> code.startsWith("invalid-"));
        assertThat(codes)
                .hasSizeGreaterThan(20)
                .isSubsetOf(file.at("/components/schemas/Code").findValuesAsText("const"));
    }
}
