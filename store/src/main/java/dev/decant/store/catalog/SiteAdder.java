package dev.decant.store.catalog;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.sites.SiteRegistry;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import dev.decant.store.quorum.PatientCalls;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Gives a new site its number and its replicas. They are empty, and join as those of a site that has lost all its disks do. */
public record SiteAdder(StoreClient store) {
    private static final MetadataPartition NEWCOMERS = MetadataPartition.everywhere("newcomers");
    private static final MetadataPartition EXPECTED =
            MetadataPartition.everywhere("expected-sites").keptFor(Duration.ofHours(1));
    private static final Duration TIME_TO_KNOCK = Duration.ofSeconds(2);
    private static final int PAGE_LINES = 1000;
    private static final int CALLS_AT_ONCE = 64;

    /**
     * What the first holders of a site's replicas are computed from. Two who named different ones would make quorums that do not meet.
     *
     * @param groups those that there were. They are dealt to the nodes evenly
     */
    public record Newcomer(
            @Tag(1) String site,
            @Tag(2) List<NodeRef> nodes,
            @Tag(3) List<Long> groups) {}

    /** @param sites all up to the new one, in the order of their numbers */
    public record Numbered(Newcomer newcomer, List<String> sites) {}

    /** The site's nodes that are running, as they have told the catalog's nodes here. */
    public CompletableFuture<List<NodeRef>> findNodes(String site) {
        Map<String, NodeRef> found = new TreeMap<>();
        String ring = ringOf(charter().catalog(Group.CATALOG));
        return Async.sleep(store.loop(), TIME_TO_KNOCK)
                .thenCompose(slept -> store.nodes().inService(store.metadata()::read))
                .thenCompose(all -> Async.forEach(
                        all.stream()
                                .filter(it -> it.ring().equals(ring)
                                        && it.site().equals(store.access().site()))
                                .toList(),
                        CALLS_AT_ONCE,
                        seed -> Async.bestEffort(store.quorums()
                                .peers()
                                .call(
                                        seed,
                                        NodeCalls.KNOCKERS,
                                        Call.NOTHING,
                                        store.limits().callTimeout())
                                .thenAccept(heard -> heard.nodes().stream()
                                        .filter(it -> it.site().equals(site))
                                        .forEach(it -> found.put(it.name(), it))))))
                .thenApply(asked -> List.copyOf(found.values()));
    }

    /** Notes a site none of whose nodes runs yet. It is only shown: nothing waits for it, and its name stays free. */
    public CompletableFuture<Void> expect(String site) {
        return store.metadata()
                .write(EXPECTED, List.of(new MetadataRow(site, store.micros(), new byte[0])))
                .thenCompose(written -> store.metadata().settle(EXPECTED, site, 1))
                .thenAccept(settled -> {});
    }

    /** Those of the last hour, whether or not they have been added since. */
    public CompletableFuture<List<String>> expected() {
        return store.metadata()
                .read(EXPECTED, "", PAGE_LINES)
                .thenApply(lines -> lines.stream().map(MetadataRow::key).toList());
    }

    /** Changes nothing. It refuses nodes that could not hold all groups, or are not running as described. */
    public CompletableFuture<Newcomer> check(String site, List<NodeRef> given) {
        List<NodeRef> nodes =
                given.stream().sorted(Comparator.comparing(NodeRef::name)).toList();
        return store.directory()
                .nodes()
                .thenAccept(listed -> requireUnique(
                        Stream.concat(listed.stream().filter(it -> !it.site().equals(site)), nodes.stream())
                                .toList(),
                        nodes))
                .thenCompose(unique -> groups())
                .thenCombine(store.nodes().open(), (groups, open) -> {
                    Set<String> rings = open.stream()
                            .filter(it -> !store.charters().shutsOut(it.site()))
                            .map(NodeRef::ring)
                            .collect(Collectors.toSet());
                    Stream.concat(Stream.of(charter().catalog(Group.CATALOG)), groups.stream())
                            .filter(it -> rings.contains(ringOf(it)))
                            .forEach(it -> requireSeats(it, site, nodes));
                    return new Newcomer(
                            site, nodes, groups.stream().map(Group::id).toList());
                })
                .thenCompose(newcomer ->
                        Async.forEach(nodes, CALLS_AT_ONCE, this::greet).thenApply(answered -> newcomer));
    }

    /** Needs every site. An earlier call for the same name may have fixed other nodes, and the result then has those. */
    public CompletableFuture<Numbered> number(Newcomer wanted) {
        return store.readCharter()
                .thenCompose(charter -> number(
                        wanted,
                        charter.sites().stream()
                                .takeWhile(it -> !it.equals(wanted.site))
                                .toList()));
    }

    private CompletableFuture<Numbered> number(Newcomer wanted, List<String> before) {
        return new SingleChoice(
                        store.loop(),
                        store.metadata(),
                        MetadataPartition.inGroup("site-number", String.valueOf(before.size())))
                .propose(Tagged.encode(wanted))
                .thenCompose(bytes -> {
                    Newcomer chosen = Tagged.decode(Newcomer.class, bytes);
                    List<String> sites = Stream.concat(before.stream(), Stream.of(chosen.site))
                            .toList();
                    return chosen.site.equals(wanted.site)
                            ? CompletableFuture.completedFuture(new Numbered(chosen, sites))
                            : number(wanted, sites);
                });
    }

    /** Puts the site into the charter. That comes last, so its catalog has the rest once it has joined. */
    public CompletableFuture<Void> enact(Numbered numbered) {
        Newcomer newcomer = numbered.newcomer;
        Group shared = charter().catalog(Group.CATALOG);

        GroupPlanner planner = new GroupPlanner(newcomer.nodes, ringOf(shared), List.of(newcomer.site));
        Charter part = new Charter(
                charter().cluster(),
                numbered.sites,
                Stream.concat(
                                Stream.of(planner.extend(shared, newcomer.site)),
                                planner.planOwn(numbered.sites.size() - 1, newcomer.site).stream())
                        .toList(),
                List.of());
        return store.metadata()
                .write(NEWCOMERS, List.of(new MetadataRow(newcomer.site, 1, Tagged.encode(newcomer))))
                .thenCompose(written -> store.metadata().settle(NEWCOMERS, newcomer.site, 1))
                .thenCompose(settled -> store.directory().recordNodes(newcomer.nodes))
                .thenCompose(listed -> store.catalog().writeAddition(newcomer.site, part))
                .thenRun(() -> store.charters().learnSites(part));
    }

    /** Gives the charter to a new site's catalog nodes, which are seeds of the rest. Their own seeds may all have been removed. */
    public CompletableFuture<Void> introduce(String site) {
        return store.charters()
                .get()
                .thenCompose(charter -> Async.forEach(
                        charter.has(site) ? charter.catalog(Group.CATALOG).candidatesIn(site) : List.<Holder>of(),
                        CALLS_AT_ONCE,
                        holder -> Async.bestEffort(introduce(holder.node(), charter))));
    }

    private CompletableFuture<?> introduce(NodeRef node, Charter charter) {
        PatientCalls peers = store.quorums().patient();
        return peers.call(node, NodeCalls.GREET, Call.NOTHING, store.limits().callTimeout())
                .thenCompose(greeting -> greeting.charter().isEmpty()
                                && greeting.node().name().equals(node.name())
                        ? peers.call(
                                node, NodeCalls.FOUND, charter, store.limits().callTimeout())
                        : CompletableFuture.completedFuture(Call.NOTHING));
    }

    /** Whether this site has acknowledged nothing in that group, by another site's catalog: its own may not have joined yet. */
    public CompletableFuture<Boolean> isNewTo(String other, Group group) {
        MetadataReads.Source catalog =
                (partition, from, limit) -> store.catalog().readIn(other, partition, from, limit);
        // A counted site's catalog has facts that others act on, and another group may have guests.
        boolean isOnlyForOwnClients =
                !Group.isCatalog(group.id()) && group.only().isEmpty();
        return isOnlyForOwnClients && store.quorums().level().hasReached(FormatLevel.V6)
                ? SiteRegistry.hasNeverServed(catalog, store.access().site())
                : SiteRegistry.isUncounted(catalog, store.access().site());
    }

    /** In a site that was added, names its holders in each group that lacks them. */
    public CompletableFuture<Void> extendGroups() {
        String site = store.access().site();
        return groups().thenCompose(groups -> {
            List<Group> lacking =
                    groups.stream().filter(it -> !it.sites().contains(site)).toList();
            return lacking.isEmpty()
                    ? Async.done()
                    : MetadataReads.line((from, limit) -> store.metadata().poll(NEWCOMERS, from, limit), site)
                            .thenApply(line -> Tagged.decode(
                                    Newcomer.class,
                                    line.orElseThrow(() -> new Unavailable("the list of this site's first nodes"))
                                            .value()))
                            .thenCompose(newcomer -> store.directory()
                                    .groups(newcomer.groups)
                                    .thenCompose(first -> extend(lacking, newcomer, first)));
        });
    }

    private CompletableFuture<Void> extend(List<Group> lacking, Newcomer newcomer, List<Group> first) {
        Function<String, GroupPlanner> fresh = ring -> new GroupPlanner(newcomer.nodes, ring, List.of(newcomer.site));
        Map<String, GroupPlanner> planners = new HashMap<>();
        Map<Long, Group> parts = new HashMap<>();
        first.stream()
                .filter(it -> hasSeats(it, newcomer.nodes))
                .forEach(it -> parts.put(
                        it.id(), planners.computeIfAbsent(ringOf(it), fresh).extend(it, newcomer.site)));
        return Async.forEach(
                lacking.stream().filter(it -> hasSeats(it, newcomer.nodes)).toList(),
                CALLS_AT_ONCE,
                it -> store.directory()
                        .extend(parts.computeIfAbsent(
                                it.id(), later -> fresh.apply(ringOf(it)).extend(it, newcomer.site))));
    }

    /** Those that belong in every site. */
    private CompletableFuture<List<Group>> groups() {
        return store.directory()
                .groupIds(store.metadata()::poll)
                .thenCompose(store.directory()::groups)
                .thenApply(all -> all.stream().filter(it -> it.only().isEmpty()).toList());
    }

    private static boolean hasSeats(Group group, List<NodeRef> nodes) {
        return nodes.stream().filter(it -> it.ring().equals(ringOf(group))).count() >= group.seats();
    }

    private static void requireSeats(Group group, String site, List<NodeRef> nodes) {
        if (!hasSeats(group, nodes)) {
            throw refusal("ring %s needs at least %d of the nodes in %s".formatted(ringOf(group), group.seats(), site));
        }
    }

    private static void requireUnique(List<NodeRef> all, List<NodeRef> added) {
        Map<String, Long> uses = all.stream().collect(Collectors.groupingBy(NodeRef::name, Collectors.counting()));
        added.stream()
                .filter(it -> uses.getOrDefault(it.name(), 0L) > 1)
                .findFirst()
                .ifPresent(it -> {
                    throw refusal("the name " + it.name() + " is another node's");
                });
    }

    private CompletableFuture<?> greet(NodeRef node) {
        return store.quorums()
                .peers()
                .call(node, NodeCalls.GREET, Call.NOTHING, store.limits().callTimeout())
                .handle((greeting, failure) -> {
                    if (failure != null) {
                        throw refusal("start all of the site's nodes first: "
                                + Async.cause(failure).getMessage());
                    }
                    NodeRef is = greeting.node();
                    if (!is.name().equals(node.name())
                            || !is.site().equals(node.site())
                            || !is.ring().equals(node.ring())) {
                        throw refusal("the node at %s is %s of ring %s in %s"
                                .formatted(node.address(), is.name(), is.ring(), is.site()));
                    }
                    if (greeting.charter()
                            .filter(it -> it.cluster() != charter().cluster())
                            .isPresent()) {
                        throw refusal("node " + node.name() + " belongs to another cluster");
                    }
                    String own = store.access().site();
                    if (greeting.charter()
                            .filter(it -> it.isFenced(own, is.site()))
                            .isPresent()) {
                        throw refusal("node " + node.name() + " belongs to sites that have retired " + own);
                    }
                    requireOurSide(node, greeting.retired());
                    return greeting;
                });
    }

    /**
     * Two sides that have retired each other are two clusters with one id, and neither can know of the other's call. So a new node's
     * configuration decides: it must name every site that this side has retired, and not this site. No list suits both sides.
     */
    private void requireOurSide(NodeRef node, List<String> configured) {
        String own = store.access().site();
        if (configured.contains(own)) {
            throw refusal("node %s is configured for sites that have retired %s".formatted(node.name(), own));
        }
        List<String> retired = charter().sites().stream()
                .filter(it -> charter().isFenced(it, own))
                .toList();
        if (!configured.containsAll(retired)) {
            throw refusal(
                    "node %s does not know of the retirement: put `retired: %s` in the topology, render, and restart the new site's nodes with their new files"
                            .formatted(node.name(), retired));
        }
    }

    private static String ringOf(Group group) {
        return group.holders().get(0).node().ring();
    }

    private Charter charter() {
        return store.charters().known().orElseThrow();
    }

    private static RequestRefused refusal(String why) {
        return new RequestRefused(RequestRefused.Kind.INVALID, "invalid-site", why);
    }
}
