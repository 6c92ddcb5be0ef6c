package dev.decant.store.catalog;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.Peers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Makes a cluster, and the groups of its placements. Both need every node that they name, and may be repeated. */
public final class Founder {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int CALLS_AT_ONCE = 64;

    private final StoreClient store;
    private final Peers peers;
    private final Duration timeout;

    public Founder(StoreClient store) {
        this.store = store;
        this.peers = store.quorums().peers();
        this.timeout = store.limits().callTimeout();
    }

    /**
     * Makes a cluster id only if every node answers and none has one: otherwise a catalog that has lost its disks would pass
     * for a new one. A founding that was interrupted is finished.
     *
     * @param sites in the order of their permanent numbers
     */
    public CompletableFuture<Charter> found(List<String> sites, List<NodeRef> nodes, String catalogRing) {
        List<NodeCalls.Greeting> witnesses = new ArrayList<>();
        return Async.map(nodes, this::greet)
                .thenApply(greetings -> existing(greetings).orElseGet(() -> {
                    witnesses.addAll(greetings);
                    return draft(sites, nodes, catalogRing);
                }))
                .thenCompose(charter -> {
                    List<NodeRef> holders = charter.catalogs().stream()
                            .flatMap(it -> it.holders().stream())
                            .map(Holder::node)
                            .distinct()
                            .filter(nodes::contains)
                            .toList();
                    // One at a time, so that of two racing foundings the first node lets only one go on.
                    return Async.forEach(holders, 1, node -> peers.call(node, NodeCalls.FOUND, charter, timeout))
                            .thenCompose(told -> {
                                store.charters().adopt(charter);
                                return Async.map(
                                        witnesses.stream()
                                                .filter(it -> holders.stream()
                                                        .anyMatch(node -> node.name()
                                                                .equals(it.node()
                                                                        .name())))
                                                .toList(),
                                        this::tellWitness);
                            })
                            .thenApply(told -> store.charters().known().orElseThrow());
                })
                .thenCompose(charter -> untilDone(() -> store.nodes()
                                .expect(nodes)
                                .thenCompose(noted -> store.directory().recordNodes(nodes)))
                        .thenApply(recorded -> charter));
    }

    /** Gives the ids of a new placement's groups, once all of their replicas vote. */
    public CompletableFuture<List<Long>> makeGroups(String placement, boolean cold, List<String> only, String bucket) {
        String ring = PlacementName.parse(placement).ring();
        return store.sites()
                .thenApply(all -> among(all, only))
                .thenCompose(sites -> store.nodes()
                        .open()
                        .thenCompose(nodes -> replicasPerNode(nodes, ring, sites)
                                .thenApply(each -> new GroupPlanner(nodes, ring, sites, each)
                                        .planBeside(
                                                List.of(),
                                                new Group(0, placement, cold, 0, List.of(), only, bucket),
                                                sites,
                                                store.loop().random()))))
                .thenCompose(this::bringUp);
    }

    /** By the disks of the ring's largest site. */
    private CompletableFuture<Integer> replicasPerNode(List<NodeRef> nodes, String ring, List<String> sites) {
        List<NodeRef> most = sites.stream()
                .map(site -> nodes.stream()
                        .filter(it -> it.ring().equals(ring) && it.site().equals(site))
                        .toList())
                .max(Comparator.comparingInt(List::size))
                .orElse(List.of());
        return most.size() < GroupSizes.LARGE_RING
                ? CompletableFuture.completedFuture(GroupSizes.FEWEST)
                : Async.map(most, this::reportOf)
                        .thenApply(
                                reports -> GroupSizes.replicasPerNode(most.size(), GroupSizes.usualDisk(reports), 0));
    }

    /** Just after a founding, a node that runs may have yet to find its cluster. One that does not run fails this at once. */
    private CompletableFuture<NodeCalls.Report> reportOf(NodeRef node) {
        CompletableFuture<NodeCalls.Report> report = new CompletableFuture<>();
        return greet(node)
                .thenCompose(runs -> untilDone(() -> peers.call(node, NodeCalls.REPORT, Call.NOTHING, timeout)
                        .thenApply(report::complete)))
                .thenCompose(answered -> report);
    }

    private CompletableFuture<List<Long>> bringUp(List<Group> groups) {
        List<Holder> holders =
                groups.stream().flatMap(it -> it.holders().stream()).toList();
        List<NodeRef> nodes = holders.stream().map(Holder::node).distinct().toList();
        return Async.map(nodes, this::greet)
                .thenCompose(answered -> Async.forEach(
                        groups,
                        CALLS_AT_ONCE,
                        group -> untilDone(() -> store.directory().recordGroup(group))))
                .thenCompose(recorded -> Async.forEach(
                        holders,
                        CALLS_AT_ONCE,
                        holder -> untilDone(() ->
                                peers.call(holder, ReplicaCalls.MARKS, new ReplicaCalls.AskMarks(List.of()), timeout))))
                .thenCompose(voting -> Async.forEach(
                        groups,
                        CALLS_AT_ONCE,
                        group -> untilDone(() -> store.directory().offer(group))))
                .thenCompose(offered -> Async.bestEffort(store.nodes().favourLargeDisks(nodes)))
                .thenApply(offered -> groups.stream().map(Group::id).toList());
    }

    /** Records the further groups, like these, that a ring of those nodes should have. Nothing uses them until they are offered. */
    public CompletableFuture<List<Group>> addGroups(List<Group> existing, List<NodeRef> nodes, int replicasPerNode) {
        Group model = existing.get(0);
        return store.sites().thenCompose(all -> {
            List<String> sites = all.stream().filter(model::isIn).toList();
            if (sites.isEmpty()
                    || sites.stream()
                            .anyMatch(site -> nodes.stream()
                                            .filter(it -> it.site().equals(site))
                                            .count()
                                    < model.seats())) {
                throw new Unavailable("enough nodes in every site for a new group of placement " + model.placement());
            }
            List<Group> groups = new GroupPlanner(
                            nodes, PlacementName.parse(model.placement()).ring(), sites, replicasPerNode)
                    .planBeside(existing, model, sites, store.loop().random());
            return Async.forEach(groups, CALLS_AT_ONCE, store.directory()::recordGroup)
                    .thenApply(recorded -> groups);
        });
    }

    /** Lets new storages use the group. It fails unless the group has a quorum in each of its sites. */
    public CompletableFuture<Void> offer(Group group) {
        return Async.map(
                        group.sites().stream()
                                .filter(it -> !store.charters().shutsOut(it))
                                .toList(),
                        site -> store.quorums()
                                .askAll(group.id(), site, ReplicaCalls.MARKS, new ReplicaCalls.AskMarks(List.of())))
                .thenCompose(voting -> store.directory().offer(group));
    }

    private static List<String> among(List<String> all, List<String> only) {
        if (!all.containsAll(only)) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-site",
                    "a placement's sites must be among " + String.join(", ", all));
        }
        return only.isEmpty() ? all : only;
    }

    /** A node that does not hear it only waits out a lease which nobody holds. */
    private CompletableFuture<Void> tellWitness(NodeCalls.Greeting greeting) {
        return Async.bestEffort(peers.call(greeting.node(), NodeCalls.WITNESSED, greeting.start(), timeout));
    }

    private CompletableFuture<NodeCalls.Greeting> greet(NodeRef node) {
        return peers.call(node, NodeCalls.GREET, Call.NOTHING, timeout).thenApply(greeting -> {
            if (!greeting.node().name().equals(node.name())) {
                throw refusal("the node at %s is %s, and not %s"
                        .formatted(node.address(), greeting.node().name(), node.name()));
            }
            return greeting;
        });
    }

    private Optional<Charter> existing(List<NodeCalls.Greeting> greetings) {
        List<NodeCalls.Greeting> members =
                greetings.stream().filter(it -> it.charter().isPresent()).toList();
        if (members.isEmpty()) {
            if (store.access().cluster() != 0) {
                throw refusal("the configuration names cluster %016x, but no node has its data"
                        .formatted(store.access().cluster()));
            }
            return Optional.empty();
        }
        Charter charter = members.get(0).charter().orElseThrow();
        for (NodeCalls.Greeting member : members) {
            long cluster = member.charter().orElseThrow().cluster();
            if (cluster != charter.cluster()
                    || (store.access().cluster() != 0
                            && cluster != store.access().cluster())) {
                throw refusal("node %s belongs to another cluster, %016x"
                        .formatted(member.node().name(), cluster));
            }
        }
        List<String> catalog = charter.catalog(Group.CATALOG).holders().stream()
                .map(it -> it.node().name())
                .toList();
        if (members.stream().noneMatch(it -> catalog.contains(it.node().name()))) {
            throw refusal(
                    "node %s belongs to cluster %016x, whose catalog is on none of its nodes: put back their disks"
                            .formatted(members.get(0).node().name(), charter.cluster()));
        }
        return Optional.of(charter);
    }

    private Charter draft(List<String> sites, List<NodeRef> nodes, String catalogRing) {
        sites.forEach(TableHome::requireFitForASite);
        GroupPlanner planner = new GroupPlanner(nodes, catalogRing, sites);
        List<Group> catalogs = new ArrayList<>(List.of(planner.plan(Group.CATALOG, "", false, sites)));
        for (int number = 0; number < sites.size(); number++) {
            catalogs.addAll(planner.planOwn(number, sites.get(number)));
        }
        int level =
                Coded.of(FormatLevel.class, store.access().release().level()).field();
        return new Charter(store.loop().random().nextLong(1, Long.MAX_VALUE), sites, catalogs, List.of(), level, level);
    }

    /** Replicas that have just been named refuse all calls until they have joined. */
    private CompletableFuture<Void> untilDone(Supplier<CompletableFuture<?>> step) {
        return untilDone(step, store.loop().nanos());
    }

    private CompletableFuture<Void> untilDone(Supplier<CompletableFuture<?>> step, long began) {
        return step.get()
                .thenAccept(done -> {})
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof Unavailable
                                && store.loop().nanos() - began < PATIENCE.toNanos()
                        ? Async.sleep(store.loop(), store.limits().retryAfter())
                                .thenCompose(rested -> untilDone(step, began))
                        : CompletableFuture.failedFuture(failure));
    }

    private static RequestRefused refusal(String why) {
        return new RequestRefused(RequestRefused.Kind.CONFLICT, "wrong-cluster", why);
    }
}
