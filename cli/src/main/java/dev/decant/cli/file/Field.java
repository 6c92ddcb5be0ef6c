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
            while (hasFields && !parser.nextValue().isStructEnd()) {
                String name = parser.currentName() == null ? String.valueOf(fields.size()) : parser.currentName();
                JsonToken kind = parser.currentToken();
                int from = (int) parser.currentTokenLocation().getCharOffset();
                parser.skipChildren().finishToken();
                fields.add(new Field(
                        name, kind, json, from, (int) parser.currentLocation().getCharOffset()));
            }
        }
        return fields;
    }

    String json() {
        return source.substring(from, to);
    }

    /** Of a string or a number. */
    String text() throws IOException {
        try (JsonParser parser = JsonText.PARSERS.createParser(json())) {
            parser.nextToken();
            return parser.getText();
        }
    }
}
