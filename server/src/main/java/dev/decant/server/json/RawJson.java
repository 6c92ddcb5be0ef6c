package dev.decant.server.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * One JSON value, as the bytes that a client sent.
 *
 * <p>The parser is shown the bytes as Latin-1, so that its offsets are offsets in bytes, and UTF-8 is checked apart.
 * Its own decoder would guess at UTF-16, skip a byte order mark, let overlong forms pass and keep clients' field names.
 */
public record RawJson(byte[] source, int from, int to) {
    /** A document of 1 MiB cannot go deeper, and a batch wraps it in three more levels. */
    private static final int DEEPEST = (1 << 19) + 3;

    private static final int SHORT_BYTES = 16 << 10;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(DEEPEST)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .build())
            .build();

    /** Takes the parser from the first token of a value to its last. */
    @FunctionalInterface
    public interface Reader<T> {
        T read(JsonParser parser) throws IOException;
    }

    /** @throws IllegalArgumentException unless the bytes are exactly one JSON value, with a message that says where */
    public static <T> T parse(byte[] source, Reader<T> reader) {
        byte[] shown = withoutEscapedSurrogates(source);
        try (JsonParser parser = shown.length <= SHORT_BYTES
                ? PARSERS.createParser(new String(shown, ISO_8859_1))
                : PARSERS.createParser(new InputStreamReader(new ByteArrayInputStream(shown), ISO_8859_1))) {
            if (parser.nextToken() == null) {
                throw new JsonParseException(parser, "the body is empty");
            }
            T value = reader.read(parser);
            if (parser.nextToken() != null) {
                throw new JsonParseException(parser, "there is more after the first value");
            }
            return value;
        } catch (JsonProcessingException e) {
            String where = e.getLocation() == null
                    ? ""
                    : " near byte " + e.getLocation().getCharOffset();
            throw new IllegalArgumentException("mend the JSON" + where + ": " + e.getOriginalMessage(), e);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * JSON lets a name spell half a surrogate pair, and stored documents have such names, but Jackson refuses them. So
     * it is shown the escape of another character, which leaves every offset and every mistake where it was.
     */
    private static byte[] withoutEscapedSurrogates(byte[] source) {
        byte[] shown = source;
        for (int at = 0; at < source.length - 2; at++) {
            if (source[at] == '\\' && source[at + 1] == 'u' && (source[at + 2] == 'd' || source[at + 2] == 'D')) {
                shown = shown == source ? source.clone() : shown;
                shown[at + 2] = 'e';
            }
        }
        return shown;
    }

    /** Moves over the value that begins at the parser's token. */
    public static RawJson skip(byte[] source, JsonParser parser) throws IOException {
        int from = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren().finishToken();
        return new RawJson(source, from, (int) parser.currentLocation().getCharOffset());
    }

    public int length() {
        return to - from;
    }

    public boolean isObject() {
        return source[from] == '{';
    }

    public boolean isUtf8() {
        ByteBuffer words = ByteBuffer.wrap(source);
        int at = from;
        while (to - at >= Long.BYTES && (words.getLong(at) & HIGH_BITS) == 0) {
            at += Long.BYTES;
        }
        while (at < to && source[at] >= 0) {
            at++;
        }
        return at == to || ByteBufUtil.isText(Unpooled.wrappedBuffer(source, at, to - at), UTF_8);
    }

    /** Nothing unless it is a string in UTF-8. Its escapes may still spell half of a surrogate pair. */
    public Optional<String> text() {
        if (source[from] != '"' || !isUtf8()) {
            return Optional.empty();
        }
        String inside = new String(source, from + 1, length() - 2, UTF_8);
        if (inside.indexOf('\\') < 0) {
            return Optional.of(inside);
        }
        try (JsonParser parser = PARSERS.createParser(new String(source, from, length(), UTF_8))) {
            return Optional.ofNullable(parser.nextTextValue());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public byte[] bytes() {
        return Arrays.copyOfRange(source, from, to);
    }
}
