package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;

import dev.decant.mover.nodes.DeadMachines;
import dev.decant.mover.nodes.NodeChanges;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Answers;
import dev.decant.store.call.BallotCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** The few things that the store leaves to a person. Each is done only in the state that calls for it, so a run that needs more is stuck. */
public final class StoreOperator {
    private final SimulatedStore store;
    private final Map<Integer, StoreClient> clients = new HashMap<>();
    private final Set<SimulatedNode> unlisted = new LinkedHashSet<>();
    private final List<Holder> named = new ArrayList<>();
    private final Set<ReplicaId> vouchedFor = new HashSet<>();

    StoreOperator(SimulatedStore store) {
        this.store = store;
    }

    /** Names a new machine for the member's seat. The old one may well be running. */
    public Holder nameSuccessor(Member old, SimulatedNode node) {
        Holder successor = new Holder(old.id(), old.node().self(), true).successorOn(node.self(), named.size());
        unlisted.add(node);
        named.add(successor);
        store.trace().note(node, () -> "is NAMED to succeed " + old);
        record(successor);
        return successor;
    }

    /** The operator's word, which admits the successor at once. */
    public void giveUpBefore(Holder successor) {
        if (vouchedFor.add(successor.id())) {
            store.trace()
                    .note(
                            successor.node().name(),
                            () -> "is ADMITTED by an operator in "
                                    + WireCall.briefGroup(successor.id().group()));
            store.trios().giveUpBefore(successor.id().toString());
            record(successor.admit());
        }
    }

    public void attend() {
        store.nodes().forEach(node -> node.drive().removeKept());
        Set<Integer> waiting = new TreeSet<>();
        for (Trio trio : store.trios().all()) {
            List<Member> out = trio.members().stream()
                    .filter(it -> it.node().isOut() && !trio.isSuperseded(it))
                    .toList();
            if (!out.isEmpty() && trio.votingSeats().count() < 2 && !trio.needsNoOperator()) {
                // No mover of a retired site runs, so there a new machine takes the dead one's name. So it does in a
                // trial cluster.
                boolean revives = trio.seats() < Group.FULL_SEATS || store.isFenced(trio.site());
                if (revives
                        && (!canReplaceIn(trio)
                                || out.stream().anyMatch(it -> it.node().isDead()))) {
                    out.forEach(it -> it.node().revive());
                } else {
                    provideSpares(trio.members().get(0).node());
                    waiting.add(trio.site());
                }
            }
            // The group may be on no disk of some site, so every site is looked at from those in which it is.
            for (int site = 0; site < store.sites().size(); site++) {
                Optional<SimulatedNode> dead = deadFounderOf(store.trios().of(trio.group(), site));
                if (dead.isPresent()) {
                    provideSpares(dead.get());
                    waiting.add(site);
                }
            }
            if (trio.isBroken() && hasDeadNodeElsewhere(trio)) {
                trio.members()
                        .forEach(it -> it.node().machine().accept(it.node().node()::goOn));
            }
            // A node never sets aside what may be the only copy.
            trio.members().stream()
                    .filter(it -> trio.seats() == 1 && it.folder().isDamaged && it.folder().opening == null)
                    .forEach(it -> it.folder().clear());
        }
        for (Trio trio : unsettled()) {
            trio.members().stream()
                    .filter(it -> it.node().isOut() && !trio.isSuperseded(it))
                    .forEach(it -> {
                        if (it.node().isDead()) {
                            it.node().revive();
                        } else {
                            provideSpares(it.node());
                        }
                    });
            store.unadmitted(trio.site(), trio.group())
                    .map(it -> store.node(it.node().name()))
                    .filter(SimulatedNode::isDead)
                    .forEach(SimulatedNode::revive);
        }
        // The word is for a whole site, and would also end a stall that has no cause.
        waiting.stream().filter(site -> !hasNeedlessStall(site)).forEach(site -> Answers.detach(giveUpTheDead(site)));
        unlisted.forEach(node ->
                Answers.detach(order(node, changes -> changes.add(node.self())).thenRun(() -> unlisted.remove(node))));
        // A retired site has nobody to catch up from.
        store.nodes().stream()
                .filter(node -> store.isFenced(node.site()))
                .forEach(node -> node.machine().accept(node.node()::goOn));
    }

    /** Repairs each dead node that the text names, if it still holds a seat. */
    public void repairTheDeadIn(String text) {
        for (Trio trio : store.trios().all()) {
            for (Member member : List.copyOf(trio.members())) {
                SimulatedNode node = member.node();
                if (node.isDead()
                        && !trio.isSuperseded(member)
                        && text.contains("node " + node.self().name())) {
                    node.revive();
                }
            }
        }
    }

    /** Those whose keys take no conditions in some site until every replica in the remaining sites has answered, as that site has lost ballots. */
    List<Trio> unsettled() {
        return ballotGroups()
                .map(it -> lossesOf(it).map(BallotCalls::unsettledIn).orElse(List.of()))
                .flatMap(groups -> store.trios().all().stream()
                        .filter(it -> groups.contains(it.group()) && !store.isFenced(it.site())))
                .toList();
    }

    /** The ballot groups that have yet to list those. */
    Stream<Trio> unreopened() {
        return ballotGroups()
                .filter(it -> !store.isOutside(it.site()))
                .filter(it -> lossesOf(it).filter(losses -> losses.claim() != 0).isPresent());
    }

    private Stream<Trio> ballotGroups() {
        return store.trios().all().stream().filter(it -> Group.isOfBallots(it.group()) && !store.isFenced(it.site()));
    }

    private static Optional<Row> lossesOf(Trio ballots) {
        return ballots.members().stream()
                .flatMap(it -> it.folder().image().row(Shard.ofBallots(ballots.group()), BallotCalls.LOSSES).stream())
                .reduce(Row::merge);
    }

    private boolean hasNeedlessStall(int site) {
        return store.trios().all().stream()
                .anyMatch(it -> it.site() == site
                        && it.votingSeats().count() < 2
                        && it.needsNoOperator()
                        && !awaitsTheCatalog(it));
    }

    /** A successor that has ended its predecessor's vote cannot begin its own until the catalog has noted that. */
    private boolean awaitsTheCatalog(Trio trio) {
        Trio catalog = store.trios().of(Group.CATALOG, trio.site());
        return !Group.isCatalog(trio.group())
                && catalog.waitsForTheDead(true)
                && trio.members().stream().anyMatch(it -> !it.isAdmitted() && !trio.isSuperseded(it));
    }

    private boolean hasDeadNodeElsewhere(Trio trio) {
        return store.trios().all().stream()
                .filter(it -> it.group() == trio.group() && it.site() != trio.site())
                .anyMatch(other ->
                        other.members().stream().anyMatch(it -> it.node().isDead() && !other.isSuperseded(it)));
    }

    /** In a retired site only the catalog can change machines, as that needs no mover. */
    boolean canReplaceIn(Trio trio) {
        return !store.isFenced(trio.site()) || Group.isCatalog(trio.group());
    }

    /** One of the dead nodes on which a group was founded, if too few of its replicas are left to show that they never heard of it. */
    private Optional<SimulatedNode> deadFounderOf(Trio trio) {
        if (trio.hasVoted() || store.isFenced(trio.site())) {
            return Optional.empty();
        }
        String site = store.sites().get(trio.site());
        return store.founding(trio.site(), Group.nameOf(trio.group()))
                .flatMap(group -> {
                    List<Holder> first = group.latestIn(site);
                    List<SimulatedNode> dead = first.stream()
                            .map(it -> store.node(it.node().name()))
                            .filter(SimulatedNode::isDead)
                            .toList();
                    return first.size() - dead.size() < Math.min(2, first.size()) ? dead.stream() : Stream.empty();
                })
                .findFirst();
    }

    /** A removed node that has lost its disk does not know of its removal, but the operator does, and the store refuses it as a spare. */
    private void provideSpares(SimulatedNode ofTheRing) {
        NodeRef any = ofTheRing.self();
        List<SimulatedNode> living = store.nodesOf(any.ring(), ofTheRing.site()).stream()
                .filter(it -> !it.isOut() && !store.isListedAsRemoved(it))
                .toList();
        unlisted.addAll(living);
        for (int count = living.size(); count < Group.FULL_SEATS; count++) {
            unlisted.add(store.addNode(any.site(), any.ring()));
        }
    }

    /** As {@code decant node give-up} does, with a configuration that has the spares. */
    public CompletableFuture<Void> giveUpTheDead(int site) {
        DeadMachines machines = new DeadMachines(store.clientIn(site));
        return agreeTo(machines)
                .thenCompose(found -> found.isOfCatalog()
                        ? machines.replaceInCatalog(found).thenAccept(spares -> {})
                        : machines.giveUp(found.nodes(), List.of()));
    }

    /** The operator gives up the nodes that it finds. */
    CompletableFuture<DeadMachines.Finding> agreeTo(DeadMachines machines) {
        return machines.find().thenApply(found -> {
            found.nodes().forEach(it -> store.trios().noteRemoval(it.name(), true));
            return found;
        });
    }

    /** Checks a removal, and lets the checkers know of one that is not refused. */
    public CompletableFuture<NodeChanges.Change> remove(NodeChanges changes, String node, boolean acceptsLoss) {
        return changes.remove(node, acceptsLoss).thenApply(change -> {
            store.trios().noteRemoval(node, acceptsLoss);
            return change;
        });
    }

    /** As an operator's request to a server of the node's site does. */
    public CompletableFuture<NodeChanges.Change> order(
            SimulatedNode node, Function<NodeChanges, CompletableFuture<NodeChanges.Change>> check) {
        NodeChanges changes = new NodeChanges(clientIn(node.site()));
        return check.apply(changes).thenCompose(changes::order).whenComplete((change, failure) -> {
            if (failure != null) {
                Answers.reportIfBug(failure);
            }
        });
    }

    public StoreClient clientIn(int site) {
        return clients.computeIfAbsent(site, store::clientIn);
    }

    /** A node of the trio's ring that has no part in it, or else a new one. */
    public SimulatedNode spareFor(Trio trio) {
        NodeRef any = trio.members().get(0).node().self();
        return store.nodesOf(any.ring(), trio.site()).stream()
                .filter(node -> !node.isOut()
                        && trio.members().stream().noneMatch(it -> it.node().equals(node)))
                .filter(node -> named.stream()
                        .noneMatch(it ->
                                it.id().group() == trio.group() && it.node().equals(node.self())))
                .findFirst()
                .orElseGet(() -> store.addNode(any.site(), any.ring()));
    }

    private void record(Holder holder) {
        StoreClient client = clientIn(store.sites().indexOf(holder.site()));
        Async.whenEnded(client.directory().record(holder), (recorded, failure) -> {
            if (failure != null) {
                Answers.reportIfBug(failure);
                client.loop().after(ofSeconds(1), () -> record(holder));
            }
        });
    }
}
