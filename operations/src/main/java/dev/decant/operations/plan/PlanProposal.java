package dev.decant.operations.plan;

import dev.decant.mover.capacity.HumanUnits;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Moves with their reasons, on their way to being a plan file. */
public final class PlanProposal {
    /** @param to has runs only if the plan chooses its groups */
    record Line(TableSurvey.Table table, Storage to, String why) {
        String toText() {
            List<String> changes = new ArrayList<>();
            if (!to.placement().equals(table.primary().placement())) {
                changes.add("placement=" + PlacementName.shorten(to.placement()));
            }
            if (to.shards() != table.primary().shards()) {
                changes.add("shards=" + to.shards());
            }
            if (!to.runs().isEmpty()) {
                changes.add(IntStream.range(0, to.runs().size())
                        .mapToObj(run -> Group.nameOf(to.runs().get(run).group()) + ":" + to.shardsInRun(run))
                        .collect(Collectors.joining(",", "groups=", "")));
            }
            return padded(table.name(), 32) + padded(String.join(" ", changes), 20) + "id="
                    + table.ref().id() + " # " + HumanUnits.bytes(table.bytes()) + ", " + why;
        }

        /** A plan may have a line for every table, and a format would take most of its time. */
        private static String padded(String text, int width) {
            return text + " ".repeat(1 + Math.max(0, width - text.length()));
        }
    }

    private final List<String> notes = new ArrayList<>();
    private final Map<String, Line> lines = new LinkedHashMap<>();

    void note(String text) {
        notes.add("# " + text);
    }

    void add(TableSurvey.Table table, String placement, int shards, String why) {
        add(new Line(table, new Storage("", placement, shards), why));
    }

    /** In place of any line that its table has. */
    void add(Line line) {
        lines.put(line.table.name(), line);
    }

    Optional<Line> lineOf(TableSurvey.Table table) {
        return Optional.ofNullable(lines.get(table.name()));
    }

    public int moves() {
        return lines.size();
    }

    public long bytes() {
        return lines.values().stream().mapToLong(it -> it.table.bytes()).sum();
    }

    public String toText(String batch, Duration time) {
        List<String> text = new ArrayList<>();
        text.add("# %d moves, %s, about %s".formatted(moves(), HumanUnits.bytes(bytes()), HumanUnits.roughly(time)));
        text.addAll(notes);
        text.add("batch " + batch);
        lines.values().forEach(it -> text.add(it.toText()));
        return String.join("\n", text) + "\n";
    }
}
