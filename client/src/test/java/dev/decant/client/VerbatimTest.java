package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class VerbatimTest {
    private static final List<String> BLANKS = List.of("", "", " ", "\n", "\r\t");
    private static final List<String> PLAIN =
            List.of("a", " ", "}", "]", "é", "\\\"", "\\\\", "\\n", "\\t", "\\b", "\\f", "\\r", "/", "u");
    private static final List<String> RARE = List.of(
            "\\/ \\u00e9 \\u0001 😀 \\u000a \\u001F \\u0020 \\u0022 \\u005C \\u002f \\u007f \\u2028 \\uFFFF \\ud83d\\ude00"
                    .split(" "));
    private static final List<String> WORDS =
            List.of("true", "null", "-0", "1.50E+3", "123456789012345678901234567890");

    private final SplittableRandom random = new SplittableRandom(1);

    record Page(List<Document> docs) {}

    @Test
    void documentsThatAreCutOutOfAnAnswerAreAsIfSpeltTokenByToken() throws IOException {
        String page = Stream.generate(() -> "{\"doc\":" + value(3) + ",\"key\":\"k\"}")
                .limit(3000)
                .collect(Collectors.joining(",", "{\"docs\":[", "]}"));

        assertThat(Json.read(page.getBytes(UTF_8), Page.class)).isEqualTo(Json.MAPPER.readValue(page, Page.class));
    }

    private String value(int depth) {
        String value =
                switch (random.nextInt(depth == 0 ? 2 : 5)) {
                    case 0 -> any(WORDS);
                    case 1 -> text();
                    case 2 -> several(() -> value(depth - 1), ",", "[", "]");
                    default -> several(() -> text() + any(BLANKS) + ":" + value(depth - 1), ",", "{", "}");
                };
        return any(BLANKS) + value + any(BLANKS);
    }

    private String text() {
        return several(() -> any(random.nextInt(40) == 0 ? RARE : PLAIN), "", "\"", "\"");
    }

    private String several(Supplier<String> part, String between, String open, String close) {
        return Stream.generate(part).limit(random.nextInt(5)).collect(Collectors.joining(between, open, close));
    }

    private String any(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
