package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.server.api.ScanRoutes.Position;
import dev.decant.server.http.Problem;
import dev.decant.server.json.RawJson;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InputValidationTest {
    private static final TableRef TABLE = TableRef.of("t", 1);
    private static final Cursors CURSORS = new Cursors("docs of reviews");

    @ParameterizedTest
    @ValueSource(strings = {"", "00", "A", "g", " ", "\u0663"})
    void aDigestHasSixtyFourDigitsInLowerCase(String end) {
        String start = "0123456789abcdef".repeat(4).substring(1);

        assertThat(WriteDigest.parse(start + "f").bytes()).hasSize(32);
        assertThatThrownBy(() -> WriteDigest.parse(start + end)).isInstanceOf(Problem.class);
    }

    @Test
    void aPlainRowThatAnImportHasTakenPastTheLimitCanBeRestored() {
        String document = "{" + " ".repeat(InputValidation.DOCUMENT_BYTES) + "}";
        byte[] saved = ('"' + document + '"').getBytes(UTF_8);

        RestoreRequest request =
                RestoreRequest.of(Key.of("k"), "0005" + "1".repeat(28), new RawJson(saved, 0, saved.length), null);

        assertThat(request.document()).hasSize(document.length());
    }

    /** Each character stands for one byte. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                " ",
                "[]",
                "1",
                "null",
                "\"a\"",
                "{",
                "{}{}",
                "{} x",
                "{},",
                "{a:1}",
                "{'a':1}",
                "{\"a\":01}",
                "{\"a\":NaN}",
                "{\"a\":1,}",
                "{\"a\":\"\\x\"}",
                "{\"a\":\"\n\"}",
                "{}//",
                "{}\0",
                "{\0}\0",
                "\u00ef\u00bb\u00bf{}",
                "{\"a\":\"\u00ff\"}",
                "{\"\u00c0\u00af\":1}",
                "{\"a\":\"\u00ed\u00a0\u0080\"}"
            })
    void onlyOneObjectInUtf8IsADocument(String bytes) {
        assertThatThrownBy(() -> DocumentRoutes.check(bytes.getBytes(ISO_8859_1)))
                .isInstanceOfSatisfying(
                        Problem.class, it -> assertThat(it.code()).isEqualTo("invalid-document"));
    }

    @Test
    void noLimitOfTheParserRefusesAValidDocument() {
        for (String document : List.of(
                "{}",
                "{\"a\":1,\"a\":2,\"b\":\"\\ud800é🍷\\u0000\"}",
                "{\"\\ud800\":1,\"a\\uDC00\":{\"\\uD83C\\n\":\"\\\\ud\"}}",
                "{\"\\ud800\":\"" + "x".repeat(100_000) + "\"}",
                "{\"a\":" + "[".repeat(500_000) + "]".repeat(500_000) + "}",
                "{\"a\":" + "9".repeat(1_000_000) + "e999999999999}",
                "{\"" + "k".repeat(1_000_000) + "\":1}")) {
            assertThat(DocumentRoutes.check((" " + document + "\n").getBytes(UTF_8))
                            .bytes())
                    .isEqualTo(document.getBytes(UTF_8));
        }
    }

    @Property(tries = 20_000)
    void aDamagedDocumentPassesExactlyIfAPlainParserTakesIt(@ForAll @IntRange(max = 52) int at, @ForAll byte damage) {
        byte[] bytes = "{\"é\": [1, -2.5e3, true, null], \"b\": {\"🍷\": \"x\\n\"}}  ".getBytes(UTF_8);
        bytes[at] = damage;
        boolean passes = true;
        try {
            DocumentRoutes.check(bytes);
        } catch (Problem problem) {
            passes = false;
        }
        assertThat(passes).isEqualTo(isObject(bytes));
    }

    private static final ObjectMapper PLAIN = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    private static boolean isObject(byte[] bytes) {
        try {
            return PLAIN.readTree(
                            UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString())
                    .isObject();
        } catch (IOException e) {
            return false;
        }
    }

    @Test
    void aKeyIsMeasuredInBytesAndMustBeWholeCharacters() {
        assertThat(InputValidation.key("🍷".repeat(256)).bytes()).hasSize(1024);
        for (String key : List.of("", "🍷".repeat(256) + "x", "\ud83c", "a\udf77b")) {
            assertThatThrownBy(() -> InputValidation.key(key)).isInstanceOf(Problem.class);
        }
    }

    @Property
    void aDamagedCursorIsRefused(@ForAll @IntRange(max = 100) int at, @ForAll char damage) {
        char[] cursor = CURSORS.seal(new Position(TABLE, new KeySpan(new Key(5, "a key"), Key.first(7))).toString())
                .toCharArray();
        if (cursor[at % cursor.length] != damage) {
            cursor[at % cursor.length] = damage;
            assertThatThrownBy(() -> CURSORS.open(new String(cursor))).isInstanceOf(Problem.class);
        }
    }

    @Property
    void aForgedCursorIsAPositionOrARefusal(@ForAll String forged) {
        try {
            assertThat(Position.parse(TABLE, CURSORS.open(CURSORS.seal(forged)))
                            .span()
                            .isEmpty())
                    .isFalse();
        } catch (Problem problem) {
            assertThat(problem.code()).isEqualTo("invalid-cursor");
        }
    }

    @Test
    void aCursorBelongsToOneTable() {
        assertThatThrownBy(() -> new Cursors("docs of answers").open(CURSORS.seal("0 1 ")))
                .isInstanceOf(Problem.class);
    }

    @Test
    void aPageCanEndBetweenKeysOfOneHash() {
        Position rest = new Position(TABLE, KeySpan.ALL.beyond(KeySpan.ALL.cutAfter(new Key(5, "a b"))));

        assertThat(Position.parse(TABLE, rest.toString())).isEqualTo(rest);
        assertThat(rest.span().contains(new Key(5, "a b"))).isFalse();
        assertThat(rest.span().contains(new Key(5, "c"))).isTrue();
    }
}
