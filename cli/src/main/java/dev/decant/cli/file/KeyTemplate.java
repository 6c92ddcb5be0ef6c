package dev.decant.cli.file;

import com.fasterxml.jackson.core.JsonPointer;
import dev.decant.cli.terminal.ExitCode;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How a record's key is made of its fields: one field, or a text such as {@code {product}/{time}}.
 *
 * @param texts what stands before each field, and after the last
 */
record KeyTemplate(List<String> texts, List<JsonPointer> fields) {
    private static final Pattern PIECE = Pattern.compile("\\{\\{|}}|\\{([^{}]+)}|[^{}]+");

    /** A field is a name, or a JSON pointer if it begins with a slash. A doubled brace stands for itself. */
    static KeyTemplate parse(String given) {
        if (!given.contains("{")) {
            return new KeyTemplate(List.of("", ""), List.of(pointerTo(given)));
        }
        List<String> texts = new ArrayList<>();
        List<JsonPointer> fields = new ArrayList<>();
        var text = new StringBuilder();
        Matcher piece = PIECE.matcher(given);
        for (int at = 0; at < given.length(); at = piece.end()) {
            if (!piece.region(at, given.length()).lookingAt()) {
                throw ExitCode.USAGE.because(
                        "--key " + JsonText.shown(given)
                                + " has a brace that encloses no field. Write it like '{product}/{time}', and double a brace of the key itself");
            }
            if (piece.group(1) == null) {
                text.append(piece.group().matches("[{}]{2}") ? piece.group().substring(1) : piece.group());
            } else {
                texts.add(text.toString());
                text.setLength(0);
                fields.add(pointerTo(piece.group(1)));
            }
        }
        if (fields.isEmpty()) {
            throw ExitCode.USAGE.because("--key " + JsonText.shown(given) + " names no field");
        }
        texts.add(text.toString());
        return new KeyTemplate(texts, fields);
    }

    private static JsonPointer pointerTo(String field) {
        return JsonPointer.compile(
                field.startsWith("/") ? field : "/" + field.replace("~", "~0").replace("/", "~1"));
    }

    /** @param values one for each field */
    String keyOf(List<String> values) {
        var key = new StringBuilder(texts.get(0));
        for (int i = 0; i < values.size(); i++) {
            key.append(values.get(i)).append(texts.get(i + 1));
        }
        return key.toString();
    }

    /** Those that a CSV file must have. */
    List<String> columns() {
        return fields.stream().map(JsonPointer::getMatchingProperty).toList();
    }
}
