package dev.decant.cli.file;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import org.apache.commons.codec.digest.DigestUtils;

/** Is the same for documents that are equal as JSON, whatever their spacing, escapes, spelling of numbers and order of fields. */
public record JsonDigest(long high, long low) {
    /** Parsing a longer number takes time that grows with the square of its digits, so it is compared as it is spelt. */
    private static final int LONGEST_NUMBER = 1_000;

    /** @param label the field's name that it stands under, if any */
    private record Container(String label, List<String> members) {}

    /** It keeps a stack of its own, as a document may be nested far deeper than a thread's stack allows. */
    public static JsonDigest of(String document) throws IOException {
        Deque<Container> open = new ArrayDeque<>();
        String label = "";
        try (JsonParser parser = JsonText.PARSERS.createParser(document)) {
            while (true) {
                JsonToken token = parser.nextToken();
                if (token == JsonToken.FIELD_NAME) {
                    label = counted(parser.currentName());
                    continue;
                }
                if (token.isStructStart()) {
                    open.push(new Container(label, new ArrayList<>()));
                } else if (token.isStructEnd()) {
                    Container done = open.pop();
                    JsonDigest digest = of(done.members, token == JsonToken.END_OBJECT);
                    if (open.isEmpty()) {
                        return digest;
                    }
                    open.element().members.add(done.label + "#" + digest.high + " " + digest.low);
                } else {
                    open.element().members.add(label + scalarAt(parser));
                }
                label = "";
            }
        } catch (JsonParseException halfASurrogatePair) {
            // Jackson refuses a name that spells one, as a document's may. Such a document is compared as it is spelt.
            return of(List.of(counted(JsonText.withoutSpacing(document))), false);
        }
    }

    private static String counted(String text) {
        return "\"" + text.length() + " " + text;
    }

    private static String scalarAt(JsonParser parser) throws IOException {
        String text = parser.getText();
        if (parser.hasToken(JsonToken.VALUE_STRING)) {
            return counted(text);
        }
        try {
            return parser.currentToken().isNumeric() && text.length() <= LONGEST_NUMBER
                    ? new BigDecimal(text).stripTrailingZeros().toString()
                    : text;
        } catch (NumberFormatException | ArithmeticException exponentIsTooLarge) {
            return text;
        }
    }

    /** Of the characters, as UTF-8 would make all halves of surrogate pairs alike. */
    private static JsonDigest of(List<String> members, boolean isObject) {
        if (isObject) {
            Collections.sort(members);
        }
        String all = (isObject ? "{" : "[") + String.join(",", members);
        ByteBuffer bytes = ByteBuffer.allocate(all.length() * Character.BYTES);
        bytes.asCharBuffer().put(all);
        ByteBuffer digest = ByteBuffer.wrap(DigestUtils.sha256(bytes.array()));
        return new JsonDigest(digest.getLong(), digest.getLong());
    }
}
