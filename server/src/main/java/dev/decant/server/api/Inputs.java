package dev.decant.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.core.catalog.TableRef;
import dev.decant.core.row.Key;
import dev.decant.server.http.Call;
import dev.decant.server.http.Problem;
import dev.decant.server.json.RawJson;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** The rules for what clients send, which single calls and batches share. */
final class Inputs {
    static final int KEY_BYTES = 1024;
    static final int DOCUMENT_BYTES = 1 << 20;
    static final String DOCUMENT_TOO_LARGE = "document-too-large";
    static final String TABLE_ID = "tableId";
    static final Duration USUAL_RETAIN = Duration.ofHours(24);

    private static final int LARGEST_PAGE = 1000;
    private static final int USUAL_PAGE = 100;

    private Inputs() {}

    static Key key(String text) {
        // Half of a surrogate pair would be stored as "?", and so land on another client's key.
        if (text == null
                || text.isEmpty()
                || text.codePoints().anyMatch(c -> c >= Character.MIN_SURROGATE && c <= Character.MAX_SURROGATE)
                || text.getBytes(UTF_8).length > KEY_BYTES) {
            throw Problem.invalid("invalid-key", "a key must be 1 to 1,024 bytes of well-formed UTF-8");
        }
        return Key.of(text);
    }

    static RawJson document(RawJson value) {
        if (value == null || !value.isObject()) {
            throw Problem.invalid("invalid-document", "a document must be one JSON object");
        }
        if (value.length() > DOCUMENT_BYTES) {
            throw new Problem(413, DOCUMENT_TOO_LARGE, "send a document of at most " + DOCUMENT_BYTES + " bytes");
        }
        if (!value.isUtf8()) {
            throw Problem.invalid("invalid-document", "a document must be well-formed UTF-8");
        }
        return value;
    }

    static <T> T orInvalid(String code, Supplier<T> parse) {
        try {
            return parse.get();
        } catch (IllegalArgumentException e) {
            throw Problem.invalid(code, e.getMessage());
        }
    }

    /** The path's table, and only the one with the query's {@code tableId} if there is one. */
    static TableRef table(Call call) {
        return table(call.table(), call.query(TABLE_ID));
    }

    static TableRef table(String name, Optional<String> id) {
        return orInvalid("invalid-table-id", () -> TableRef.parse(name, id));
    }

    static int limit(Call call) {
        return call.query("limit", 1, LARGEST_PAGE, USUAL_PAGE);
    }
}
