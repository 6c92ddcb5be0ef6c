package dev.decant.mover.groups;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.format.Term;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.TakenBaseline;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A row of the catalog by which a site's quorum shows that it still has what a shard had at some moment. Replicas with one of the terms
 * have forgotten nothing since. Others must cover the vector.
 *
 * @param isOpen whether clients may still be adding to what is owed. Then there is no vector, and only the terms will do
 */
record ShardProof(String key, long stamp, TakenBaseline had, boolean isOpen) {
    static ShardProof of(MetadataRow row, boolean isOpen) {
        return new ShardProof(row.key(), row.stamp(), Tagged.decode(TakenBaseline.class, row.value()), isOpen);
    }

    static CompletableFuture<List<MetadataRow>> rowsUnder(
            String prefix, MetadataStore metadata, MetadataPartition partition) {
        List<MetadataRow> rows = new ArrayList<>();
        return MetadataReads.walk(
                        (from, limit) -> metadata.read(partition, from, limit),
                        prefix,
                        TakenBaseline.LINES_AT_ONCE,
                        page -> {
                            List<MetadataRow> own = page.stream()
                                    .filter(it -> it.key().startsWith(prefix))
                                    .toList();
                            rows.addAll(own);
                            return CompletableFuture.completedFuture(own.size() == page.size());
                        })
                .thenApply(walked -> rows);
    }

    /** All that this site's quorum has now. It waits until two replicas have that, as one disk may be lost. */
    static CompletableFuture<TakenBaseline> take(Replicas replicas, Shard shard) {
        return replicas.marks().ofFilled(replicas.site(), shard).thenCompose(quorum -> {
            LogVector had = quorum.stream().map(it -> it.body().vector()).reduce(LogVector.EMPTY, LogVector::raise);
            return replicas.marks()
                    .covering(shard, had, replicas.store().limits().callTimeout())
                    .thenApply(covered -> new TakenBaseline(shard, had, termsKnownTo(quorum)));
        });
    }

    static List<Long> termsKnownTo(List<Answer<Mark>> quorum) {
        return quorum.stream()
                .flatMap(it -> it.voice().terms().stream())
                .map(Term::tie)
                .distinct()
                .toList();
    }

    Shard shard() {
        return had.shard();
    }

    MetadataRow toRow() {
        return new MetadataRow(key, stamp, Tagged.encode(had));
    }

    ShardProof replacedBy(TakenBaseline now) {
        return new ShardProof(key, stamp + 1, now, false);
    }

    /** Fails if no quorum serves the shard. */
    CompletableFuture<Boolean> isMet(Replicas replicas) {
        return replicas.marks()
                .ofFilled(replicas.site(), shard())
                .thenCompose(quorum -> isOpen && !isMetBy(quorum)
                        ? replicas.answering(replicas.site(), shard())
                                .thenApply(all -> all.stream()
                                                .filter(this::hasKeptItsTerm)
                                                .count()
                                        >= quorum.size())
                        : CompletableFuture.completedFuture(isMetBy(quorum)));
    }

    /**
     * The same for a read, in which a replica that lacks the fill may second one that has it. The filled one must then show alone that
     * it has all, which it cannot while the proof is open.
     */
    CompletableFuture<Boolean> allowsReads(Replicas replicas) {
        return replicas.marks().ofUnsealed(replicas.site(), shard()).thenCompose(quorum -> {
            if (isOpen) {
                return isSoonMet(replicas);
            }
            return quorum.stream().anyMatch(it -> it.body().isFilled() && hasAll(it))
                    ? CompletableFuture.completedFuture(true)
                    : isMet(replicas);
        });
    }

    /** It may take a third replica that is dead or paused. The read can then ask the old copy instead. */
    private CompletableFuture<Boolean> isSoonMet(Replicas replicas) {
        CompletableFuture<Boolean> verdict = new CompletableFuture<>();
        Async.detach(
                Async.bestEffort(isMet(replicas).thenAccept(verdict::complete)).thenRun(() -> verdict.complete(false)));
        replicas.store().loop().after(replicas.store().limits().probeEvery(), () -> verdict.complete(false));
        return verdict;
    }

    boolean isMetBy(List<Answer<Mark>> quorum) {
        return quorum.stream().allMatch(this::hasKeptItsTerm)
                || (!isOpen && quorum.stream().anyMatch(this::hasAll));
    }

    private boolean hasAll(Answer<Mark> answer) {
        return answer.body().whole().of(shard().storage(), shard().range()).covers(had.vector());
    }

    private boolean hasKeptItsTerm(Answer<?> answer) {
        return answer.voice().voting()
                && had.terms().contains(answer.voice().term().tie());
    }
}
