package dev.decant.store.transfer;

import dev.decant.protocol.documents.LostWrites;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.format.Group;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Voucher;
import dev.decant.store.replica.Roster;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/**
 * How far the collections of release 0.6.0 have heard an old copy. Unlike a {@link Voucher}, that does not say what it rested on. So it
 * counts only while the table has all that each of their sources had at its baseline, and those have lost nothing since.
 */
record EarlierHearings(Workbench bench, LateRows late) {
    CompletableFuture<LogVector> of(Shard shard, Lineage mark, HashRange range) {
        return MetadataReads.all(
                        bench.catalog()::read,
                        MetadataPartition.inGroup("heard", shard.storage()),
                        TakenBaseline.LINES_AT_ONCE)
                .thenApply(rows -> rows.stream()
                        .map(it -> Tagged.decode(TakenBaseline.class, it.value()))
                        .filter(it -> it.shard().equals(shard))
                        .map(TakenBaseline::vector)
                        .reduce(LogVector.EMPTY, LogVector::raise))
                .thenCompose(heard -> heard.isEmpty() || hasLostASite()
                        ? CompletableFuture.completedFuture(LogVector.EMPTY)
                        : late.sinceThisCopy()
                                .thenCompose(notes -> Async.map(notes, it -> hasKeptItsSource(it, mark, range)))
                                .thenApply(kept -> kept.contains(false) ? LogVector.EMPTY : heard));
    }

    private boolean hasLostASite() {
        Roster roster = bench.run().roster();
        return roster.otherSites().size() < roster.group().sites().size() - 1;
    }

    private CompletableFuture<Boolean> hasKeptItsSource(
            CollectionNotes.Note collection, Lineage mark, HashRange range) {
        return TakenBaseline.read(bench.catalog(), collection.target())
                .thenCompose(all -> Async.map(
                        all.values().stream()
                                .filter(it -> !it.shard().range().within(range).isEmpty())
                                .sorted(Comparator.comparing(TakenBaseline::shard))
                                .toList(),
                        it -> new LostWrites(bench.catalog())
                                .areRecordedIn(Group.nameOf(it.shard().group()))
                                .thenApply(hasLost -> !hasLost
                                        && mark.of(
                                                        it.shard().storage(),
                                                        it.shard().range().within(range))
                                                .covers(it.vector()))))
                .thenApply(kept -> !kept.isEmpty() && !kept.contains(false));
    }
}
