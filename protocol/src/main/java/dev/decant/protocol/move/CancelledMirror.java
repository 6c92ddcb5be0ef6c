package dev.decant.protocol.move;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.changes.LogMarks;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Gives the primary's quorum what this site has of a mirror that was never promoted. A load reads one replica of its source,
 * and may reach just one of the mirror, so no quorum need show the row. Each replica of the mirror is therefore read by
 * itself. For one that cannot be, or that has lost its disk, each replica of the source is.
 */
final class CancelledMirror {
    /** The worst comes last. */
    enum Outcome {
        CARRIED,
        /** But for a node that is away from a ring of both storages. It has both copies of a row on one disk. */
        BUT_FOR_A_NODE,
        IN_DOUBT
    }

    /** A range of one replica. */
    private record Part(Storage storage, String node, HashRange range) {}

    private final Ports ports;
    private final ProofStore proofs;
    private final Copier copier;
    private final MoveTask task;
    private final Storage source;
    private final Storage mirror;
    private final Map<String, Throwable> unread = new TreeMap<>();
    private final Set<Part> carried = new HashSet<>();

    CancelledMirror(Ports ports, ProtocolLimits limits, Copier copier, MoveTask task, Storage source, Storage mirror) {
        this.ports = ports;
        this.proofs = new ProofStore(ports, limits);
        this.copier = copier;
        this.task = task;
        this.source = source;
        this.mirror = mirror;
    }

    CompletableFuture<Outcome> carry() {
        return proofs.answeringWithoutLoss(task.table(), source, mirror)
                .thenCompose(answering -> answering.byNode().isEmpty()
                        ? CompletableFuture.completedFuture(Outcome.IN_DOUBT)
                        : partsOf(mirror)
                                .thenCompose(parts -> Async.forEach(
                                                parts, MirrorSynchronizer.PASSES_AT_ONCE, this::tryToSalvage)
                                        .thenCompose(tried -> askDisks(parts))));
    }

    private CompletableFuture<?> tryToSalvage(Part part) {
        return unread.containsKey(part.node)
                ? Async.done()
                : salvage(part).exceptionally(failure -> {
                    unread.put(part.node, failure);
                    return null;
                });
    }

    /** After the passes, during which either storage may have lost rows. */
    private CompletableFuture<Outcome> askDisks(List<Part> ofMirror) {
        Set<String> nodes = new TreeSet<>(ofMirror.stream().map(Part::node).toList());
        return new FirstDisks(ports, task.table())
                .keptSinceFillBy(mirror, nodes)
                .thenCompose(kept -> proofs.answeringWithoutLoss(task.table(), source, mirror)
                        .thenCompose(answering -> partsOf(source)
                                .thenCompose(ofSource -> fromSource(ofMirror, kept, ofSource, answering))));
    }

    private CompletableFuture<Outcome> fromSource(
            List<Part> ofMirror, Set<String> kept, List<Part> ofSource, LogMarks answering) {
        // One that has lost its disk may first have passed a row on to another site's mirror.
        List<Part> inDoubt = ofMirror.stream()
                .filter(it -> unread.containsKey(it.node) || !kept.contains(it.node))
                .toList();
        List<Part> silent =
                ofSource.stream().filter(it -> answering.of(it.node).isEmpty()).toList();
        Set<String> silentNodes = new TreeSet<>(silent.stream().map(Part::node).toList());
        if (answering.byNode().isEmpty() || silentNodes.stream().anyMatch(it -> mayHaveLoaded(it, silent, inDoubt))) {
            // A pass that failed on a sound node is worth another try, as a gathering would wait for the silent one.
            return kept.stream()
                    .sorted()
                    .filter(unread::containsKey)
                    .findFirst()
                    .map(node -> CompletableFuture.<Outcome>failedFuture(unread.get(node)))
                    .orElse(CompletableFuture.completedFuture(Outcome.IN_DOUBT));
        }
        List<HashRange> ranges =
                HashRange.union(inDoubt.stream().map(Part::range).toList());
        List<Part> rest = ofSource.stream()
                .filter(it -> !silentNodes.contains(it.node))
                .flatMap(it -> it.range.withinAny(ranges).stream().map(range -> new Part(source, it.node, range)))
                .filter(it -> !carried.contains(it))
                .toList();
        if (rest.isEmpty()) {
            boolean isAway = inDoubt.stream()
                    .map(Part::node)
                    .anyMatch(node -> !kept.contains(node) && (unread.containsKey(node) || silentNodes.contains(node)));
            return CompletableFuture.completedFuture(isAway && sharesRing() ? Outcome.BUT_FOR_A_NODE : Outcome.CARRIED);
        }
        return Async.forEach(rest, MirrorSynchronizer.PASSES_AT_ONCE, this::salvage)
                .thenRun(() -> carried.addAll(rest))
                .thenCompose(ran -> askDisks(ofMirror))
                // A damaged row of the primary may be why the move was cancelled.
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof CorruptRow
                        ? CompletableFuture.completedFuture(Outcome.IN_DOUBT)
                        : CompletableFuture.failedFuture(failure));
    }

    /** From another node. So one node that is away holds up no cancel. */
    private boolean mayHaveLoaded(String node, List<Part> ofSource, List<Part> ofMirror) {
        boolean holdsBoth = sharesRing();
        List<HashRange> elsewhere = HashRange.union(ofMirror.stream()
                .filter(it -> !(holdsBoth && it.node.equals(node)))
                .map(Part::range)
                .toList());
        return ofSource.stream()
                .anyMatch(it ->
                        it.node.equals(node) && !it.range.withinAny(elsewhere).isEmpty());
    }

    private boolean sharesRing() {
        return PlacementName.parse(source.placement())
                .ring()
                .equals(PlacementName.parse(mirror.placement()).ring());
    }

    private CompletableFuture<?> salvage(Part part) {
        return copier.run(
                new RangePass(
                        task.table(),
                        task.order().moveId(),
                        RangePass.labelOf("salvage-" + part.node, part.range),
                        RangePass.Kind.SALVAGE,
                        part.storage,
                        task.order().target().orElseThrow(),
                        part.range,
                        Optional.of(part.node)),
                task::isWanted);
    }

    private CompletableFuture<List<Part>> partsOf(Storage storage) {
        return ports.changeLog()
                .replicas(storage)
                .thenApply(replicas -> replicas.entrySet().stream()
                        .flatMap(it -> HashRange.union(it.getValue().stream()
                                        .map(storage::rangeOf)
                                        .toList())
                                .stream()
                                .map(range -> new Part(storage, it.getKey(), range)))
                        .toList());
    }
}
