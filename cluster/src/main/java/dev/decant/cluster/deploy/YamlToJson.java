package dev.decant.cluster.deploy;

import dev.decant.server.json.Json;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import org.yaml.snakeyaml.LoaderOptions;
import org.yaml.snakeyaml.Yaml;
import org.yaml.snakeyaml.constructor.SafeConstructor;
import org.yaml.snakeyaml.error.YAMLException;
import org.yaml.snakeyaml.nodes.MappingNode;
import org.yaml.snakeyaml.nodes.NodeTuple;
import org.yaml.snakeyaml.nodes.ScalarNode;
import org.yaml.snakeyaml.nodes.Tag;

/** Reads YAML with its aliases and merges. Jackson's reader would give an alias's name, and skip a second document. */
final class YamlToJson extends SafeConstructor {
    private YamlToJson(LoaderOptions options) {
        super(options);
    }

    /** @throws IllegalArgumentException with a message for the person who wrote the YAML */
    static byte[] convert(InputStream yaml) {
        var options = new LoaderOptions();
        options.setAllowDuplicateKeys(false);
        try {
            return Json.write(new Yaml(new YamlToJson(options)).load(yaml));
        } catch (YAMLException e) {
            throw new IllegalArgumentException(
                    e.getCause() instanceof CharacterCodingException
                            ? "save it as UTF-8"
                            : String.valueOf(e.getMessage()).strip());
        } catch (UncheckedIOException endless) {
            throw new IllegalArgumentException("an alias stands inside the very thing that it names");
        }
    }

    /** Keys stay text, or a site that is called {@code no} would become one that is called {@code false}. */
    @Override
    protected void flattenMapping(MappingNode node) {
        node.getValue().stream()
                .map(NodeTuple::getKeyNode)
                .filter(key -> key instanceof ScalarNode && !key.getTag().equals(Tag.MERGE))
                .forEach(key -> key.setTag(Tag.STR));
        super.flattenMapping(node);
    }
}
