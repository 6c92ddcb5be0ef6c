package dev.decant.store.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Voucher;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Saves the documents that a replica's last carry leaves out, if they may be a write's last copy. One that a list, the keeper's lineage or a
 * {@link Voucher} accounts for was in the table, and so has been deleted since. Any other can be neither served nor destroyed.
 */
final class DoubtedRows {
    private final Workbench bench;
    private final ReplicaSnapshot snapshot;
    private final TransferCalls.Carry carry;
    private final Shard keeper;
    private @Nullable CompletableFuture<LateRows.Judge> lists;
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
        if (documents.isEmpty() || !carry.vouches()) {
            return Async.done();
        }
        if (lists == null) {
            lists = new LateRows(bench, snapshot, carry).judgeByLists();
        }
        return lists.thenCompose(it -> it.apply(documents)).thenCompose(this::keepUnlisted);
    }

    private CompletableFuture<Void> keepUnlisted(List<Row> documents) {
        if (documents.isEmpty()) {
            return Async.done();
        }
        if (inDoubt == null) {
            inDoubt = unheard();
        }
        return inDoubt.thenCompose(is -> save(
                documents.stream().filter(it -> is.test(new Glance.Whole(it))).toList()));
    }

    private CompletableFuture<Predicate<Glance>> unheard() {
        Shard from = carry.from();
        HashRange shared = from.range().within(keeper.range());
        return bench.marks()
                .ofFilled(bench.siteOf(carry), keeper)
                .thenApply(
                        quorum -> quorum.stream().map(it -> it.body().whole()).reduce(Lineage.NONE, Lineage::raise))
                .thenCompose(mark -> new HeardCopies(bench)
                        .of(from)
                        .thenCombine(
                                ofPurges(from),
                                (heard, purged) -> Stream.concat(heard.stream(), purged.stream())
                                        .map(it -> it.beside(mark, shared))
                                        .reduce(mark.of(from.storage(), shared), LogVector::raise))
                        .thenCompose(vouched ->
                                bench.work(Optional.of(carry.priority()), () -> beyond(mark, vouched, shared))));
    }

    /** What a fill brought is in no log, so all is in doubt if the table has lost that fill. */
    private Predicate<Glance> beyond(Lineage mark, LogVector vouched, HashRange shared) {
        return snapshot.originBeyond(carry.from(), vouched)
                        .filter(origin -> mark.descendsAs(origin.within(shared)))
                        .isPresent()
                ? NewKeys.of(
                        snapshot,
                        carry.from(),
                        vouched,
                        KeySpan.of(shared),
                        bench.limits().carriedKeys())
                : row -> true;
    }

    /** Of every site. A replica that does not answer vouches for nothing. It is not waited for, as it may be gone for good. */
    private CompletableFuture<List<Voucher>> ofPurges(Shard shard) {
        return bench.quorums()
                .groups()
                .group(shard.group())
                .thenCompose(group -> Async.map(
                        group.sites().stream()
                                .flatMap(site -> group.candidatesIn(site).stream())
                                .toList(),
                        holder -> bench.marks()
                                .of(holder, shard)
                                .thenApply(it -> it.body().shard().voucher())
                                .exceptionally(failure -> {
                                    PeriodicTask.reportIfBug(bench.ports().events(), "", failure);
                                    return Optional.empty();
                                })))
                .thenApply(all -> all.stream().flatMap(Optional::stream).toList());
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
