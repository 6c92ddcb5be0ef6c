package dev.decant.mover.schedule;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A creation is written only on top of the deletion before it. If no site has that, it was lost with its own site, and
 * one must stand in for it. Or else Decant 0.2.0 purged and pruned that table, and some of its facts have come back.
 */
final class LostDeletions {
    private final Ports ports;
    private final Settings settings;
    private final CatalogAccess catalogAccess;

    LostDeletions(Ports ports, Settings settings, CatalogAccess catalogAccess) {
        this.ports = ports;
        this.settings = settings;
        this.catalogAccess = catalogAccess;
    }

    CompletableFuture<Void> recover(String table, int number) {
        return catalogAccess
                .catalog()
                .settle(table)
                .thenCompose(facts -> facts.lackingDeletion().stream()
                        .filter(it -> it.number() == number)
                        .findFirst()
                        .map(ended -> wasPurged(facts, ended).thenCompose(purged -> standIn(table, ended, purged)))
                        .orElse(Async.done()));
    }

    private CompletableFuture<Void> standIn(String table, TableIncarnation ended, boolean purged) {
        Order deletion = new Order(
                OrderRank.ofLostDeletion(ended.number(), ports.loop()),
                Order.Kind.DELETION,
                ended.primary(),
                Optional.empty(),
                Order.Terms.retaining(purged ? Duration.ZERO : settings.limits().lostDeletionRetain()),
                new Order.Origin(settings.site(), settings.name(), ports.loop().wallMicros(), ""));
        return catalogAccess.factWriter().place(table, new Fact.Reached(deletion, Step.PROMOTED));
    }

    /** An order is filed with its first fact when it is given, and with all of them when it is pruned. Files expire. */
    private CompletableFuture<Boolean> wasPurged(TableFacts facts, TableIncarnation ended) {
        // Only a later table's purge prunes it. Before one, a server might also still be writing to it.
        if (facts.orders().noneMatch(it -> it.rank().incarnation() > ended.number() && it.reached(Step.PURGED))) {
            return CompletableFuture.completedFuture(false);
        }
        return catalogAccess
                .history()
                .findInAnySite(facts.table(), ended.top().order().moveId())
                .thenCompose(filed -> filed.map(it ->
                                CompletableFuture.completedFuture(it.facts().size() > 1))
                        .orElseGet(() -> Async.map(ended.storages(settings.sites()), this::isEmptyEverywhere)
                                .thenApply(empty -> !empty.contains(false))));
    }

    private CompletableFuture<Boolean> isEmptyEverywhere(Storage storage) {
        var scan = new Object() {
            HashRange rest = HashRange.ALL;
            boolean empty = true;
        };
        return Async.repeatWhile(
                        () -> scan.empty && !scan.rest.isEmpty(),
                        () -> ports.rows().settle(storage, scan.rest, 1).thenAccept(page -> {
                            scan.empty = page.rows().isEmpty();
                            scan.rest = scan.rest.startingAt(page.end());
                        }))
                .thenApply(scanned -> scan.empty);
    }
}
