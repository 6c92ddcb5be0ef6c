package dev.decant.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.protocol.row.JsonMembers;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

/** The protocol's own splitting of JSON, against Jackson's trees. */
class MergePatchTest {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final List<String> NAMES = List.of(
            "a",
            "\\u0061",
            "b",
            "",
            "é",
            "\\u00E9",
            "\\\"",
            "\\\\",
            "/",
            "\\/",
            "\\n",
            "\\u000a",
            "😀",
            "\\ud83d\\ude00",
            "}",
            ",:");
    private static final List<String> LEAVES =
            List.of("null", "true", "-1.50e3", "\"\"", "\"\\\\\"", "\"}],\\\"\"", "[]", "[ null, {\"a\": null} ]");

    @Property(seed = "1900")
    void aPatchDoesWhatTheRfcSays(@ForAll Random random) throws IOException {
        String document = object(random, 3);
        JsonNode expected = JSON.readTree(document);
        for (int i = 0; i < 3; i++) {
            String patch = object(random, 3);
            document = patched(document, patch);
            expected = merged(expected, JSON.readTree(patch));
            assertThat(JSON.readTree(document)).isEqualTo(expected);
        }
    }

    @Example
    void untouchedValuesKeepTheirTextAndNewNamesGoLast() {
        assertThat(patched(
                        " { \"\\u007a\" : [ 1.0 ] , \"m\":1, \"\\ud800\":1 } ",
                        "{\"😀\":1,\"Ａ\":2,\"b\":3,\"m\":{ },\"\\uD800\":null,\"\\udc00\":4}"))
                .isEqualTo("{\"\\u007a\":[ 1.0 ],\"m\":{},\"\\udc00\":4,\"b\":3,\"Ａ\":2,\"😀\":1}");
    }

    @Example
    void aDocumentMayBeDeeperThanAnyStack() {
        String deep = "{\"a\":".repeat(100_000) + "1" + "}".repeat(100_000);
        assertThat(patched(deep, "{\"a\":{\"b\":1}}")).endsWith("},\"b\":1}}");
        assertThat(new JsonMembers("{\"a\":{\"b\":{}},\"c\":[{\"d\":{\"e\":{}}}]}".getBytes(UTF_8)).depth())
                .isEqualTo(3);
    }

    private static String patched(String document, String patch) {
        JsonMembers members = new JsonMembers(document.getBytes(UTF_8));
        return new String(members.with(members.changedBy(new JsonMembers(patch.getBytes(UTF_8)))), UTF_8);
    }

    private static JsonNode merged(JsonNode target, JsonNode patch) {
        if (!patch.isObject()) {
            return patch;
        }
        ObjectNode result = target instanceof ObjectNode object ? object : JSON.createObjectNode();
        patch.properties().forEach(it -> {
            if (it.getValue().isNull()) {
                result.remove(it.getKey());
            } else {
                result.set(it.getKey(), merged(result.get(it.getKey()), it.getValue()));
            }
        });
        return result;
    }

    private static String object(Random random, int depth) {
        Supplier<String> space = () -> List.of("", "", " ", "\r\n\t").get(random.nextInt(4));
        return Stream.generate(() -> space.get()
                        + '"'
                        + NAMES.get(random.nextInt(NAMES.size()))
                        + '"'
                        + space.get()
                        + ':'
                        + space.get()
                        + (depth > 0 && random.nextBoolean()
                                ? object(random, depth - 1)
                                : LEAVES.get(random.nextInt(LEAVES.size())))
                        + space.get())
                .limit(random.nextInt(6))
                .collect(Collectors.joining(",", "{" + space.get(), "}"));
    }
}
