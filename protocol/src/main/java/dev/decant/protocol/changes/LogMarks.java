package dev.decant.protocol.changes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.support.RecordCodec;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;

/** A mark in the log of each replica of a storage. Of a node that has none here, nothing is known. */
public record LogMarks(SortedMap<String, Mark> byNode) {
    public static final LogMarks NONE = new LogMarks(new TreeMap<>());

    public Optional<Mark> of(String node) {
        return Optional.ofNullable(byNode.get(node));
    }

    public boolean hasNodesOf(LogMarks other) {
        return byNode.keySet().containsAll(other.byNode.keySet());
    }

    public LogMarks only(Predicate<String> nodes) {
        SortedMap<String, Mark> some = new TreeMap<>(byNode);
        some.keySet().removeIf(nodes.negate());
        return new LogMarks(some);
    }

    /** For the same nodes, the marks from before they held any row. */
    public LogMarks atBeginning() {
        SortedMap<String, Mark> first = new TreeMap<>(byNode);
        first.replaceAll((node, mark) -> Mark.BEGINNING);
        return new LogMarks(first);
    }

    /** A short name that stands for just these marks. */
    public static UUID digest(LogMarks one, LogMarks other) {
        return UUID.nameUUIDFromBytes((one.byNode + " " + other.byNode).getBytes(UTF_8));
    }

    public RecordCodec.Out write(RecordCodec.Out out) {
        return out.list(
                byNode.entrySet(),
                (each, entry) -> each.text(entry.getKey())
                        .number(entry.getValue().log())
                        .number(entry.getValue().position()));
    }

    public static LogMarks read(RecordCodec.In in) {
        SortedMap<String, Mark> byNode = new TreeMap<>();
        in.list(each -> Map.entry(each.text(), new Mark(each.number(), each.number())))
                .forEach(entry -> byNode.put(entry.getKey(), entry.getValue()));
        return new LogMarks(byNode);
    }
}
