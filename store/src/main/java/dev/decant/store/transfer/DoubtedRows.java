package dev.decant.store.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Saves the documents that a late carry leaves out, if they may be a write's last copy. One that this replica logged within the keeper's
 * lineage, {@link HeardCopies} or a neighbour's purge was in the table, and so has been deleted since.
 * Any other can be neither served nor destroyed.
 */
final class DoubtedRows {
    private final Workbench bench;
    private final ReplicaSnapshot snapshot;
    private final TransferCalls.Carry carry;
    private final Shard keeper;
    private @Nullable CompletableFuture<Predicate<Glance>> inDoubt;

    DoubtedRows(Workbench bench, ReplicaSnapshot snapshot, TransferCalls.Carry carry, Shard keeper) {
        this.bench = bench;
        this.snapshot = snapshot;
        this.carry = carry;
        this.keeper = keeper;
    }

    CompletableFuture<Void> keep(List<Row> withheld) {
        List<Row> documents = withheld.stream()
                .filter(it -> it.isIntact() && it.isWritten() && !it.head().deleted())
                .toList();
        if (documents.isEmpty()) {
            return Async.done();
        }
        if (inDoubt == null) {
            inDoubt = new LateRows(bench, snapshot, carry)
                    .isCertain()
                    .thenCompose(isCertain ->
                            isCertain ? CompletableFuture.<Predicate<Glance>>completedFuture(row -> false) : unheard());
        }
        return inDoubt.thenCompose(is -> save(
                documents.stream().filter(it -> is.test(new Glance.Whole(it))).toList()));
    }

    private CompletableFuture<Predicate<Glance>> unheard() {
        Shard from = carry.from();
        HashRange shared = from.range().within(keeper.range());
        return bench.marks()
                .ofFilled(bench.siteOf(carry), keeper)
                .thenApply(quorum -> quorum.stream()
                        .map(it -> it.body().whole().of(from.storage(), shared))
                        .reduce(LogVector.EMPTY, LogVector::raise))
                .thenCombine(new HeardCopies(bench.catalog()).of(from), LogVector::raise)
                .thenCombine(purgedByOthers(from), LogVector::raise)
                .thenCompose(heard -> bench.work(
                        Optional.of(carry.priority()),
                        () -> NewKeys.of(
                                snapshot,
                                from,
                                heard,
                                KeySpan.of(shared),
                                bench.limits().carriedKeys())));
    }

    /** A neighbour that does not answer vouches for nothing. It is not waited for, as it may be gone for good. */
    private CompletableFuture<LogVector> purgedByOthers(Shard shard) {
        return bench.quorums()
                .groups()
                .group(shard.group())
                .thenCompose(group -> Async.map(
                        group.candidatesIn(bench.site()),
                        holder -> bench.marks()
                                .of(holder, shard)
                                .thenApply(it -> it.body().shard().purgedUpTo())
                                .exceptionally(failure -> {
                                    PeriodicTask.reportIfBug(bench.ports().events(), "", failure);
                                    return LogVector.EMPTY;
                                })))
                .thenApply(all -> all.stream().reduce(LogVector.EMPTY, LogVector::raise));
    }

    private CompletableFuture<Void> save(List<Row> rows) {
        String storage = carry.from().storage();
        return rows.isEmpty()
                ? Async.done()
                : Async.forEach(rows, 1, row -> {
                            byte[] content =
                                    (row.key().text() + "\n" + UTF_8.decode(row.document()) + "\n").getBytes(UTF_8);
                            return bench.ports()
                                    .disks()
                                    .keepDoubted(
                                            storage + "-" + HexFormat.of().toHexDigits(Key.digest(content)), content);
                        })
                        .thenRun(() -> bench.ports()
                                .events()
                                .record(
                                        Event.DOUBTED_ROWS_KEPT,
                                        carry.sieve().orElseThrow().notes(),
                                        "%s: %d documents of storage %s are kept in doubted/"
                                                .formatted(bench.run().self(), rows.size(), storage)));
    }
}
