package dev.decant.core.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.core.flow.Wire;
import dev.decant.core.port.ChangeLog.Mark;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** A mark in the log of each replica of a storage. Of a node that has none here, nothing is known. */
public record Marks(SortedMap<String, Mark> byNode) {
    public static final Marks NONE = new Marks(new TreeMap<>());

    public Optional<Mark> of(String node) {
        return Optional.ofNullable(byNode.get(node));
    }

    /** A short name that stands for just these marks. */
    public static UUID digest(Marks one, Marks other) {
        return UUID.nameUUIDFromBytes((one.byNode + " " + other.byNode).getBytes(UTF_8));
    }

    public Wire.Out write(Wire.Out out) {
        return out.list(
                byNode.entrySet(),
                (each, entry) -> each.text(entry.getKey())
                        .number(entry.getValue().log())
                        .number(entry.getValue().position()));
    }

    public static Marks read(Wire.In in) {
        SortedMap<String, Mark> byNode = new TreeMap<>();
        in.list(each -> Map.entry(each.text(), new Mark(each.number(), each.number())))
                .forEach(entry -> byNode.put(entry.getKey(), entry.getValue()));
        return new Marks(byNode);
    }
}
