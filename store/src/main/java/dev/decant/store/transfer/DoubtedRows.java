package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.Voucher;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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
    private final Set<String> silentSites = new TreeSet<>();
    private @Nullable CompletableFuture<LateRows.Judge> lists;
    private @Nullable CompletableFuture<Predicate<Glance>> inDoubt;

    DoubtedRows(Workbench bench, ReplicaSnapshot snapshot, TransferCalls.Carry carry, Shard keeper) {
        this.bench = bench;
        this.snapshot = snapshot;
        this.carry = carry;
        this.keeper = keeper;
    }

    CompletableFuture<Void> keep(List<Row> withheld) {
        List<Row> documents = DoubtedFolder.documentsAmong(withheld);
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
                .thenCompose(mark -> new HeardCopies(bench.catalog())
                        .of(from)
                        .thenCombine(
                                ofPurges(from),
                                (heard, purged) -> Stream.concat(heard.stream(), purged.stream())
                                        .filter(it -> it.holdsBeside(mark, shared))
                                        .toList())
                        .thenCompose(vouchers -> unheard(mark, vouchers, shared)));
    }

    /** A table that was rolled back does not descend from the copies in between, so only vouchers show that it had their rows. */
    private CompletableFuture<Predicate<Glance>> unheard(Lineage mark, List<Voucher> vouchers, HashRange shared) {
        Shard from = carry.from();
        LogVector logged =
                vouchers.stream().map(Voucher::upTo).reduce(mark.of(from.storage(), shared), LogVector::raise);
        Lineage filled = vouchers.stream().flatMap(it -> it.filled().stream()).reduce(Lineage.NONE, Lineage::raise);
        return new EarlierHearings(bench, new LateRows(bench, snapshot, carry))
                .of(from, mark, shared)
                .thenCompose(earlier -> new ReopenedTables(bench.catalog())
                        .has(carry.sieve().orElseThrow().table())
                        .thenCompose(wasReopened -> bench.work(
                                Optional.of(carry.priority()),
                                () -> beyond(mark, logged.raise(earlier), filled, shared, wasReopened))));
    }

    /** What a fill brought is in no log, so all is in doubt if the table has lost that fill. A reopened storage keeps its id, so only positions show that, and the pieces of a fill that never ended have none. */
    private Predicate<Glance> beyond(
            Lineage mark, LogVector vouched, Lineage vouchedFill, HashRange shared, boolean wasReopened) {
        boolean wasFilled = !snapshot.shard(carry.from()).table().isEmpty();
        return snapshot.originBeyond(carry.from(), vouched)
                        .filter(origin -> wasReopened
                                ? wasFilled && mark.covers(origin.within(shared))
                                : mark.descendsAs(origin.within(shared)) || vouchedFill.descendsAs(origin.latest()))
                        .isPresent()
                ? NewKeys.of(
                        snapshot,
                        carry.from(),
                        vouched,
                        KeySpan.of(shared),
                        bench.limits().carriedKeys())
                : row -> true;
    }

    private CompletableFuture<List<Voucher>> ofPurges(Shard shard) {
        return bench.quorums()
                .groups()
                .group(shard.group())
                .thenCompose(group -> Async.map(group.sites(), site -> ofPurgesIn(site, group, shard)))
                .thenApply(all -> all.stream().flatMap(List::stream).toList());
    }

    /** One silent replica is not waited for, as it may be gone for good. */
    private CompletableFuture<List<Voucher>> ofPurgesIn(String site, Group group, Shard shard) {
        List<Holder> holders = group.candidatesIn(site);
        List<ShardRecord> heard = new ArrayList<>();
        return Async.map(
                        holders,
                        holder -> Async.bestEffort(bench.marks()
                                .of(holder, shard)
                                .thenAccept(it -> heard.add(it.body().shard()))))
                .thenApply(asked -> {
                    if (heard.size() < Math.min(holders.size(), group.quorum())
                            && (site.equals(bench.site())
                                    || bench.run().roster().otherSites().contains(site))) {
                        silentSites.add(site);
                        bench.quorums().groups().doubt(group.id());
                    }
                    return heard.stream().flatMap(it -> it.voucher().stream()).toList();
                });
    }

    private CompletableFuture<Void> save(List<Row> rows) {
        String storage = carry.from().storage();
        if (!rows.isEmpty() && !silentSites.isEmpty()) {
            throw new Unavailable("the replicas in %s to say whether rows of storage %s have been in the table"
                    .formatted(String.join(", ", silentSites), storage));
        }
        return new DoubtedFolder(bench).save(carry.sieve().orElseThrow().notes(), storage, rows);
    }
}
