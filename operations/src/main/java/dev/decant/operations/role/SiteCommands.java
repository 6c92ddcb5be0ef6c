package dev.decant.operations.role;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.sites.SiteFact;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.SiteAdder;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.NodeRef;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** An operator's order to add a site. It needs every site, and may be repeated. The new site's movers do the rest. */
public record SiteCommands(StoreClient store, SiteRegistry sites) {
    /** @param nodes none will do for a site that has been added already */
    public CompletableFuture<Void> add(String site, List<NodeRef> nodes, boolean isDryRun) {
        SiteAdder adder = new SiteAdder(store);
        return sites.refresh().thenCompose(read -> store.readCharter()).thenCompose(charter -> {
            sites.requireNotRetired();
            requireUnused(site);
            if (charter.has(site)) {
                return store.directory().nodes().thenAccept(listed -> requireAmong(site, nodes, listed));
            }
            return sites.settle()
                    .thenCompose(settled -> {
                        requireUnused(site);
                        requireNoRetirement();
                        return adder.check(site, nodes);
                    })
                    .thenCompose(newcomer -> isDryRun
                            ? Async.done()
                            : adder.number(newcomer).thenCompose(numbered -> {
                                requireAmong(site, nodes, numbered.newcomer().nodes());
                                requireAmong(site, numbered.newcomer().nodes(), nodes);
                                return sites.announce(site, SiteFact.Stage.ADDED)
                                        .thenCompose(known -> adder.enact(numbered));
                            }));
        });
    }

    private void requireUnused(String site) {
        if (sites.facts().facts().stream()
                .anyMatch(it -> it.leaving().contains(site) && sites.remaining().contains(it.site()))) {
            throw conflict("site " + site + " is retired, and its name cannot be used again");
        }
    }

    private void requireNoRetirement() {
        List<String> retired = sites.facts().retired();
        if (sites.facts().facts().stream()
                .anyMatch(it -> !retired.contains(it.site()) && !retired.containsAll(it.leaving()))) {
            throw conflict("a site is being retired: wait until that is done");
        }
    }

    private static void requireAmong(String site, List<NodeRef> some, List<NodeRef> all) {
        some.stream().filter(it -> !all.contains(it)).findFirst().ifPresent(it -> {
            throw conflict(
                    "an earlier call for site %s differs in node %s: give the same nodes, and then use decant node add"
                            .formatted(site, it.name()));
        });
    }

    private static RequestRefused conflict(String why) {
        return new RequestRefused(RequestRefused.Kind.CONFLICT, "site-conflict", why);
    }
}
