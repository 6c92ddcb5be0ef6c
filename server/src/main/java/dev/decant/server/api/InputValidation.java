package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.config.Durations;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Key;
import dev.decant.server.http.ApiCall;
import dev.decant.server.http.Problem;
import dev.decant.server.json.RawJson;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The rules for what clients send, which single calls and batches share. */
final class InputValidation {
    static final int KEY_BYTES = 1024;
    static final int DOCUMENT_BYTES = Change.DOCUMENT_BYTES;

    /** Patches of several sites can together make a document larger than any one of them would. */
    static final int MERGED_BYTES = 16 << 20;

    static final String DOCUMENT_TOO_LARGE = "document-too-large";
    static final String TABLE_ID = "tableId";
    static final Duration USUAL_RETAIN = Duration.ofHours(24);

    static final Duration USUAL_WAIT = Duration.ofSeconds(1);

    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);
    private static final int SEPARATOR_BYTES = 16;
    private static final int LARGEST_PAGE = 1000;
    private static final int USUAL_PAGE = 100;

    private InputValidation() {}

    static Key key(@Nullable String text) {
        return Key.of(keyText("key", text));
    }

    /** @param what a key, or a prefix of keys */
    static String keyText(String what, @Nullable String text) {
        // Half of a surrogate pair would be stored as "?", and so land on another client's key.
        if (text == null || text.isEmpty() || !isWellFormed(text) || text.getBytes(UTF_8).length > KEY_BYTES) {
            throw Problem.invalid(
                    what.equals("key") ? "invalid-key" : "invalid-prefix",
                    "a " + what + " must be 1 to 1,024 bytes of well-formed UTF-8");
        }
        return text;
    }

    /** Empty for none. */
    static String separator(@Nullable String text) {
        if (text != null && (text.isEmpty() || !isWellFormed(text) || text.getBytes(UTF_8).length > SEPARATOR_BYTES)) {
            throw Problem.invalid("invalid-body", "keySeparator must be 1 to 16 bytes of well-formed UTF-8");
        }
        return text == null ? "" : text;
    }

    static RawJson json(byte[] text) {
        return orInvalid("invalid-document", () -> RawJson.parse(text, json -> RawJson.skip(text, json)));
    }

    static RawJson document(byte[] text, int mostBytes) {
        return document(json(text), mostBytes);
    }

    static RawJson document(@Nullable RawJson value) {
        return document(value, DOCUMENT_BYTES);
    }

    static RawJson document(@Nullable RawJson value, int mostBytes) {
        if (value == null || !value.isObject()) {
            throw Problem.invalid("invalid-document", "a document must be one JSON object");
        }
        if (value.length() > mostBytes) {
            throw tooLarge();
        }
        if (!value.isUtf8()) {
            throw Problem.invalid("invalid-document", "a document must be well-formed UTF-8");
        }
        return value;
    }

    /** A document's text, given as one JSON string so that every byte of it survives. */
    static RawJson documentIn(@Nullable RawJson string) {
        // Each byte of a document takes at most one escape of six.
        if (string != null && string.length() > 6L * MERGED_BYTES + 2) {
            throw tooLarge();
        }
        byte[] text = Optional.ofNullable(string)
                .flatMap(RawJson::text)
                .filter(InputValidation::isWellFormed)
                .orElseThrow(() -> Problem.invalid("invalid-document", "give the document's text as a string"))
                .getBytes(UTF_8);
        if (text.length > MERGED_BYTES) {
            throw tooLarge();
        }
        document(text, MERGED_BYTES);
        return new RawJson(text, 0, text.length);
    }

    static DocumentVersion version(String text) {
        return DocumentVersion.parse(text)
                .orElseThrow(() -> Problem.invalid("invalid-version", "give a version just as a server showed it"));
    }

    static boolean flag(ApiCall call, String name) {
        String value = call.query(name).orElse("false");
        if (!value.equals("true") && !value.equals("false")) {
            throw Problem.invalid("invalid-" + name, name + " must be true or false");
        }
        return value.equals("true");
    }

    private static Problem tooLarge() {
        return new Problem(413, DOCUMENT_TOO_LARGE, "send a document of at most " + DOCUMENT_BYTES + " bytes");
    }

    private static boolean isWellFormed(String text) {
        for (int at = 0; at < text.length(); ) {
            int point = text.codePointAt(at);
            if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
                return false;
            }
            at += Character.charCount(point);
        }
        return true;
    }

    static <T> T orInvalid(String code, Supplier<T> parse) {
        try {
            return parse.get();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid(code, e.getMessage());
        }
    }

    /** The path's table, and only the one with the query's {@code tableId} if there is one. */
    static TableRef table(ApiCall call) {
        return table(call.table(), call.query(TABLE_ID));
    }

    static TableRef table(String name, Optional<String> id) {
        return orInvalid("invalid-table-id", () -> TableRef.parse(name, id));
    }

    static int limit(ApiCall call) {
        return call.query("limit", 1, LARGEST_PAGE, USUAL_PAGE);
    }

    static Duration waitOf(ApiCall call, Duration otherwise) {
        Duration wait = orInvalid(
                "invalid-wait", () -> call.query("wait").map(Durations::parse).orElse(otherwise));
        if (wait.compareTo(LONGEST_WAIT) > 0) {
            throw Problem.invalid("invalid-wait", "wait must be at most 30s");
        }
        return wait;
    }
}
