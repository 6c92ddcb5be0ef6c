package dev.decant.cli.file;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** A member of a JSON object, or an element of an array under its index, with where its value lies in the text. */
record Field(String name, JsonToken kind, String source, int from, int to) {
    /** In order, and with all that share a name. A value that is no object or array has none. */
    static List<Field> allOf(String json) throws IOException {
        List<Field> fields = new ArrayList<>();
        try (JsonParser parser = JsonText.PARSERS.createParser(JsonText.withoutEscapedSurrogates(json))) {
            boolean hasFields = parser.nextToken().isStructStart();
            while (hasFields && !parser.nextToken().isStructEnd()) {
                String name = String.valueOf(fields.size());
                if (parser.hasToken(JsonToken.FIELD_NAME)) {
                    name = nameIn(json, parser);
                }
                JsonToken kind = parser.currentToken();
                int from = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                fields.add(new Field(
                        name, kind, json, from, (int) parser.currentLocation().getCharOffset()));
            }
        }
        return fields;
    }

    /** Moves on to the value. Where the parser was shown other escapes, the name is read again from the real text. */
    private static String nameIn(String json, JsonParser parser) throws IOException {
        String shown = parser.currentName();
        int from = (int) parser.currentTokenLocation().getCharOffset();
        parser.nextToken();
        int to = (int) parser.currentTokenLocation().getCharOffset();
        return json.startsWith(shown, from + 1) ? shown : textOf(json.substring(from, to));
    }

    String json() {
        return source.substring(from, to);
    }

    /** Of a string or a number. */
    String text() throws IOException {
        return textOf(json());
    }

    private static String textOf(String json) throws IOException {
        try (JsonParser parser = JsonText.PARSERS.createParser(json)) {
            parser.nextToken();
            return parser.getText();
        }
    }
}
