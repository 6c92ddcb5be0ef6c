package dev.decant.mover.groups;

import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Owed;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.transfer.Barriers;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The copies of a table that have been live, and are not any more. One of them may alone have a retired site's last writes. */
public record RetainedCopies(Settings settings, Replicas replicas, Barriers barriers) {
    /** Whether one lacks a quorum in some remaining site. */
    public CompletableFuture<Boolean> isAnyDown(TableIncarnation incarnation) {
        List<String> sites = settings.sites();
        List<Storage> retained = incarnation.everLive(sites).stream()
                .filter(it -> sites.stream()
                        .noneMatch(site -> Copies.live(incarnation, site).contains(it)))
                .toList();
        return succeeds(Async.map(
                        retained,
                        storage -> replicas.isGone(storage)
                                .thenCompose(isGone -> isGone
                                        ? Async.done()
                                        : Copies.forEachShard(
                                                storage,
                                                shard -> Async.map(
                                                        sites, site -> barriers.vectorOf(shard.group(), site))))))
                .thenApply(haveAnswered -> !haveAnswered);
    }

    /**
     * Whether this site's quorum of the primary has all that those sites have acknowledged in them. It has if each had switched at the last
     * promotion, and the quorum covers the vectors that it stored once its servers wrote to the primary alone.
     */
    public CompletableFuture<Boolean> areNeedlessFor(List<String> sites, TableIncarnation incarnation) {
        return Async.map(sites, site -> coversSwitchOf(site, incarnation)).thenApply(all -> !all.contains(false));
    }

    private CompletableFuture<Boolean> coversSwitchOf(String site, TableIncarnation incarnation) {
        Optional<OrderState> promoted = incarnation.orders().stream()
                .filter(it -> it.reached(Step.PROMOTED))
                .findFirst();
        Optional<Owed> owed = incarnation
                .owedIn(site)
                .filter(it -> promoted.filter(last -> last.rank().key().equals(it.switchRank()))
                        .isPresent());
        if (owed.isEmpty()) {
            return CompletableFuture.completedFuture(false);
        }
        int shards = incarnation.primary().orElseThrow().runs().size();
        return new SwitchProofs(replicas.store().metadata(), site)
                .read(owed.get())
                .thenCompose(proofs -> proofs.size() < shards || proofs.stream().anyMatch(ShardProof::isOpen)
                        ? CompletableFuture.completedFuture(false)
                        : succeeds(Async.forEach(proofs, Copies.SHARDS_AT_ONCE, this::cover)));
    }

    private CompletableFuture<?> cover(ShardProof proof) {
        return replicas.marks()
                .covering(
                        proof.shard(),
                        proof.had().vector(),
                        replicas.store().limits().callTimeout());
    }

    private static CompletableFuture<Boolean> succeeds(CompletableFuture<?> work) {
        boolean[] hasSucceeded = {false};
        return Async.bestEffort(work.thenRun(() -> hasSucceeded[0] = true)).thenApply(ended -> hasSucceeded[0]);
    }
}
