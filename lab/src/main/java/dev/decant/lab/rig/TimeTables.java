package dev.decant.lab.rig;

import dev.decant.protocol.port.FillStage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Says in Markdown where one batch's time went on the machines that took its files. Held time is left out everywhere. */
final class TimeTables {
    private static final int LAST_SHOWN = 3;
    private static final int THREADS_SHOWN = 8;

    private final BatchTimeline batch;
    private final List<MachineUse> machines;
    private final Map<String, Double> filled;
    private final List<String> lines = new ArrayList<>();

    private TimeTables(BatchTimeline batch, List<MachineUse> machines) {
        this.batch = batch;
        this.machines = machines;
        this.filled = finished(NodeTime.INGESTED, batch.promoted());
    }

    static String of(BatchTimeline batch, List<MachineUse> machines) {
        TimeTables tables = new TimeTables(batch, machines);
        tables.lines.add("## %s: %.0f MB in %.1f s, and %.0f s of disk work"
                .formatted(batch.name(), batch.bytes() / 1e6, batch.secondsToPromote(), batch.secondsOfDiskWork()));
        tables.phases();
        if (!tables.filled.isEmpty()) {
            tables.shares();
            tables.lastMachines();
            tables.stages();
            tables.threads();
        }
        return String.join("\n", tables.lines) + "\n";
    }

    private Map<String, Double> finished(String figure, double end) {
        Map<String, Double> times = new TreeMap<>();
        machines.forEach(use ->
                NodeTime.until(use, batch, end).finished(figure).ifPresent(second -> times.put(use.name(), second)));
        return times;
    }

    private void phases() {
        Map<String, Spread> phases = new TreeMap<>();
        batch.steps().forEach((step, spread) -> phases.put("moves are " + step, spread));
        Map<String, Double> compacted = finished(NodeTime.COMPACTED, (double) batch.diskWorkEnded());
        Map.of("machines have their files", filled, "machines have compacted", compacted)
                .forEach((phase, times) ->
                        phases.computeIfAbsent(phase, any -> times.isEmpty() ? null : Spread.of(times)));
        head("seconds until", "half", "90%", "the last", "which was");
        phases.entrySet().stream()
                .sorted(Comparator.comparingDouble(it -> it.getValue().last()))
                .forEach(it -> row(
                        it.getKey(),
                        batch.secondsUntil(it.getValue().half()),
                        batch.secondsUntil(it.getValue().nineInTen()),
                        batch.secondsUntil(it.getValue().last()),
                        it.getValue().lastOne()));
    }

    private void shares() {
        List<NodeTime> nodes = nodesUntil(Spread.of(filled).nineInTen());
        double cores = sum(nodes, NodeTime::coreSeconds);
        double seconds = sum(nodes, it -> it.seconds().size());
        double quiet = sum(nodes, it -> it.ifQuiet(UseProbe.COMPUTING) + it.ifQuiet(UseProbe.PACKETS));
        double busy = sum(nodes, it -> it.total(UseProbe.COMPUTING) + it.total(UseProbe.PACKETS));
        double own = sum(nodes, NodeTime::ownCpuBeyondQuiet);
        double waiting = sum(nodes, NodeTime::secondsWaitingForBudget);
        double without = sum(nodes, NodeTime::secondsWithoutWork);
        head("until 90% of the " + nodes.size() + " machines have their files", "share");
        share("cores serve clients, as in the quiet time", quiet / cores);
        share("cores compute for moves, in the node's threads", own / cores);
        share("cores work for moves outside the node: packets, tunnels and the kernel", (busy - quiet - own) / cores);
        share("cores wait for the host", sum(nodes, it -> it.total(UseProbe.STOLEN)) / cores);
        share("cores are idle", sum(nodes, it -> it.total(UseProbe.IDLE)) / cores);
        share("the disk is busy", sum(nodes, it -> it.total(UseProbe.DISK_BUSY)) / seconds);
        share("the same in the quiet time", sum(nodes, it -> it.ifQuiet(UseProbe.DISK_BUSY)) / seconds);
        share("a node has work that waits for its budget", waiting / seconds);
        share("a node works, and nothing waits for its budget", (seconds - waiting - without) / seconds);
        share("a node has no work, and waits for other machines", without / seconds);
    }

    private void lastMachines() {
        List<NodeTime> nodes = nodesUntil(batch.promoted()).stream()
                .sorted(Comparator.comparingDouble(
                        it -> filled.getOrDefault(it.use().name(), 0.0)))
                .toList();
        head(
                "until the last promotion",
                "has its files, s",
                "MB ingested",
                "MB sent",
                "MB read",
                "MB written",
                "CPU for moves, s",
                "budget, %",
                "waits for it, s",
                "no work, s",
                "stolen, %");
        machine("the first", nodes.get(0));
        machine("the median", nodes.get(nodes.size() / 2));
        nodes.subList(Math.max(0, nodes.size() - LAST_SHOWN), nodes.size()).forEach(it -> machine("late", it));
    }

    private void machine(String rank, NodeTime node) {
        row(
                rank + ", " + node.use().name(),
                batch.secondsUntil(filled.getOrDefault(node.use().name(), 0.0)),
                node.total(NodeTime.INGESTED) / 1e6,
                node.sentBeyondQuiet() / 1e6,
                node.beyondQuiet(UseProbe.DISK_READ) / 1e6,
                node.beyondQuiet(UseProbe.DISK_WRITTEN) / 1e6,
                node.ownCpuBeyondQuiet(),
                node.mean(NodeTime.BUDGET),
                node.secondsWaitingForBudget(),
                node.secondsWithoutWork(),
                100 * node.total(UseProbe.STOLEN) / node.coreSeconds());
    }

    /** A stage's seconds, over those of the batch, are the mean number of pieces that were in it. Held time counts in a piece's own. */
    private void stages() {
        List<NodeTime> all = machines.stream()
                .map(use -> NodeTime.until(use, batch, batch.promoted()))
                .toList();
        head(
                "a piece's stage",
                "times passed",
                "ms each",
                "pieces in it, median machine",
                "the most",
                "which was",
                "its ms each");
        for (FillStage stage : FillStage.values()) {
            String name = stage.name().toLowerCase(Locale.ROOT).replace('_', '-');
            ToDoubleFunction<NodeTime> seconds = it -> it.total(UseProbe.FILL + "seconds_total." + name);
            ToDoubleFunction<NodeTime> passed = it -> it.total(UseProbe.FILL + "passed_total." + name);
            List<NodeTime> met = all.stream()
                    .filter(it -> passed.applyAsDouble(it) > 0)
                    .sorted(Comparator.comparingDouble(seconds))
                    .toList();
            if (!met.isEmpty()) {
                NodeTime most = met.get(met.size() - 1);
                row(
                        name,
                        Math.round(sum(met, passed)),
                        1e3 * sum(met, seconds) / sum(met, passed),
                        seconds.applyAsDouble(met.get(met.size() / 2)) / batch.secondsToPromote(),
                        seconds.applyAsDouble(most) / batch.secondsToPromote(),
                        most.use().name(),
                        1e3 * seconds.applyAsDouble(most) / passed.applyAsDouble(most));
            }
        }
    }

    private void threads() {
        Map<String, Double> ran = new TreeMap<>();
        for (NodeTime node : nodesUntil(batch.promoted())) {
            node.use()
                    .namesBeginning(UseProbe.RAN)
                    .forEach(name ->
                            ran.merge(name.substring(UseProbe.RAN.length()), node.beyondQuiet(name), Double::sum));
        }
        head("threads, until the last promotion", "CPU beyond the quiet time's, µs a row");
        ran.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
                .limit(THREADS_SHOWN)
                .forEach(it -> row(it.getKey(), it.getValue() * 1e6 / batch.rows()));
    }

    private List<NodeTime> nodesUntil(double end) {
        return machines.stream()
                .filter(use -> filled.containsKey(use.name()))
                .map(use -> NodeTime.until(use, batch, end))
                .toList();
    }

    private static double sum(List<NodeTime> nodes, ToDoubleFunction<NodeTime> figure) {
        return nodes.stream().mapToDouble(figure).sum();
    }

    private void head(String... columns) {
        lines.add("");
        row((Object[]) columns);
        row(Stream.of(columns).map(any -> "---").toArray());
    }

    private void share(String what, double share) {
        row(what, Math.round(100 * share) + "%");
    }

    /** Numbers under 100 get one decimal. */
    private void row(Object... cells) {
        lines.add(Stream.of(cells)
                .map(cell -> cell instanceof Double number
                        ? (Math.abs(number) < 100 ? "%.1f".formatted(number) : "%.0f".formatted(number))
                        : cell.toString())
                .collect(Collectors.joining(" | ", "| ", " |")));
    }
}
