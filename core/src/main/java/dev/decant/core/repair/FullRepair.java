package dev.decant.core.repair;

import dev.decant.core.Event;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Facts;
import dev.decant.core.copy.Pace;
import dev.decant.core.copy.Pass;
import dev.decant.core.copy.Passes;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.repair.Repairs.State;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads whole storages at a quorum of every site, at one pace. Done when all sites have what any had when the id was made. */
final class FullRepair {
    /** A table of more is large, and pays by its bytes. */
    private static final int MOST_SHARDS_PAID = 256;

    private final RepairContext context;
    private final Pace pace;
    private final Passes passes;

    /** One table in the pace's queue at a time, so that changed keys get most of the rate. */
    private final Gate paying = new Gate(() -> 1);

    FullRepair(RepairContext context, Pace pace) {
        this.context = context;
        this.pace = pace;
        this.passes = new Passes(context.ports(), context.settings(), context.crew(), pace);
    }

    /**
     * The live storages of some tables, or of all. One that joins later needs nothing: it does not become consistent
     * without the writes that were acknowledged before it joined.
     */
    CompletableFuture<State> ofTables(String id, Optional<List<String>> tables, BooleanSupplier wanted) {
        return new TableWalk(
                        context,
                        id,
                        wanted,
                        facts -> Async.forEach(
                                        facts.view().live(),
                                        1,
                                        storage -> passes.run(pass(id, facts, storage, Span.ALL), wanted))
                                .thenRun(() -> context.ports().witness().saw(Event.TABLE_REPAIRED, facts.table(), id)))
                .run(tables);
    }

    /** What some nodes of a placement hold, or all. Gives whether it came to its end. */
    CompletableFuture<Boolean> ofNodes(
            String id, String placement, Optional<List<String>> nodes, BooleanSupplier wanted) {
        String scope =
                placement + nodes.map(it -> " on " + String.join(" ", it)).orElse("");
        Function<Facts, CompletableFuture<Void>> repair = facts -> payFor(1)
                .thenCompose(paid -> Async.forEach(
                        written(facts)
                                .filter(it -> it.placement().equals(placement))
                                .toList(),
                        1,
                        storage -> spansOf(storage, nodes)
                                .thenCompose(spans -> Async.forEach(
                                        spans,
                                        1,
                                        span -> passes.run(pass(id, facts, storage, span), wanted)
                                                .thenAccept(
                                                        tally -> context.counts().fullRepairBytes += tally.bytes())))));
        // Movers may differ on the nodes, and one's checkpoint must not pass for the other's.
        return new TableWalk(context, id + " " + scope, wanted, repair)
                .run(Optional.empty())
                .thenApply(state -> {
                    if (state == State.DONE) {
                        context.ports().witness().saw(Event.FULL_REPAIR_DONE, "", scope);
                    }
                    return state == State.DONE;
                });
    }

    /** Not a target that is still being filled: each site fills its own, and reading it would send it to the others. */
    private Stream<Storage> written(Facts facts) {
        return Safeguard.REPAIR_RETAINED.holds()
                ? facts.lives().stream()
                        .flatMap(life -> life.everLive(context.settings().sites()).stream())
                : facts.view().live().stream();
    }

    /** Paid for. */
    private CompletableFuture<List<Span>> spansOf(Storage storage, Optional<List<String>> nodes) {
        CompletableFuture<List<Integer>> held = nodes.isEmpty()
                ? CompletableFuture.completedFuture(
                        IntStream.range(0, storage.shards()).boxed().toList())
                : context.ports()
                        .changeLog()
                        .replicas(storage)
                        .thenApply(replicas -> nodes.get().stream()
                                .flatMap(node -> replicas.getOrDefault(node, List.of()).stream())
                                .distinct()
                                .sorted()
                                .toList());
        return held.thenCompose(
                shards -> payFor(Math.min(shards.size(), MOST_SHARDS_PAID)).thenApply(paid -> joined(storage, shards)));
    }

    private static List<Span> joined(Storage storage, List<Integer> sortedShards) {
        List<Span> spans = new ArrayList<>();
        for (int shard : sortedShards) {
            Span span = storage.spanOf(shard);
            boolean adjoins = !spans.isEmpty() && spans.get(spans.size() - 1).to() == span.from();
            spans.add(adjoins ? spans.remove(spans.size() - 1).endingAt(span.to()) : span);
        }
        return spans;
    }

    private CompletableFuture<Void> payFor(int statements) {
        return paying.pass(() ->
                pace.pay(() -> statements * RepairContext.BYTES_PER_STATEMENT).thenAccept(paid -> {}));
    }

    private static Pass pass(String id, Facts facts, Storage storage, Span span) {
        String label = span.from() + "-" + span.to();
        return new Pass(facts.table(), id + "/" + facts.table(), label, Pass.Kind.SETTLE, storage, storage, span);
    }
}
