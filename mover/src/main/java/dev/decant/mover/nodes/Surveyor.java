package dev.decant.mover.nodes;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Looks at a site. That costs a call to each of its nodes, and reads only of the groups that are in doubt. */
final class Surveyor {
    private static final int READS_AT_ONCE = 64;

    private final StoreClient store;
    private final NodeReports reports;

    /** Groups that nodes have told of. Whoever made one may have failed before listing it. */
    private final Set<Long> unlisted = new TreeSet<>();

    Surveyor(StoreClient store) {
        this.store = store;
        this.reports = new NodeReports(store);
    }

    /** For one who looks again and again. */
    CompletableFuture<SiteSurvey> glance(String site) {
        return survey(site, store.metadata()::poll, reports::ask);
    }

    /** @param strangers are asked too, though they are not listed */
    CompletableFuture<SiteSurvey> examine(String site, List<NodeRef> strangers) {
        return survey(
                site,
                store.metadata()::read,
                nodes -> reports.askPatiently(Stream.concat(nodes.stream(), strangers.stream())
                        .distinct()
                        .toList()));
    }

    private CompletableFuture<SiteSurvey> survey(
            String site,
            MetadataReads.Source source,
            Function<List<NodeRef>, CompletableFuture<Map<String, NodeCalls.Report>>> ask) {
        // The standings come second, as a node is listed only once it has one.
        return store.directory()
                .nodes(source)
                .thenApply(
                        all -> all.stream().filter(it -> it.site().equals(site)).toList())
                .thenCompose(listed -> store.nodes()
                        .standings()
                        .thenCompose(standings -> groupsIn(site, source).thenCompose(groups -> {
                            List<NodeRef> nodes = withHolders(listed, groups, site);
                            return ask.apply(nodes.stream()
                                            .filter(it -> standings.of(it).stage() != Standing.Stage.GONE)
                                            .toList())
                                    .thenCompose(heard -> reports.readDoubtful(groups, site::equals, heard)
                                            .thenCompose(read -> withUnlisted(site, groups, heard))
                                            .thenCompose(now -> withHolders(nodes, now, site)
                                                                    .size()
                                                            > nodes.size()
                                                    ? survey(site, source, ask)
                                                    : CompletableFuture.completedFuture(
                                                            new SiteSurvey(site, nodes, standings, heard, now))));
                        })));
    }

    private CompletableFuture<List<Group>> withUnlisted(
            String site, List<Group> groups, Map<String, NodeCalls.Report> heard) {
        Map<Long, Group> all = new TreeMap<>();
        groups.forEach(it -> all.put(it.id(), store.directory().remember(it)));
        List<Long> others = heard.values().stream()
                .flatMap(it -> it.replicas().stream())
                .map(it -> it.id().group())
                .filter(id -> !all.containsKey(id) && !Group.isCatalog(id))
                .distinct()
                .sorted()
                .toList();
        return Async.forEach(
                        others,
                        READS_AT_ONCE,
                        id -> Async.bestEffort(groupIn(site, id)
                                .thenAccept(found -> found.ifPresent(group -> {
                                    all.put(id, group);
                                    unlisted.add(id);
                                }))))
                .thenApply(read -> List.copyOf(all.values()));
    }

    /** A spare may hold the catalog before that can list it. It would pass for silent if it were not asked. */
    private static List<NodeRef> withHolders(List<NodeRef> nodes, List<Group> groups, String site) {
        Map<String, NodeRef> all = new TreeMap<>();
        Stream.concat(
                        nodes.stream(),
                        groups.stream()
                                .flatMap(it -> it.candidatesIn(site).stream())
                                .map(Holder::node))
                .forEach(it -> all.putIfAbsent(it.name(), it));
        return List.copyOf(all.values());
    }

    private CompletableFuture<List<Group>> groupsIn(String site, MetadataReads.Source source) {
        Map<Long, Group> all = new TreeMap<>();
        return store.directory()
                .groupIds(source)
                .thenCompose(ids -> Async.forEach(
                        Stream.concat(ids.stream(), unlisted.stream())
                                .distinct()
                                .toList(),
                        READS_AT_ONCE,
                        id -> groupIn(site, id).thenAccept(found -> found.ifPresent(it -> all.put(id, it)))))
                .thenCompose(read -> store.charters().get())
                .thenApply(charter -> Stream.concat(charter.catalogs().stream(), all.values().stream())
                        .filter(it -> it.holders().stream()
                                .anyMatch(holder -> holder.site().equals(site)))
                        .toList());
    }

    /** Empty if it has no replica there. This process may remember the group from before the site was added. */
    private CompletableFuture<Optional<Group>> groupIn(String site, long id) {
        return store.directory()
                .group(id)
                .thenCompose(known -> known.isIn(site) && !known.sites().contains(site)
                        ? store.directory().readGroup(id)
                        : CompletableFuture.completedFuture(known))
                .thenApply(group -> Optional.of(group).filter(it -> it.sites().contains(site)));
    }

    /** Needs no catalog. It shows only the catalog's own groups, their nodes, and the seeds. */
    CompletableFuture<SiteSurvey> examineCatalog() {
        String site = store.access().site();
        Map<String, NodeRef> nodes = new TreeMap<>();
        return store.charters()
                .get()
                .thenCompose(charter -> Async.map(
                        store.access().seeds(),
                        seed -> Async.bestEffort(store.quorums()
                                .peers()
                                .greet(seed, store.limits().callTimeout())
                                .thenAccept(greeting -> greeting.charter().ifPresent(told -> {
                                    store.charters().adopt(told);
                                    nodes.put(greeting.node().name(), greeting.node());
                                })))))
                .thenCompose(greeted -> Async.map(
                        catalogsIn(site),
                        it -> Async.bestEffort(store.catalogHolders().readFromSeats(it.id()))))
                .thenCompose(read -> {
                    catalogsIn(site)
                            .forEach(group -> group.candidatesIn(site)
                                    .forEach(it -> nodes.put(it.node().name(), it.node())));
                    nodes.values().removeIf(it -> !it.site().equals(site));
                    return reports.askPatiently(List.copyOf(nodes.values()));
                })
                .thenApply(heard -> new SiteSurvey(
                        site, List.copyOf(nodes.values()), NodeRegister.Standings.NONE, heard, catalogsIn(site)));
    }

    private List<Group> catalogsIn(String site) {
        return store.charters().known().orElseThrow().catalogs().stream()
                .filter(it -> it.sites().contains(site))
                .toList();
    }
}
