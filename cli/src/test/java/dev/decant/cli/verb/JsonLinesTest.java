package dev.decant.cli.verb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cli.verb.JsonLines.Line;
import dev.decant.client.Document;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JsonLinesTest {
    @Test
    void readsAnExportWithoutRoundingItsNumbers() throws IOException {
        JsonLines lines =
                lines("\n{\"key\": \"k\", \"version\": \"v\", \"doc\": {\"n\": 1.100000000000000000001}}\n", null);

        assertThat(lines.next()).isEqualTo(new Line(2, new Document("k", "v", "{\"n\":1.100000000000000000001}")));
        assertThat(lines.next()).isNull();
    }

    @Test
    void takesABareDocumentsKeyFromAField() throws IOException {
        assertThat(lines("{\"id\": 7}", "id").next()).isEqualTo(new Line(1, new Document("7", null, "{\"id\": 7}")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{",
                "[]",
                "null",
                "{\"id\": 1.5}",
                "{\"id\": 1, \"id\": 2}",
                "{\"id\": 1, \"key\": \"k\", \"doc\": {\"a\": \"\\u00İİ\"}}",
                "{\"key\": \"k\", \"doc\": 3}",
                "{\"id\": 1, \"key\": \"k\", \"doc\": {}} {}"
            })
    void namesTheLineThatIsWrong(String line) {
        assertThatThrownBy(() -> lines("\n" + line, null).check()).hasMessageStartingWith("line 2 ");
        assertThatThrownBy(() -> lines("\n" + line, "id").check()).hasMessageStartingWith("line 2 ");
    }

    @Test
    void aLineThatAServerWouldRefuseIsNotPassedOn() throws IOException {
        String line = "{\"key\": \"%s\", \"doc\": {\"a\":\"%s\"}}";
        String most = "x".repeat((1 << 20) - 8);

        assertThat(lines(line.formatted("é".repeat(512), most), null).check()).isOne();
        for (String bad : List.of(
                line.formatted("", ""),
                line.formatted("é".repeat(513), ""),
                line.formatted("\\ud800", ""),
                line.formatted("k", most + "x"))) {
            assertThatThrownBy(() -> lines(bad, null).check()).hasMessageStartingWith("line 1 ");
            assertThatThrownBy(() -> lines(bad, "key").check()).hasMessageStartingWith("line 1 ");
        }
    }

    private static JsonLines lines(String text, String keyField) {
        return new JsonLines(new ByteArrayInputStream(text.getBytes(UTF_8)), keyField);
    }
}
