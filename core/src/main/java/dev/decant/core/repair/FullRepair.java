package dev.decant.core.repair;

import dev.decant.core.Event;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.copy.Pace;
import dev.decant.core.copy.Pass;
import dev.decant.core.copy.Passes;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Gate;
import dev.decant.core.flow.Routine;
import dev.decant.core.flow.Sheets;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.port.Sheet;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads all that a placement holds, or all that some of its nodes do, at a quorum of every site. It goes through the
 * tables in name order and notes how far it has come, so any mover can take it up again by its id.
 */
final class FullRepair {
    private static final Sheet PROGRESS = Sheet.ofSite("full-repairs").keptFor(Duration.ofDays(90));
    private static final int TABLES_AT_ONCE = 32;
    private static final int TABLES_PER_CHECKPOINT = 256;

    /** A table of more is large, and pays by its bytes. */
    private static final int MOST_SHARDS_PAID = 256;

    private final RepairContext context;
    private final Ports ports;
    private final Pace pace;
    private final Passes passes;

    /** One table in the pace's queue at a time, so that changed keys get most of the rate. */
    private final Gate paying = new Gate(() -> 1);

    FullRepair(RepairContext context, Pace pace) {
        this.context = context;
        this.ports = context.ports();
        this.pace = pace;
        this.passes = new Passes(ports, context.settings(), context.crew(), pace);
    }

    /**
     * Done when every site has what any site's quorum had when the id was made. Fails once it is no longer wanted.
     *
     * @param nodes empty for all
     */
    CompletableFuture<Void> run(String id, String placement, Optional<List<String>> nodes, BooleanSupplier wanted) {
        return new Run(id, placement, nodes, wanted).run();
    }

    private final class Run {
        final String id;
        final String placement;
        final Optional<List<String>> nodes;
        final BooleanSupplier wanted;
        long stamp;

        Run(String id, String placement, Optional<List<String>> nodes, BooleanSupplier wanted) {
            this.id = id;
            this.placement = placement;
            this.nodes = nodes;
            this.wanted = wanted;
        }

        CompletableFuture<Void> run() {
            Sheets.Pages directory =
                    (from, limit) -> retry(() -> ports.ledger().settle(Indexes.DIRECTORY, from, limit));
            return retry(() -> Sheets.line(ports, PROGRESS, id + " " + scope()))
                    .thenCompose(line -> {
                        stamp = line.map(Line::stamp).orElse(0L);
                        String from = line.map(it -> Wire.read(it.value(), Wire.In::text))
                                .orElse("");
                        return Sheets.walk(directory, from, TABLES_PER_CHECKPOINT, this::repairPage);
                    })
                    .thenRun(() -> ports.witness().saw(Event.FULL_REPAIR_DONE, "", scope()));
        }

        String scope() {
            return placement + nodes.map(it -> " on " + it).orElse("");
        }

        CompletableFuture<Boolean> repairPage(List<Line> tables) {
            return Async.forEach(tables, TABLES_AT_ONCE, table -> retry(() -> repairTable(table.key())))
                    .thenCompose(repaired -> tables.size() < TABLES_PER_CHECKPOINT
                            ? Async.done()
                            : checkpoint(
                                    Sheets.after(tables.get(tables.size() - 1).key())))
                    .thenApply(saved -> true);
        }

        CompletableFuture<Void> checkpoint(String next) {
            Line line = new Line(id + " " + scope(), ++stamp, encode(next));
            return Async.bestEffort(ports.ledger().write(PROGRESS, List.of(line)));
        }

        /** Not a target that is still being filled: each site fills its own, and reading it would send it to the others. */
        CompletableFuture<Void> repairTable(String table) {
            return payFor(1)
                    .thenCompose(paid -> context.catalog().settle(table))
                    .thenCompose(facts -> {
                        Stream<Storage> storages = Safeguard.REPAIR_RETAINED.holds()
                                ? facts.lives().stream()
                                        .flatMap(life ->
                                                life.everLive(context.settings().sites()).stream())
                                : facts.view().live().stream();
                        return Async.forEach(
                                storages.filter(it -> it.placement().equals(placement))
                                        .toList(),
                                1,
                                storage -> repairStorage(table, storage));
                    });
        }

        CompletableFuture<Void> repairStorage(String table, Storage storage) {
            return shardsOf(storage)
                    .thenCompose(shards -> payFor(Math.min(shards.size(), MOST_SHARDS_PAID))
                            .thenCompose(paid -> Async.forEach(spansOf(storage, shards), 1, span -> {
                                String label = span.from() + "-" + span.to();
                                Pass pass = new Pass(
                                        table, id + "/" + table, label, Pass.Kind.SETTLE, storage, storage, span);
                                return passes.run(pass, wanted)
                                        .thenAccept(tally -> context.counts().fullRepairBytes += tally.bytes());
                            })));
        }

        CompletableFuture<List<Integer>> shardsOf(Storage storage) {
            if (nodes.isEmpty()) {
                return CompletableFuture.completedFuture(
                        IntStream.range(0, storage.shards()).boxed().toList());
            }
            return ports.changeLog()
                    .replicas(storage)
                    .thenApply(replicas -> nodes.get().stream()
                            .flatMap(node -> replicas.getOrDefault(node, List.of()).stream())
                            .distinct()
                            .sorted()
                            .toList());
        }

        /** For as long as it is wanted. */
        <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> call) {
            List<T> result = new ArrayList<>();
            return Async.repeatWhile(
                            result::isEmpty,
                            () -> wanted.getAsBoolean()
                                    ? Async.call(call).thenAccept(result::add).exceptionallyCompose(failure -> {
                                        Routine.reportIfBug(ports, "", failure);
                                        return Async.sleep(
                                                ports.loop(), context.limits().lately());
                                    })
                                    : CompletableFuture.failedFuture(new Unavailable("the repair is no longer wanted")))
                    .thenApply(ended -> result.get(0));
        }
    }

    private CompletableFuture<Void> payFor(int statements) {
        return paying.pass(() ->
                pace.pay(() -> statements * RepairContext.BYTES_PER_STATEMENT).thenAccept(paid -> {}));
    }

    private static byte[] encode(String nextTable) {
        return Wire.out().text(nextTable).seal();
    }

    /** Neighbouring shards make one span. */
    private static List<Span> spansOf(Storage storage, List<Integer> sortedShards) {
        List<Span> spans = new ArrayList<>();
        for (int shard : sortedShards) {
            Span span = storage.spanOf(shard);
            boolean adjoins = !spans.isEmpty() && spans.get(spans.size() - 1).to() == span.from();
            spans.add(adjoins ? spans.remove(spans.size() - 1).endingAt(span.to()) : span);
        }
        return spans;
    }
}
