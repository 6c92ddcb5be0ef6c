package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Ancestry;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.Archive;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ObjectAudit;
import dev.decant.store.replica.ObjectRewriter;
import dev.decant.store.transfer.ArchiveCalls.AskDonation;
import dev.decant.store.transfer.ArchiveCalls.Donated;
import dev.decant.store.transfer.ArchiveCalls.Donor;
import dev.decant.store.transfer.ArchiveCalls.MendObjects;
import dev.decant.store.transfer.TransferCalls.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Answers {@link ArchiveCalls}. A mending is a fill of a bad object's keys, from a <em>donor</em>. The shard stays filled and keeps its
 * lineage, so two things must hold: the donor has all that the lineage stands for, and what it has beyond that is logged.
 */
record ObjectMender(Workbench bench, PieceReceiver fills) {
    private static final int SHARDS_IN_A_REPORT = 64;
    private static final int OBJECTS_OF_A_SHARD = 16;

    void serve(ErrandDesk desk) {
        bench.run().handlers().on(ArchiveCalls.DONATE, (site, ask) -> donate(ask));
        desk.on(ArchiveCalls.CHECK, (check, wanted) -> check(check, wanted).thenApply(passed -> Outcome.DONE));
        desk.on(ArchiveCalls.MEND, (order, wanted) -> mend(order, wanted).thenApply(mended -> Outcome.DONE));
    }

    /** A few at random, so that those which nothing can mend hide no others. */
    List<ArchiveCalls.Damage> damage() {
        List<ArchiveCalls.Damage> all = new ArrayList<>();
        bench.run()
                .archive()
                .ifPresent(it -> it.audit()
                        .badObjects(OBJECTS_OF_A_SHARD)
                        .forEach((shard, objects) -> all.add(new ArchiveCalls.Damage(shard, objects))));
        if (all.size() > SHARDS_IN_A_REPORT) {
            Collections.rotate(all, bench.ports().loop().random().nextInt(all.size()));
        }
        return all.stream().limit(SHARDS_IN_A_REPORT).toList();
    }

    private Archive archive() {
        return bench.run().archive().orElseThrow(() -> new Unavailable("it is no archive's replica"));
    }

    private CompletableFuture<Void> check(ArchiveCalls.Check check, BooleanSupplier wanted) {
        ObjectAudit audit = archive().audit();
        Shard shard = check.shard();
        return switch (check.depth()) {
            case SAMPLE -> audit.sample(shard);
            case LISTED -> audit.list(shard);
            case READ -> {
                // A replica that lacks the fill has no object to miss.
                Workbench.requireFilled(bench.run().shard(shard));
                yield audit.read(shard, wanted);
            }
        };
    }

    private CompletableFuture<Void> mend(MendObjects order, BooleanSupplier wanted) {
        Shard shard = order.damage().shard();
        return archive()
                .rewriter()
                .mend(
                        shard,
                        order.damage().objects(),
                        new ObjectRewriter.Floors(order.floor(), order.floorOfTable()),
                        span -> ask(order, span),
                        rows -> bench.run().write(shard, rows, false),
                        wanted);
    }

    private CompletableFuture<ObjectRewriter.Donation> ask(MendObjects order, KeySpan wanted) {
        ShardRecord own = bench.run().shard(order.damage().shard());
        Donor donor = order.donors().stream()
                .filter(it -> it.shard().range().contains(wanted.from().hash()))
                .findFirst()
                .orElseThrow(() ->
                        new Unavailable(Unavailable.Reason.BAD_OBJECT, "another copy of a bad object's rows", null));
        KeySpan span = wanted.within(donor.shard().range());
        HashRange hashes = span.hashes();
        Lineage origin = fills.originOf(own)
                .orElseThrow(() -> new Unavailable("it does not know where its fill has come from"))
                .within(hashes);
        boolean isTwin = donor.shard().equals(own.shard());
        LogVector vector = bench.run().vector();
        AskDonation ask = new AskDonation(
                donor.shard(),
                span.from(),
                span.to(),
                isTwin ? vector : origin.of(donor.shard().storage(), hashes),
                isTwin);
        return bench.quorums()
                .patient()
                .call(donor.holder(), ArchiveCalls.DONATE, ask, Errands.bulkTimeout(bench.limits()))
                .thenApply(answer -> {
                    Donated got = answer.body();
                    ShardRecord theirs = got.record();
                    // Sites fill at different times, so their lineages differ. Their carries have made up for that, in
                    // logged rows.
                    boolean isLevel = isTwin && order.isCopiedEverywhere() && own.state() == ShardState.FILLED;
                    if (!accountsFor(allOf(theirs, theirs.lineage(), got.vector()), own, origin, hashes)
                            && !(isLevel && theirs.lineage().descendsAs(own.lineage()))) {
                        throw new Unavailable("storage " + donor.shard().storage() + " of " + donor.holder()
                                + " cannot show that it has all rows of storage "
                                + own.shard().storage());
                    }
                    List<Row> all = Stream.concat(got.earlier().stream(), got.later().stream())
                            .map(it -> Pages.requireIntact(donor.shard(), it))
                            .toList();
                    return accountsFor(allOf(own, origin, bench.run().vector()), theirs, theirs.lineage(), hashes)
                                    || (isLevel && own.lineage().descendsAs(theirs.lineage()))
                            ? new ObjectRewriter.Donation(got.earlier(), got.later(), got.end())
                            : new ObjectRewriter.Donation(List.of(), all, got.end());
                });
    }

    private static Lineage allOf(ShardRecord shard, Lineage origin, LogVector vector) {
        Lineage mark = origin.raise(shard.shard().storage(), vector);
        return shard.state() == ShardState.FILLED ? mark.raise(Ancestry.summaryOf(shard)) : mark;
    }

    /** Whether whoever has that has the shard's unlogged rows, as a {@link Carrier} judges it. */
    static boolean accountsFor(Lineage has, ShardRecord shard, Lineage origin, HashRange hashes) {
        return has.covers(origin.within(hashes))
                || (shard.state() == ShardState.FILLED
                        && has.covers(Ancestry.summaryOf(shard).within(hashes)));
    }

    private CompletableFuture<Donated> donate(AskDonation ask) {
        Shard shard = ask.shard();
        KeySpan span = new KeySpan(ask.from(), ask.to());
        return (ask.forQuorum() ? bench.coverQuorum(shard, Optional.empty(), bench.run()::isOpen) : Async.done())
                .thenCompose(covered -> bench.read(Optional.empty(), snapshot -> {
                    ShardRecord record = Workbench.requireFilled(snapshot.shard(shard));
                    Predicate<Glance> isLater = NewKeys.of(
                            snapshot,
                            shard,
                            ask.baseline(),
                            span,
                            bench.limits().carriedKeys());
                    List<Row> earlier = new ArrayList<>();
                    List<Row> later = new ArrayList<>();
                    Key end = Pages.glance(
                            snapshot,
                            shard,
                            span,
                            bench.limits().pageBytes(),
                            row -> (isLater.test(row) ? later : earlier).add(row.row()));
                    return new Donated(record, snapshot.vector(), earlier, later, end);
                }));
    }
}
