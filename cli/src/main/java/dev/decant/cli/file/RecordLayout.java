package dev.decant.cli.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import dev.decant.cli.file.Records.Found;
import dev.decant.client.Document;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Where a record has its key and its document. It checks their limits, as a server would only once later ones were stored. */
sealed interface RecordLayout {
    int KEY_BYTES = 1024;
    int FIELDS_SHOWN = 12;

    /** @throws BadRecord if the record is not laid out so */
    Document documentIn(Found record) throws IOException;

    /** The record is the document, and has its key inside. */
    record Bare(KeyTemplate key) implements RecordLayout {
        /** How mongoexport wraps an id. */
        private static final List<String> WRAPPERS = List.of("$oid", "$numberInt", "$numberLong", "$uuid");

        /** An empty field is refused even beside others, as it would give many records one key. */
        @Override
        public Document documentIn(Found record) throws IOException {
            List<String> values = new ArrayList<>();
            for (JsonPointer field : key.fields()) {
                Field found = fieldAt(record, field);
                String value = textOfKey(record.raw(), found);
                if (value.isEmpty() && key.fields().size() > 1) {
                    throw record.raw().bad("has nothing in " + JsonText.shown(found.name()) + " for its key");
                }
                values.add(validKey(record.raw(), value));
            }
            return new Document(
                    validKey(record.raw(), key.keyOf(values)), null, withinLimit(record.raw(), record.json()));
        }

        private static Field fieldAt(Found record, JsonPointer path) throws IOException {
            Field found = step(record.raw(), record.json(), path);
            for (JsonPointer rest = path.tail(); !rest.matches(); rest = rest.tail()) {
                found = step(record.raw(), found.json(), rest);
            }
            List<Field> inside = found.kind() == JsonToken.START_OBJECT ? Field.allOf(found.json()) : List.of();
            return inside.size() == 1 && WRAPPERS.contains(inside.get(0).name()) ? inside.get(0) : found;
        }

        private static Field step(RawRecord raw, String json, JsonPointer path) throws IOException {
            List<Field> fields = Field.allOf(json);
            Field found = only(raw, fields, path.getMatchingProperty());
            if (found == null) {
                throw raw.bad("has no " + JsonText.shown(path.getMatchingProperty()) + " for its key"
                        + (fields.isEmpty() ? "" : ", but has " + namesOf(fields)));
            }
            return found;
        }
    }

    /**
     * {@code {"key", "version", "doc"}}, as an export writes it.
     *
     * @param isExact whether the document is one string, as in a backup
     * @param takesOversize whether an exported document may be over the limit, as after the patches of several sites. A server may
     *     refuse it, which ends the import
     */
    record Entry(boolean isExact, boolean takesOversize) implements RecordLayout {
        private static final List<String> FIELDS = List.of("key", "version", "doc");
        private static final Pattern VERSION = Pattern.compile("\"[0-9a-f]{32}(?:[0-9a-f]{16})*+\"|null");
        private static final String ADVICE = ". If each record is a document, name its key with --key FIELD";

        @Override
        public Document documentIn(Found record) throws IOException {
            RawRecord raw = record.raw();
            List<Field> fields = Field.allOf(record.json());
            Field key = only(raw, fields, "key");
            Field version = only(raw, fields, "version");
            Field doc = only(raw, fields, "doc");
            if (key == null
                    || doc == null
                    || doc.kind() != (isExact ? JsonToken.VALUE_STRING : JsonToken.START_OBJECT)) {
                throw raw.bad("needs one \"key\" and one object \"doc\"" + ADVICE);
            }
            if (isExact) {
                Field cell = only(raw, fields, "cell");
                return new Document(
                        keyIn(raw, key),
                        version == null ? null : version.text(),
                        doc.json(),
                        cell == null ? null : cell.text());
            }
            List<Field> others = fields.stream().filter(Entry::isUsersOwn).toList();
            if (!others.isEmpty()) {
                throw raw.bad("has " + namesOf(others) + " beside \"key\" and \"doc\", which would be lost" + ADVICE);
            }
            String text = JsonText.withoutSpacing(doc.json());
            boolean isExported = version != null && version.kind() == JsonToken.VALUE_STRING;
            if (isExported && !takesOversize && isOversize(text)) {
                throw raw.bad("has a document of over 1 MiB, which an operator can import without --rejects");
            }
            return new Document(keyIn(raw, key), null, isExported ? text : withinLimit(raw, text));
        }

        private static boolean isUsersOwn(Field field) {
            return !FIELDS.contains(field.name())
                    || (field.name().equals("version")
                            && !VERSION.matcher(field.json()).matches());
        }
    }

    private static @Nullable Field only(RawRecord raw, List<Field> fields, String name) {
        Field found = null;
        for (Field field : fields) {
            if (field.name().equals(name)) {
                if (found != null) {
                    throw raw.bad("has " + JsonText.shown(name) + " twice");
                }
                found = field;
            }
        }
        return found;
    }

    private static String keyIn(RawRecord raw, Field field) throws IOException {
        return validKey(raw, textOfKey(raw, field));
    }

    private static String textOfKey(RawRecord raw, Field field) throws IOException {
        if (field.kind() != JsonToken.VALUE_STRING && field.kind() != JsonToken.VALUE_NUMBER_INT) {
            throw raw.bad("needs a string or a whole number in " + JsonText.shown(field.name())
                    + (field.kind().isStructStart()
                            ? ". For a key that lies deeper, give --key a pointer such as /a/b"
                            : ""));
        }
        return field.text();
    }

    private static String validKey(RawRecord raw, String key) {
        if (key.isEmpty()
                || key.getBytes(UTF_8).length > KEY_BYTES
                || !UTF_8.newEncoder().canEncode(key)) {
            throw raw.bad("needs a key of 1 to 1,024 bytes of UTF-8");
        }
        return key;
    }

    private static boolean isOversize(String document) {
        return document.getBytes(UTF_8).length > JsonText.DOCUMENT_BYTES;
    }

    private static String withinLimit(RawRecord raw, String document) {
        if (isOversize(document)) {
            throw raw.bad("has a document of over 1 MiB");
        }
        return document;
    }

    private static String namesOf(List<Field> fields) {
        return fields.stream()
                .limit(FIELDS_SHOWN)
                .map(Field::name)
                .map(JsonText::shown)
                .collect(joining(", "));
    }
}
