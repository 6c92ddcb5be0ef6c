package dev.decant.operations.role;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.port.Unavailable;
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
    /** @param given its first nodes, or none to take those that are running. If there are none of those either, the site is only expected */
    public CompletableFuture<Void> add(String site, List<NodeRef> given, boolean isDryRun) {
        SiteAdder adder = new SiteAdder(store);
        return sites.refresh().thenCompose(read -> store.readCharter()).thenCompose(charter -> {
            sites.requireNotRetired();
            requireUnused(site);
            if (charter.has(site)) {
                return requireListed(site, given);
            }
            TableHome.requireFitForASite(site);
            return (given.isEmpty() ? adder.findNodes(site) : CompletableFuture.completedFuture(given))
                    .thenCompose(nodes -> sites.settle().thenCompose(settled -> {
                        requireUnused(site);
                        // A retirement waits for a site that has been announced, so that one's addition must end first.
                        if (!sites.facts().isJoining(site)) {
                            requireNoRetirement();
                        }
                        if (nodes.isEmpty()) {
                            return isDryRun ? Async.done() : adder.expect(site);
                        }
                        return adder.check(site, nodes)
                                .thenCompose(newcomer -> isDryRun ? Async.done() : admit(adder, newcomer, given));
                    }))
                    // A rival call may have added the site meanwhile, whose catalog does not answer yet.
                    .exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable
                                    && store.charters().known().orElseThrow().has(site)
                            ? requireListed(site, given)
                            : CompletableFuture.failedFuture(failure));
        });
    }

    private CompletableFuture<Void> requireListed(String site, List<NodeRef> given) {
        return store.directory().nodes().thenAccept(listed -> requireAmong(site, given, listed));
    }

    private CompletableFuture<Void> admit(SiteAdder adder, SiteAdder.Newcomer newcomer, List<NodeRef> given) {
        String site = newcomer.site();
        return adder.number(newcomer).thenCompose(numbered -> {
            if (!given.isEmpty()) {
                requireAmong(site, given, numbered.newcomer().nodes());
                requireAmong(site, numbered.newcomer().nodes(), given);
            }
            return sites.announce(site, SiteFact.Stage.ADDED).thenCompose(known -> adder.enact(numbered));
        });
    }

    /** The sites that were asked for before any of their nodes ran. */
    public CompletableFuture<List<String>> expected() {
        return new SiteAdder(store).expected();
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
