package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The client's JSON: tolerant of fields that a newer server adds, and exact with documents. */
final class Json {
    /** Whatever fits in a document must be readable, however long its numbers or deep its nesting. */
    static final int DOCUMENT_BYTES = 1 << 20;

    /** Of a backslash, after which no escape begins, or of a character by its code. */
    private static final Pattern ESCAPE = Pattern.compile("\\\\(?:\\\\|u(\\p{XDigit}{4})?)");

    /** Of a character that is no surrogate. */
    private static final Pattern PLAIN_CODE = Pattern.compile("(?![dD][89a-fA-F])\\p{XDigit}{4}");

    static final ObjectMapper MAPPER = JsonMapper.builder(JsonFactory.builder()
                    // The shared table of field names gives up when many collide in its hash, as a document's may.
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(DOCUMENT_BYTES)
                            .maxNumberLength(DOCUMENT_BYTES)
                            .maxNameLength(DOCUMENT_BYTES)
                            .build())
                    .streamWriteConstraints(StreamWriteConstraints.builder()
                            .maxNestingDepth(DOCUMENT_BYTES)
                            .build())
                    .build())
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
            .build();

    private Json() {}

    static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonParser parser(byte[] json) throws IOException {
        return parser(new String(json, UTF_8));
    }

    private static JsonParser parser(String json) throws IOException {
        return MAPPER.createParser(charsOf(json));
    }

    private static char[] charsOf(String json) {
        return (hasOddEscape(json) ? ESCAPE.matcher(json).replaceAll(Json::forJackson) : json).toCharArray();
    }

    /** It looks only where one may begin, as the pattern takes milliseconds to search a whole page. */
    private static boolean hasOddEscape(String json) {
        for (int at = json.indexOf("\\u"); at >= 0; at = json.indexOf("\\u", at + 2)) {
            if (!PLAIN_CODE.matcher(json).region(at + 2, json.length()).lookingAt()) {
                return true;
            }
        }
        return false;
    }

    /**
     * A name in a document may have half a surrogate pair. Newer Jacksons refuse its escape, but take it spelt out. And
     * some take any letter for a hex digit whose low byte is one.
     */
    private static String forJackson(MatchResult escape) {
        if (escape.group().endsWith("u")) {
            throw new IllegalArgumentException("a document must be JSON: an escape lacks its four hex digits");
        }
        char code = escape.group(1) == null ? '\\' : (char) Integer.parseInt(escape.group(1), 16);
        return Character.isSurrogate(code) ? String.valueOf(code) : "$0";
    }

    static <T> T read(byte[] json, Class<T> type) {
        char[] text = charsOf(new String(json, UTF_8));
        try (JsonParser parser = MAPPER.createParser(text)) {
            return MAPPER.readerFor(type).withAttribute(Verbatim.class, text).readValue(parser);
        } catch (IOException e) {
            throw new UncheckedIOException("the answer is not a " + type.getSimpleName(), e);
        }
    }

    /** Text that is spliced into a batch must be one whole value, or it could change the ops around it. */
    static String requireOneValue(String json) {
        try (JsonParser parser = parser(Request.wellFormed(json))) {
            if (parser.nextToken() == null || parser.skipChildren().nextToken() != null) {
                throw new IllegalArgumentException("a document must be exactly one JSON value");
            }
            return json;
        } catch (IOException e) {
            throw new IllegalArgumentException("a document must be JSON", e);
        }
    }

    /**
     * The text of an object's own field, if that is a string or a whole number, and neither it nor one of the others comes
     * twice. Otherwise null.
     */
    static @Nullable String keyIn(String json, String field, String... others) {
        try (JsonParser parser = parser(json)) {
            String key = null;
            Set<String> seen = new HashSet<>();
            boolean isObject = parser.nextToken() == JsonToken.START_OBJECT;
            while (isObject && parser.nextToken() == JsonToken.FIELD_NAME) {
                String name = parser.currentName();
                JsonToken value = parser.nextToken();
                if ((name.equals(field) || Arrays.asList(others).contains(name)) && !seen.add(name)) {
                    return null;
                }
                if (name.equals(field) && (value == JsonToken.VALUE_STRING || value == JsonToken.VALUE_NUMBER_INT)) {
                    key = parser.getText();
                }
                parser.skipChildren();
            }
            return key;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Reads a value as its JSON text. Numbers keep their digits, where a tree would round them to doubles. */
    static final class Verbatim extends JsonDeserializer<String> {
        @Override
        public String deserialize(JsonParser in, DeserializationContext context) throws IOException {
            if (!in.currentToken().isStructStart()
                    || !(context.getAttribute(Verbatim.class) instanceof char[] source)) {
                return spell(in);
            }
            int from = (int) in.currentLocation().getCharOffset() - 1;
            int to = (int) in.skipChildren().currentLocation().getCharOffset();
            String plain = withoutBlanks(source, from, to);
            if (plain != null) {
                return plain;
            }
            try (JsonParser again = MAPPER.createParser(source, from, to - from)) {
                again.nextToken();
                return spell(again);
            }
        }

        /** A quick way to what {@link #spell} gives, for valid JSON. Null if that might spell a character otherwise. */
        private static @Nullable String withoutBlanks(char[] source, int from, int to) {
            char[] kept = new char[to - from];
            int length = 0;
            boolean isInString = false;
            for (int at = from; at < to; at++) {
                char next = source[at];
                if (next == '\\') {
                    next = source[++at];
                    if (next == 'u') {
                        next = (char) Integer.parseInt(new String(source, at + 1, 4), 16);
                        at += 4;
                        if (next < ' ' || next == '"' || next == '\\' || Character.isSurrogate(next)) {
                            return null;
                        }
                    } else if (next != '/') {
                        kept[length++] = '\\';
                    }
                } else if (next == '"') {
                    isInString = !isInString;
                } else if (Character.isSurrogate(next)) {
                    return null;
                }
                if (isInString || next > ' ') {
                    kept[length++] = next;
                }
            }
            return new String(kept, 0, length);
        }

        private static String spell(JsonParser in) throws IOException {
            var text = new StringWriter();
            try (JsonGenerator out = MAPPER.createGenerator(text)) {
                do {
                    JsonToken token = in.currentToken();
                    if (token.isNumeric()) {
                        out.writeNumber(in.getText());
                    } else {
                        out.copyCurrentEvent(in);
                    }
                } while (!out.getOutputContext().inRoot() && in.nextToken() != null);
            }
            return escapeLoneSurrogates(text.toString());
        }

        private static boolean hasSurrogate(String json) {
            for (int i = 0; i < json.length(); i++) {
                if (Character.isSurrogate(json.charAt(i))) {
                    return true;
                }
            }
            return false;
        }

        /** JSON may spell half a surrogate pair as an escape, and only as an escape can it be written out again. */
        private static String escapeLoneSurrogates(String json) {
            if (!hasSurrogate(json)) {
                return json;
            }
            var escaped = new StringBuilder(json.length());
            json.codePoints().forEach(c -> {
                if (Character.getType(c) == Character.SURROGATE) {
                    escaped.append(String.format("\\u%04x", c));
                } else {
                    escaped.appendCodePoint(c);
                }
            });
            return escaped.toString();
        }
    }
}
