package dev.decant.protocol.move;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.changes.LogMarks;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * What this site's fill has put in a mirror that was never promoted. A load reads one replica of the primary, and may reach
 * just one of the mirror. If the first is silent it may have lost its disk, and no quorum need show the row.
 */
record CancelledMirror(
        Ports ports, ProtocolLimits limits, Copier copier, MoveTask task, Storage primary, Storage mirror) {
    /** A range of one replica of the mirror. */
    private record Part(String node, HashRange range) {}

    /** Whether the primary has every row that was loaded. Where a replica of it is silent, that takes a carry from each of the mirror's. */
    CompletableFuture<Boolean> leavesNoLoadedRow() {
        return leavesNoLoadedRow(new HashSet<>());
    }

    private CompletableFuture<Boolean> leavesNoLoadedRow(Set<Part> carried) {
        return new ProofStore(ports, limits)
                .answeringWithoutLoss(task.table(), primary, mirror)
                .thenCompose(answering -> answering.byNode().isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : partsInDoubt(answering).thenCompose(parts -> carry(parts, carried)));
    }

    /** All nodes are asked again afterwards: either storage may have lost rows while the passes ran. */
    private CompletableFuture<Boolean> carry(List<Part> parts, Set<Part> carried) {
        if (parts.isEmpty() || !Safeguard.CARRY_FROM_EACH_REPLICA.holds()) {
            return CompletableFuture.completedFuture(true);
        }
        List<Part> rest = parts.stream().filter(it -> !carried.contains(it)).toList();
        Set<String> nodes = new TreeSet<>(parts.stream().map(Part::node).toList());
        return new FirstDisks(ports, task.table())
                .keptSinceFillBy(mirror, nodes)
                .thenCompose(kept -> {
                    // One that has lost its disk may first have passed the row on to another site's mirror.
                    boolean canTell = kept.containsAll(nodes);
                    return !canTell || rest.isEmpty()
                            ? CompletableFuture.completedFuture(canTell)
                            : Async.forEach(rest, MirrorSynchronizer.PASSES_AT_ONCE, this::salvage)
                                    .thenRun(() -> carried.addAll(rest))
                                    .thenCompose(ran -> leavesNoLoadedRow(carried));
                });
    }

    private CompletableFuture<?> salvage(Part part) {
        String label = RangePass.labelOf("salvage-" + part.node, part.range);
        return copier.run(
                new RangePass(
                        task.table(),
                        task.order().moveId(),
                        label,
                        RangePass.Kind.SALVAGE,
                        mirror,
                        primary,
                        part.range,
                        Optional.of(part.node)),
                task::isWanted);
    }

    private CompletableFuture<List<Part>> partsInDoubt(LogMarks answering) {
        return ports.changeLog()
                .replicas(primary)
                .thenCompose(replicas -> Async.map(
                        replicas.entrySet().stream()
                                .filter(it -> answering.of(it.getKey()).isEmpty())
                                .toList(),
                        silent -> ports.changeLog()
                                .replicas(mirror)
                                .thenApply(ofMirror -> partsBeside(silent.getKey(), silent.getValue(), ofMirror))))
                .thenApply(
                        parts -> parts.stream().flatMap(List::stream).distinct().toList());
    }

    /** But for the silent node's own: it has both copies of a row on one disk. So one node that is away holds up no cancel. */
    private List<Part> partsBeside(String silent, List<Integer> itsShards, Map<String, List<Integer>> ofMirror) {
        boolean sharesRing = PlacementName.parse(primary.placement())
                .ring()
                .equals(PlacementName.parse(mirror.placement()).ring());
        List<HashRange> inDoubt = rangesOf(primary, itsShards);
        List<Part> parts = new ArrayList<>();
        ofMirror.forEach((node, shards) -> {
            if (!sharesRing || !node.equals(silent)) {
                rangesOf(mirror, shards).stream()
                        .flatMap(held -> inDoubt.stream().map(held::within))
                        .filter(range -> !range.isEmpty())
                        .forEach(range -> parts.add(new Part(node, range)));
            }
        });
        return parts;
    }

    private static List<HashRange> rangesOf(Storage storage, List<Integer> shards) {
        return HashRange.union(shards.stream().map(storage::rangeOf).toList());
    }
}
