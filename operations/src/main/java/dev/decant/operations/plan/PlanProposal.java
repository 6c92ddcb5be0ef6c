package dev.decant.operations.plan;

import dev.decant.mover.capacity.HumanUnits;
import dev.decant.protocol.row.PlacementName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Moves with their reasons, on their way to being a plan file. */
public final class PlanProposal {
    private final List<String> notes = new ArrayList<>();
    private final List<String> lines = new ArrayList<>();
    private long bytes;

    void note(String text) {
        notes.add("# " + text);
    }

    void add(TableSurvey.Table table, String placement, int shards, String why) {
        String change = placement.equals(table.primary().placement())
                ? "shards=" + shards
                : "placement=" + PlacementName.shorten(placement);
        lines.add("%-32s %-20s id=%s # %s, %s"
                .formatted(table.name(), change, table.ref().id(), HumanUnits.bytes(table.bytes()), why));
        bytes += table.bytes();
    }

    public int moves() {
        return lines.size();
    }

    public long bytes() {
        return bytes;
    }

    public String toText(String batch, Duration time) {
        List<String> text = new ArrayList<>();
        text.add("# %d moves, %s, about %s".formatted(moves(), HumanUnits.bytes(bytes), HumanUnits.roughly(time)));
        text.addAll(notes);
        text.add("batch " + batch);
        text.addAll(lines);
        return String.join("\n", text) + "\n";
    }
}
