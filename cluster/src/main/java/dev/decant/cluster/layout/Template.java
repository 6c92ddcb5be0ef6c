package dev.decant.cluster.layout;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A text resource of this package, with {@code ${name}} for each value. */
public final class Template {
    private static final Pattern BLANK = Pattern.compile("\\$\\{(\\w+)}");

    private final String resource;
    private final Map<String, Object> values = new HashMap<>();

    public Template(String resource) {
        this.resource = resource;
    }

    public Template with(String name, Object value) {
        values.put(name, value);
        return this;
    }

    public String text() {
        try (InputStream in = Template.class.getResourceAsStream(resource)) {
            return BLANK.matcher(new String(in.readAllBytes(), StandardCharsets.UTF_8))
                    .replaceAll(blank -> Matcher.quoteReplacement(valueOf(blank.group(1))));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private String valueOf(String name) {
        return Objects.requireNonNull(values.get(name), () -> resource + " needs " + name)
                .toString();
    }
}
