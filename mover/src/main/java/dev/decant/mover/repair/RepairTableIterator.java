package dev.decant.mover.repair;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * One repair's way through many tables, in name order. It notes how far it has come, so any mover can take it up again by
 * its id. Each table's facts are settled first, and what fails is tried again.
 */
final class RepairTableIterator {
    private static final MetadataPartition PROGRESS = MetadataPartition.ofSite("repair-progress");
    private static final int TABLES_AT_ONCE = 32;
    private static final int TABLES_PER_CHECKPOINT = 256;

    private final RepairContext context;
    private final Ports ports;
    private final String id;
    private final BooleanSupplier wanted;
    private final Function<TableFacts, CompletableFuture<Void>> repair;
    private final LongSupplier advances;
    private long stamp;
    private long successes;

    /** How far it had come at the last failure, and when it first failed there. */
    private long stuckAt = -1;

    private long stuckSince;
    private boolean hasGivenUp;

    /** @param advances grows while the repair of some table gets on, as a large one takes longer than the patience */
    RepairTableIterator(
            RepairContext context,
            String id,
            BooleanSupplier wanted,
            LongSupplier advances,
            Function<TableFacts, CompletableFuture<Void>> repair) {
        this.context = context;
        this.ports = context.ports();
        this.id = id + context.reach().suffix();
        this.wanted = wanted;
        this.repair = repair;
        this.advances = advances;
    }

    /**
     * Never fails. The repair is left running if it is no longer wanted, and has failed if it met only failures for long.
     *
     * @param tables sorted; absent for all
     */
    CompletableFuture<State> run(Optional<List<String>> tables) {
        return retry(() -> MetadataReads.line(ports, PROGRESS, id))
                .thenCompose(row -> {
                    stamp = row.map(MetadataRow::stamp).orElse(0L);
                    String first = row.map(it -> RecordCodec.read(it.value(), RecordCodec.In::text))
                            .orElse("");
                    return MetadataReads.walk(
                            (from, limit) -> retry(() -> page(tables, from, limit)),
                            first,
                            TABLES_PER_CHECKPOINT,
                            this::visit);
                })
                .handle((ended, failure) -> failure == null ? State.DONE : hasGivenUp ? State.FAILED : State.RUNNING);
    }

    private CompletableFuture<List<MetadataRow>> page(Optional<List<String>> tables, String from, int limit) {
        return tables.map(names -> CompletableFuture.completedFuture(names.stream()
                        .filter(name -> name.compareTo(from) >= 0)
                        .limit(limit)
                        .map(name -> new MetadataRow(name, 0, new byte[0]))
                        .toList()))
                .orElseGet(() -> context.reach().lines(CatalogIndexes.DIRECTORY).apply(from, limit));
    }

    /** A page's facts are settled together, so that they share statements. A retry settles its table's again. */
    private CompletableFuture<Boolean> visit(List<MetadataRow> tables) {
        Map<String, CompletableFuture<TableFacts>> settled = new HashMap<>();
        tables.forEach(table -> settled.put(table.key(), context.reach().facts(table.key())));
        return Async.forEach(
                        tables,
                        TABLES_AT_ONCE,
                        table -> retry(() -> Optional.ofNullable(settled.remove(table.key()))
                                .orElseGet(() -> context.reach().facts(table.key()))
                                .thenCompose(repair)))
                .thenCompose(repaired -> tables.size() < TABLES_PER_CHECKPOINT
                        ? Async.done()
                        : checkpoint(MetadataReads.after(
                                tables.get(tables.size() - 1).key())))
                .thenApply(saved -> true);
    }

    private CompletableFuture<Void> checkpoint(String nextTable) {
        return Async.bestEffort(
                ports.metadata().write(PROGRESS, List.of(new MetadataRow(id, ++stamp, encode(nextTable)))));
    }

    private static byte[] encode(String nextTable) {
        return RecordCodec.out().text(nextTable).seal();
    }

    private <T> CompletableFuture<T> retry(Supplier<CompletableFuture<T>> call) {
        List<T> result = new ArrayList<>();
        return Async.repeatWhile(
                        result::isEmpty,
                        () -> wanted.getAsBoolean() && !hasGivenUp
                                ? Async.call(call).thenAccept(result::add).exceptionallyCompose(this::rest)
                                : CompletableFuture.failedFuture(new Unavailable("the repair has ended")))
                .thenApply(ended -> {
                    successes++;
                    return result.get(0);
                });
    }

    private CompletableFuture<Void> rest(Throwable failure) {
        PeriodicTask.reportIfBug(ports, id, failure);
        long progress = successes + advances.getAsLong();
        if (progress != stuckAt) {
            stuckAt = progress;
            stuckSince = ports.loop().nanos();
        }
        hasGivenUp |= wanted.getAsBoolean()
                && ports.loop().nanos() - stuckSince
                        > context.limits().repairPatience().toNanos();
        if (!context.reach().isStandIn() && wanted.getAsBoolean()) {
            context.absence().noteFailuresSince(stuckSince);
        }
        return Async.sleep(ports.loop(), context.limits().lately());
    }
}
