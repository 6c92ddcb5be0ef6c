package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import org.jspecify.annotations.Nullable;

/**
 * One document of a table.
 *
 * @param version compares as a plain string with the key's other versions: the greater wins
 * @param json the document's text
 * @param cell in an exact scan, what a restore needs beside the text of a document that is patched or expires. Otherwise null
 */
public record Document(
        @Nullable String key,
        @Nullable String version,

        @JsonProperty("doc") @JsonRawValue @JsonDeserialize(using = Json.Verbatim.class)
        String json,

        @Nullable String cell) {
    public Document(@Nullable String key, @Nullable String version, String json) {
        this(key, version, json, null);
    }

    /**
     * Reads {@code {"key", "version", "doc"}}, the form in a scan and in an export. What is left out is null. So is the
     * key unless it is a string or whole number, or if it or the document comes twice.
     */
    public static Document parse(String entry) {
        Document read = Json.read(Json.requireOneValue(entry).getBytes(UTF_8), Document.class);
        if (read == null) {
            throw new IllegalArgumentException("an entry must be a JSON object");
        }
        return new Document(Json.keyIn(entry, "key", "doc"), read.version(), read.json(), read.cell());
    }

    /** A document that has its key in one of its own fields. The key is null unless that is one string or whole number. */
    public static Document keyedBy(String field, String json) {
        return new Document(Json.keyIn(Json.requireOneValue(json), field), null, json);
    }

    /** The form that {@link #parse} reads. */
    public String toEntry() {
        return new String(Json.write(this), UTF_8);
    }
}
