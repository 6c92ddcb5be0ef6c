package dev.decant.cli.file;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;

/** JSON as text. A document is never built up and written again, so that its numbers and escapes stay as they are. */
final class JsonText {
    static final int DOCUMENT_BYTES = 1 << 20;
    private static final int MOST_SHOWN = 60;

    /** Whatever fits in a document must be readable, however long its names and numbers or deep its nesting. */
    static final JsonFactory PARSERS = JsonFactory.builder()
            .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(DOCUMENT_BYTES)
                    .maxNumberLength(Integer.MAX_VALUE)
                    .maxNameLength(Integer.MAX_VALUE)
                    .maxStringLength(Integer.MAX_VALUE)
                    .build())
            .build();

    private JsonText() {}

    /** Jackson refuses a name that spells half a surrogate pair, as a document's may. This text has the same offsets. */
    static String withoutEscapedSurrogates(String json) {
        return json.replace("\\ud", "\\ue").replace("\\uD", "\\ue");
    }

    static String withoutSpacing(String json) {
        char[] text = json.toCharArray();
        int kept = 0;
        boolean isInString = false;
        boolean isEscaped = false;
        for (char c : text) {
            isInString ^= c == '"' && !isEscaped;
            isEscaped = c == '\\' && !isEscaped;
            if (isInString || c > ' ') {
                text[kept++] = c;
            }
        }
        return kept == text.length ? json : new String(text, 0, kept);
    }

    static String quoted(String text) {
        return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }

    /** A user's text for a message: short, and with nothing that a terminal would act on. */
    static String shown(String text) {
        return quoted(text.length() > MOST_SHOWN ? text.substring(0, MOST_SHOWN) + "..." : text);
    }
}
