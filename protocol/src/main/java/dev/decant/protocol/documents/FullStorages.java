package dev.decant.protocol.documents;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What a read may go by if a live storage has no room for its row. A switch waits for no lease, so only the catalog can tell. */
record FullStorages(Catalog catalog, String site, String table) {

    /** Whether every server of the site still has that storage. It goes by the promotion, which no site forgets once it has switched. */
    CompletableFuture<Boolean> isUsedByAll(Storage primary) {
        return catalog.load(table)
                .thenApply(facts -> facts.current()
                        .filter(it -> it.stillLiveIn(site).isEmpty())
                        .flatMap(TableIncarnation::primary)
                        .equals(Optional.of(primary)));
    }

    /**
     * Whether no other storage can become the only one without a carry from these. That takes a promotion which every site knows
     * of: were it lost, a cancel would overlook its target.
     */
    CompletableFuture<Boolean> areEnough(List<Storage> some) {
        return catalog.load(table)
                .thenCompose(facts -> hasLeftAllBut(some, facts) && !hasAnySiteSwitched(facts)
                        ? catalog.settle(table)
                        : completedFuture(facts))
                .thenApply(facts -> hasLeftAllBut(some, facts));
    }

    private static boolean hasLeftAllBut(List<Storage> some, TableFacts facts) {
        return !facts.view().live().isEmpty() && some.containsAll(facts.view().live());
    }

    private static boolean hasAnySiteSwitched(TableFacts facts) {
        return facts.current().stream()
                .flatMap(it -> it.liveOrders().stream().limit(1))
                .flatMap(it -> it.facts().stream())
                .anyMatch(Fact.Switched.class::isInstance);
    }
}
