package dev.decant.cli.file;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class JsonDigestTest {
    private static final List<String> SCALARS = List.of("1", "'1'", "null", "'null'", "''", "','", "'a'", "true");

    private final Random random = new Random(1);

    @Test
    void spellingDoesNotCount() throws IOException {
        assertThat(digest("{'a':1.50,'b':['é😀',100],'c':0}"))
                .isEqualTo(digest("{ 'c': -0.0, 'b': ['\\u00e9\\ud83d\\ude00', 1e2], '\\u0061': 1.5 }"));
        assertThat(digest("{'a':9007199254740993}")).isNotEqualTo(digest("{'a':9007199254740992}"));
        assertThat(digest("{'\\ud800':'\\ud800'}")).isNotEqualTo(digest("{'\\ud800':'\\ud801'}"));
    }

    @Test
    void theLargestNumbersAndTheDeepestNestingHaveOne() throws IOException {
        assertThat(digest("{'a':1e99999999999,'b':" + "9".repeat(500_000) + "}"))
                .isNotEqualTo(digest("{'a':" + "[".repeat(400_000) + "]".repeat(400_000) + "}"));
    }

    @Test
    void itIsTheSameJustForEqualDocuments() throws IOException {
        Map<JsonNode, JsonDigest> digests = new HashMap<>();
        Map<JsonDigest, JsonNode> documents = new HashMap<>();
        var mapper = new ObjectMapper();
        for (int round = 0; round < 20_000; round++) {
            String text = container(true, 2).replace('\'', '"');
            JsonNode document = mapper.readTree(text);
            JsonDigest digest = JsonDigest.of(text);

            assertThat(digests.computeIfAbsent(document, first -> digest)).isEqualTo(digest);
            assertThat((Object) documents.computeIfAbsent(digest, first -> document))
                    .isEqualTo(document);
        }
    }

    private String container(boolean isObject, int depth) {
        List<String> names = new ArrayList<>(List.of("'':", "'a':", "'1':"));
        Collections.shuffle(names, random);
        List<String> members = names.stream()
                .limit(random.nextInt(3))
                .map(name -> (isObject ? name : "")
                        + (depth > 0 && random.nextInt(3) == 0
                                ? container(random.nextBoolean(), depth - 1)
                                : SCALARS.get(random.nextInt(SCALARS.size()))))
                .toList();
        return (isObject ? "{" : "[") + String.join(",", members) + (isObject ? "}" : "]");
    }

    private static JsonDigest digest(String text) throws IOException {
        return JsonDigest.of(text.replace('\'', '"'));
    }
}
