package dev.decant.mover.schedule;

import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A creation is written only on top of the deletion before it. If no site has that, it was lost with its own site, and
 * one must stand in for it.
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
                        .map(ended -> standIn(table, ended))
                        .orElse(Async.done()));
    }

    private CompletableFuture<Void> standIn(String table, TableIncarnation ended) {
        Order deletion = new Order(
                OrderRank.ofLostDeletion(ended.number(), ports.loop()),
                Order.Kind.DELETION,
                ended.primary(),
                Optional.empty(),
                Order.Terms.retaining(settings.limits().lostDeletionRetain()),
                new Order.Origin(settings.site(), settings.name(), ports.loop().wallMicros(), ""));
        return catalogAccess.factWriter().place(table, new Fact.Reached(deletion, Step.PROMOTED));
    }
}
