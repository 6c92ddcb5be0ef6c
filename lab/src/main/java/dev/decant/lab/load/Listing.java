package dev.decant.lab.load;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The body of a batch's or a scan's answer, with each document left as bytes. The cursor is empty at the end. */
record Listing(List<Item> items, Optional<String> cursor) {

    record Item(int status, String code, String key, String version, byte[] doc) {}

    /** Empty if the body has not the API's form. */
    static Optional<Listing> parse(byte[] body) {
        try (JsonParser json = HttpAnswer.JSON.createParser(body)) {
            List<Item> items = null;
            Optional<String> cursor = Optional.empty();
            json.nextToken();
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                json.nextToken();
                switch (field) {
                    case "results", "docs" -> items = items(json, body);
                    case "cursor" -> cursor = Optional.ofNullable(json.getValueAsString());
                    default -> json.skipChildren();
                }
            }
            return items == null ? Optional.empty() : Optional.of(new Listing(items, cursor));
        } catch (IOException e) {
            return Optional.empty();
        }
    }

    private static List<Item> items(JsonParser json, byte[] body) throws IOException {
        List<Item> items = new ArrayList<>();
        while (json.nextToken() == JsonToken.START_OBJECT) {
            int status = 200;
            String code = "";
            String key = "";
            String version = "";
            byte[] doc = {};
            for (String field = json.nextFieldName(); field != null; field = json.nextFieldName()) {
                json.nextToken();
                switch (field) {
                    case "status" -> status = json.getIntValue();
                    case "code" -> code = json.getValueAsString("");
                    case "key" -> key = json.getValueAsString("");
                    case "version" -> version = json.getValueAsString("");
                    case "doc" -> doc = raw(json, body);
                    default -> json.skipChildren();
                }
            }
            items.add(new Item(status, code, key, version, doc));
        }
        return items;
    }

    private static byte[] raw(JsonParser json, byte[] body) throws IOException {
        int from = (int) json.currentTokenLocation().getByteOffset();
        json.skipChildren();
        return Arrays.copyOfRange(body, from, (int) json.currentLocation().getByteOffset());
    }
}
