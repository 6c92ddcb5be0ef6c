package dev.decant.operations.plan;

import dev.decant.mover.capacity.HumanUnits;
import dev.decant.mover.config.Durations;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Moves with their reasons, on their way to being a plan file. */
public final class PlanProposal {
    /** A table that is too busy goes ahead of routine work. */
    private static final int PRIORITY_OF_BUSY = 5;

    /** @param to has runs only if the plan chooses its groups */
    record Line(TableSurvey.Table table, Storage to, String why, MoveReason reason) {
        Line(TableSurvey.Table table, Storage to, String why) {
            this(table, to, why, MoveReason.misplaced(table.primary()));
        }
    }

    /** A table that the plan would have moved, and why it does not. */
    public record LeftOut(String table, String why) {}

    private final TableSurvey survey;
    private final PlanScope scope;
    private final List<String> notes = new ArrayList<>();
    private final List<LeftOut> leftOut = new ArrayList<>();
    private final Map<String, Line> lines = new LinkedHashMap<>();
    private Predicate<Storage> isCramped = any -> false;
    private long bytes;

    PlanProposal(TableSurvey survey, PlanScope scope) {
        this.survey = survey;
        this.scope = scope;
    }

    void note(String text) {
        notes.add(text);
    }

    void leaveOut(TableSurvey.Table table, String why) {
        leftOut.add(new LeftOut(table.name(), why));
    }

    /** Whether the scope lets the table move at all. */
    boolean mayMove(TableSurvey.Table table) {
        return scope.covers(table) && scope.objectionTo(table).isEmpty();
    }

    /** In place of any line that its table has. False if the scope does not allow it. */
    boolean add(Line line) {
        long more = lines.containsKey(line.table.name()) ? 0 : line.table.bytes();
        Optional<String> objection = scope.objectionTo(line.table)
                .or(() -> Optional.of(line.to.placement())
                        .filter(scope.down()::contains)
                        .map(it -> "placement " + PlacementName.shorten(it) + " is down"))
                .or(() -> more > scope.maxBytes() - bytes
                        ? Optional.of(overBudget(more, scope.maxBytes() - bytes))
                        : Optional.empty());
        objection.ifPresentOrElse(why -> leaveOut(line.table, why), () -> {
            lines.put(line.table.name(), line);
            bytes += more;
        });
        return objection.isEmpty();
    }

    public static String overBudget(long bytes, long left) {
        return "it has %s, and %s are left of the budget"
                .formatted(HumanUnits.bytes(bytes), HumanUnits.bytes(Math.max(0, left)));
    }

    /** A move frees nothing while its old copy is retained, so the lines that leave such a storage retain none. */
    void freeAtOnce(Predicate<Storage> cramped) {
        long count = lines.values().stream()
                .filter(it -> cramped.test(it.table.primary()))
                .count();
        isCramped = cramped;
        if (count > 0) {
            note(count + " of these tables leave nodes that are nearly full, "
                    + (scope.retain().isEmpty()
                            ? "so their lines retain no old copy, and cannot be rolled back"
                            : "which gain no room until the old copies expire"));
        }
    }

    Optional<Line> lineOf(TableSurvey.Table table) {
        return Optional.ofNullable(lines.get(table.name()));
    }

    public List<LeftOut> leftOut() {
        return leftOut;
    }

    public int moves() {
        return lines.size();
    }

    public long bytes() {
        return bytes;
    }

    /** The disk that one site saves once the old copies are purged. It is negative if the tables take more. */
    public long savedBytes() {
        DiskCosts costs = new DiskCosts(survey);
        return lines.values().stream()
                .mapToLong(
                        it -> costs.savedBy(it.table.bytes(), it.table.primary().placement(), it.to.placement()))
                .sum();
    }

    public String toText(String batch, Duration time) {
        return toText(batch, time, level -> true);
    }

    /** @param hasReached it leaves out what some process could not read */
    public String toText(String batch, Duration time, Predicate<FormatLevel> hasReached) {
        List<String> text = new ArrayList<>();
        text.add("# %d moves, %s, about %s".formatted(moves(), HumanUnits.bytes(bytes()), HumanUnits.roughly(time)));
        long saved = savedBytes();
        if (saved != 0) {
            text.add("# once the old copies are purged, this %s about %s of disk in each site"
                    .formatted(saved > 0 ? "saves" : "takes", HumanUnits.bytes(Math.abs(saved))));
        }
        notes.forEach(it -> text.add("# " + it));
        leftOut.forEach(it -> text.add("# " + it.table + " is left out: " + it.why));
        text.add("batch " + batch);
        lines.values()
                .forEach(it -> text.add(padded(it.table.name(), 32) + padded(changesOf(it), 20)
                        + reasonOf(it, hasReached) + "id="
                        + it.table.ref().id() + " # " + HumanUnits.bytes(it.table.bytes()) + ", " + it.why));
        return String.join("\n", text) + "\n";
    }

    private static String reasonOf(Line line, Predicate<FormatLevel> hasReached) {
        MoveReason reason = hasReached.test(FormatLevel.V7) ? line.reason.from(line.table.primary()) : line.reason;
        return hasReached.test(FormatLevel.V5) ? "because=" + reason + " " : "";
    }

    private String changesOf(Line line) {
        Storage from = line.table.primary();
        Storage to = line.to;
        List<String> changes = new ArrayList<>();
        if (!to.placement().equals(from.placement())) {
            changes.add("placement=" + PlacementName.shorten(to.placement()));
        }
        if (to.shards() != from.shards()) {
            changes.add("shards=" + to.shards());
        }
        if (!to.runs().isEmpty()) {
            changes.add(IntStream.range(0, to.runs().size())
                    .mapToObj(run -> Group.nameOf(to.runs().get(run).group()) + ":" + to.shardsInRun(run))
                    .collect(Collectors.joining(",", "groups=", "")));
        }
        scope.retain()
                .or(() -> Optional.of(Duration.ZERO).filter(any -> isCramped.test(from)))
                .ifPresent(it -> changes.add("retain=" + (it.isZero() ? "0s" : Durations.format(it))));
        if (line.reason.kind() == MoveReason.Kind.HOT || line.reason.kind() == MoveReason.Kind.USED) {
            changes.add("priority=" + PRIORITY_OF_BUSY);
        }
        return String.join(" ", changes);
    }

    /** A plan may have a line for every table, and a format would take most of its time. */
    private static String padded(String text, int width) {
        return text + " ".repeat(1 + Math.max(0, width - text.length()));
    }
}
