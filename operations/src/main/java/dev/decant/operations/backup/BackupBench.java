package dev.decant.operations.backup;

import dev.decant.mover.agreement.BarrierRepair;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.Replicas;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.support.Async;
import dev.decant.store.backup.BackupCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.port.Buckets;
import dev.decant.store.transfer.Errands;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * What a mover's jobs have in common.
 *
 * @param handshake is done when no server of the site goes by facts of the table from before the call
 */
record BackupBench(
        Ports ports,
        Settings settings,
        StoreClient store,
        Buckets buckets,
        Replicas replicas,
        Catalog catalog,
        BackupBoard board,
        SiteCounts counts,
        JobRoom room,
        Supplier<BarrierRepair> repairs,
        Function<String, CompletableFuture<Void>> handshake) {
    BackupShelf shelf(String bucket) {
        return BackupShelf.in(buckets, bucket);
    }

    CompletableFuture<Void> record(TableRef table, Fact.OfRestore.Phase phase, String detail) {
        return catalog.record(
                table.name(), List.of(new Fact.OfRestore(table.incarnation().orElseThrow(), phase, detail)));
    }

    /**
     * How many sites have been retired. It fails while one is on its way out. Rows that were written under one such number, and had not
     * passed a barrier by the next, may have gone with this site's host.
     */
    CompletableFuture<Integer> retirements() {
        return settings.ensureSites().thenApply(sure -> {
            List<String> leaving = settings.siteRegistry().facts().leaving();
            if (!settings.retiredSites().containsAll(leaving)) {
                throw new Unavailable("the retirement of " + String.join(", ", leaving) + " to end");
            }
            return settings.retiredSites().size();
        });
    }

    CompletableFuture<Void> requireRetirements(int before) {
        return retirements().thenAccept(now -> {
            if (now != before) {
                throw new Unavailable("its rows to be written again, as a site has been retired");
            }
        });
    }

    /** Sends one of {@link BackupCalls} until its answer has something in it. */
    <T> CompletableFuture<T> untilAnswered(Supplier<CompletableFuture<Optional<T>>> call, BooleanSupplier wanted) {
        List<T> answer = new ArrayList<>();
        return Async.repeatWhile(answer::isEmpty, () -> {
                    Errands.requireWanted(wanted);
                    return call.get().thenAccept(it -> it.ifPresent(answer::add));
                })
                .thenApply(ended -> answer.get(0));
    }
}
