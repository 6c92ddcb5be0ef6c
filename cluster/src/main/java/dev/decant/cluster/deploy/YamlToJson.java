package dev.decant.cluster.deploy;

import dev.decant.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;
import org.yaml.snakeyaml.reader.UnicodeReader;

/** Reads YAML with its aliases and merges. Jackson's reader would give an alias's name, and skip a second document. */
final class YamlToJson extends SafeConstructor {
    private static final Pattern ODD_SPACE = Pattern.compile("[\\p{Zs}\\p{Cf}&&[^ ]]");
    private static final Pattern COMMENT = Pattern.compile("(^|\\s)#.*");

    private YamlToJson(LoaderOptions options) {
        super(options);
    }

    /** @throws IllegalArgumentException with a message for the person who wrote the YAML */
    static byte[] convert(InputStream yaml) throws IOException {
        var options = new LoaderOptions();
        options.setAllowDuplicateKeys(false);
        try {
            String text = textOf(yaml);
            requirePlainSpaces(text);
            Object read = new Yaml(new YamlToJson(options)).load(text);
            if (!(read instanceof Map)) {
                throw new IllegalArgumentException((read == null ? "it is empty" : "it has no fields")
                        + ": begin with a copy of deploy/topology/small.yaml");
            }
            return Json.write(read);
        } catch (CharacterCodingException e) {
            throw new IllegalArgumentException("save it as UTF-8");
        } catch (YAMLException e) {
            throw new IllegalArgumentException(String.valueOf(e.getMessage()).strip());
        } catch (UncheckedIOException endless) {
            throw new IllegalArgumentException("an alias stands inside the very thing that it names");
        }
    }

    private static String textOf(InputStream yaml) throws IOException {
        var text = new StringWriter();
        new UnicodeReader(yaml).transferTo(text);
        return text.toString();
    }

    /** A space that was pasted from a web page looks like any other. To YAML it is a letter, so its own message would blame something else. */
    private static void requirePlainSpaces(String text) {
        List<String> lines = text.lines().toList();
        for (int line = 0; line < lines.size(); line++) {
            Matcher odd = ODD_SPACE.matcher(COMMENT.matcher(lines.get(line)).replaceFirst(""));
            if (odd.find()) {
                int character = odd.group().codePointAt(0);
                throw new IllegalArgumentException(
                        "line %d has the character U+%04X (%s): remove it, or type a plain space"
                                .formatted(line + 1, character, Character.getName(character)));
            }
        }
    }

    /**
     * Keys stay text, or a site that is called {@code no} would become one that is called {@code false}. So do values that look like
     * fractions or dates, of which a topology has none: a bucket's key {@code 12e345} would become "Infinity".
     */
    @Override
    protected void flattenMapping(MappingNode node) {
        node.getValue().stream()
                .map(NodeTuple::getKeyNode)
                .filter(key -> key instanceof ScalarNode && !key.getTag().equals(Tag.MERGE))
                .forEach(key -> key.setTag(Tag.STR));
        node.getValue().stream()
                .map(NodeTuple::getValueNode)
                .filter(value ->
                        value.getTag().equals(Tag.FLOAT) || value.getTag().equals(Tag.TIMESTAMP))
                .forEach(value -> value.setTag(Tag.STR));
        super.flattenMapping(node);
    }
}
