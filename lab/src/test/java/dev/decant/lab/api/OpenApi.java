package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import java.net.http.HttpRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The OpenAPI file that a server serves, as a judge of that server's answers. */
final class OpenApi {
    record Operation(String method, String pattern, JsonNode details) {
        /** Empty if it takes no token. */
        String role() {
            return details.path("x-role").asText();
        }

        String pathWith(String parameter) {
            return pattern.replaceAll("\\{\\w+}", parameter);
        }
    }

    private final JsonNode file;
    private final List<Operation> operations = new ArrayList<>();
    private final SchemaRegistry registry = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private final Map<JsonNode, Schema> schemas = new ConcurrentHashMap<>();

    OpenApi(JsonNode file) {
        this.file = file;
        for (Map.Entry<String, JsonNode> path : file.get("paths").properties()) {
            for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
                if (method.getValue().has("responses")) {
                    operations.add(
                            new Operation(method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue()));
                }
            }
        }
    }

    List<Operation> operations() {
        return operations;
    }

    void check(Api.Answer answer) {
        HttpRequest request = answer.response().request();
        if (request.method().equals("HEAD")) {
            return; // It has no body to judge.
        }
        if (answer.status() >= 400) {
            check(answer, file.at("/components/responses/Problem"));
            return;
        }
        operations.stream()
                .filter(it -> it.method().equals(request.method()))
                .filter(it -> request.uri().getRawPath().matches(it.pathWith("[^/]+")))
                .findFirst()
                .ifPresent(it -> check(answer, it.details().get("responses").path("" + answer.status())));
    }

    private void check(Api.Answer answer, JsonNode response) {
        JsonNode described =
                response.has("$ref") ? file.at(response.get("$ref").asText().substring(1)) : response;
        if (!described.isMissingNode() && !described.has("content")) {
            assertThat(answer.text()).isEmpty();
            return;
        }
        String type = answer.header("Content-Type").split(";")[0];
        JsonNode schema = described.path("content").path(type).get("schema");
        assertThat(schema)
                .as("the OpenAPI file has %s as %s", answer.response(), type)
                .isNotNull();
        if (type.endsWith("json")) {
            assertThat(schemas.computeIfAbsent(schema, this::compile).validate(answer.json()))
                    .as(() -> answer.response() + " fits the OpenAPI file: " + answer.text())
                    .isEmpty();
        }
    }

    private Schema compile(JsonNode schema) {
        return registry.getSchema(schema.<ObjectNode>deepCopy().<ObjectNode>set("components", file.get("components")));
    }
}
