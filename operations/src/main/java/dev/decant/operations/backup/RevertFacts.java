package dev.decant.operations.backup;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableReverts;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What any site's mover reads and writes of one revert among its table's facts. */
record RevertFacts(BackupBench bench, BackupJob job) {
    /** Refuses once the table has been deleted. */
    TableReverts in(TableFacts facts) {
        if (facts.hasEnded(job.incarnation())) {
            throw job.table().notFound();
        }
        return facts.revertsOf(job.incarnation());
    }

    CompletableFuture<TableReverts> load() {
        return bench.catalog().load(job.subject()).thenApply(this::in);
    }

    /** What any site knows. Afterwards all do. */
    CompletableFuture<TableReverts> settle() {
        return bench.catalog().settle(job.subject()).thenApply(this::in);
    }

    CompletableFuture<Void> record(Fact fact) {
        return bench.catalog().record(job.subject(), List.of(fact));
    }

    /** Afterwards every round of this site that had its promise before the call is in the table, or never will be. */
    CompletableFuture<Void> finishRounds() {
        TableViews views =
                TableViews.byReading(bench.catalog()::load, bench.settings().site());
        return new Rounds(
                        bench.ports(), bench.settings().limits(), bench.store().ballots(), views)
                .finishAll(job.table());
    }

    /**
     * The part of a site that the revert was not asked of. After the handshake, each of its rounds either has the claim in its view and
     * refuses, or already had its promise. If nothing is owed it rests, as its job is found at every poll.
     */
    CompletableFuture<Void> yieldIfOwed() {
        String site = bench.settings().site();
        return load().thenCompose(reverts -> reverts.isOwedYield(job.id(), site)
                ? bench.handshake()
                        .apply(job.subject())
                        .thenCompose(heard -> finishRounds())
                        .thenCompose(finished -> record(reverts.yielding(job.id(), site)))
                : Async.sleep(bench.ports().loop(), bench.settings().limits().heartbeat()));
    }
}
