package dev.decant.mover.nodes;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Stream;

/** What operators ask of nodes. Each order is checked against a look at the node's site, whose movers then carry it out. */
public final class NodeChanges {
    /**
     * An order that has been found safe, and is not given yet.
     *
     * @param replicas how many change machines
     * @param bytes about how many that copies
     * @param stranded the replicas that have nowhere to go until a node is added
     * @param keepsThreeRacks whether it is a departure that leaves its ring on at least so many
     */
    public record Change(
            NodeRef node, Standing standing, int replicas, long bytes, int stranded, boolean keepsThreeRacks) {
        private Change(NodeRef node, Standing standing, List<Succession> moves, int stranded, boolean keepsThreeRacks) {
            this(
                    node,
                    standing,
                    moves.size(),
                    moves.stream().mapToLong(Succession::bytes).sum(),
                    stranded,
                    keepsThreeRacks);
        }
    }

    private static final int TRIES_BESIDE_A_RIVAL = 4;
    private static final int MOST_BACK_OFF_MILLIS = 400;

    private final StoreClient store;
    private final Surveyor surveyor;

    public NodeChanges(StoreClient store) {
        this.store = store;
        this.surveyor = new Surveyor(store);
    }

    public CompletableFuture<Change> order(Change change) {
        return order(change, TRIES_BESIDE_A_RIVAL);
    }

    private CompletableFuture<Change> order(Change change, int tries) {
        return store.nodes()
                .standingOf(change.node)
                .thenCompose(before -> store.nodes()
                        .add(change.node, change.standing)
                        .thenCompose(written -> {
                            Succession.nudge(store, change.node);
                            return change.standing.stage() == Standing.Stage.DRAINING
                                            && !before.stage().isLeaving()
                                    ? yieldToRivals(change, tries)
                                    : CompletableFuture.completedFuture(change);
                        }));
    }

    /** Two drains may each have counted on the other's node. Each looks again after its write, so at least one sees that, and steps back. */
    private CompletableFuture<Change> yieldToRivals(Change drain, int tries) {
        NodeRef node = drain.node;
        return store.nodes().open().thenCompose(open -> {
            if (drain.replicas == 0
                    || (othersInRing(node, open).count() >= Group.FULL_SEATS
                            && (!drain.keepsThreeRacks
                                    || racksBeside(node, open).size() >= Group.FULL_SEATS))) {
                return CompletableFuture.completedFuture(drain);
            }
            return store.nodes()
                    .set(node, drain.standing.ordered(Standing.Stage.ARRIVING))
                    .thenCompose(undone -> Async.sleep(
                            store.loop(),
                            Duration.ofMillis(store.loop().random().nextInt(MOST_BACK_OFF_MILLIS))))
                    .thenCompose(rested -> {
                        if (tries == 1) {
                            throw conflict(
                                    "nowhere-to-go",
                                    "other nodes of ring %s in %s are being drained at the same time",
                                    node.ring(),
                                    node.site());
                        }
                        return drain(node.name());
                    })
                    .thenCompose(again -> order(again, tries - 1));
        });
    }

    private static List<NodeRef> openIn(SiteSurvey survey) {
        return survey.nodes().stream()
                .filter(it -> survey.stageOf(it).takesReplicas())
                .toList();
    }

    private static Stream<NodeRef> othersInRing(NodeRef node, List<NodeRef> nodes) {
        return nodes.stream()
                .filter(it -> it.site().equals(node.site())
                        && it.ring().equals(node.ring())
                        && !it.name().equals(node.name()));
    }

    private static List<String> racksBeside(NodeRef node, List<NodeRef> open) {
        return othersInRing(node, open).map(NodeRef::rack).distinct().toList();
    }

    private static boolean isLastOfAThirdRack(NodeRef node, List<NodeRef> open) {
        List<String> left = racksBeside(node, open);
        return left.size() == Group.FULL_SEATS - 1 && !left.contains(node.rack());
    }

    /** A node that is listed already stays, and takes what it lacks of its share, even if it was being drained. Without a rack it has the one that it says. */
    public CompletableFuture<Change> add(NodeRef wanted) {
        return store.sites()
                .thenAccept(sites -> {
                    if (!sites.contains(wanted.site())) {
                        throw new RequestRefused(
                                RequestRefused.Kind.INVALID,
                                "invalid-site",
                                "there is no site " + wanted.site() + "; the sites are " + String.join(", ", sites));
                    }
                })
                .thenCompose(known -> store.directory().nodes())
                .thenCompose(all -> store.nodes()
                        .standings()
                        .thenCompose(standings -> listedAs(wanted, all, standings)
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> identify(wanted))))
                .thenCompose(node ->
                        surveyor.examine(node.site(), List.of(node)).thenApply(survey -> arrival(survey, node)));
    }

    private static Optional<NodeRef> listedAs(NodeRef wanted, List<NodeRef> all, NodeRegister.Standings standings) {
        if (standings.of(wanted).stage().isRemoved()) {
            throw wasRemoved(wanted);
        }
        for (NodeRef other : all) {
            if (!other.name().equals(wanted.name())
                    && other.address().equals(wanted.address())
                    && !standings.of(other).stage().isRemoved()) {
                throw conflict(
                        "address-in-use", "node %s has the address %s: remove it first", other.name(), other.address());
            }
        }
        Optional<NodeRef> listed =
                all.stream().filter(it -> it.name().equals(wanted.name())).findFirst();
        if (listed.filter(it -> !fits(it, wanted) || !it.address().equals(wanted.address()))
                .isPresent()) {
            throw conflict(
                    "node-exists",
                    "there is already %s, at %s",
                    describe(listed.orElseThrow()),
                    listed.orElseThrow().address());
        }
        return listed;
    }

    /** A node that does not answer may be added all the same. It is given nothing until it does. */
    private CompletableFuture<NodeRef> identify(NodeRef wanted) {
        return store.quorums()
                .peers()
                .call(wanted, NodeCalls.GREET, Call.NOTHING, store.limits().callTimeout())
                .handle((greeting, silence) -> Optional.ofNullable(greeting))
                .thenCompose(greeting -> greeting.map(it -> welcome(wanted, it))
                        .orElseGet(() -> CompletableFuture.completedFuture(wanted)));
    }

    private CompletableFuture<NodeRef> welcome(NodeRef wanted, NodeCalls.Greeting greeting) {
        NodeRef found = greeting.node();
        long cluster = store.charters().known().orElseThrow().cluster();
        if (greeting.charter().filter(it -> it.cluster() != cluster).isPresent()) {
            throw conflict("wrong-node", "the node at %s belongs to another cluster", wanted.address());
        }
        NodeRef merged = new NodeRef(
                found.name(),
                found.site(),
                found.ring(),
                found.rack().isEmpty() ? wanted.rack() : found.rack(),
                wanted.address());
        if (!fits(merged, wanted)) {
            throw conflict("wrong-node", "the address %s is that of %s", wanted.address(), describe(found));
        }
        return CompletableFuture.completedFuture(merged);
    }

    private static boolean fits(NodeRef node, NodeRef wanted) {
        return node.name().equals(wanted.name())
                && node.site().equals(wanted.site())
                && node.ring().equals(wanted.ring())
                && (wanted.rack().isEmpty() || wanted.rack().equals(node.rack()));
    }

    private static Change arrival(SiteSurvey survey, NodeRef node) {
        Standing standing = survey.standings().of(node);
        if (standing.stage().isRemoved()) {
            throw wasRemoved(node);
        }

        boolean hasRun =
                survey.reportOf(node).isPresent() || !survey.groupsOn(node).isEmpty();
        SiteSurvey after = survey.with(node, hasRun ? Standing.Stage.ARRIVING : Standing.Stage.EXPECTED);
        List<Succession> share = new ReplicaPlanner(after, Set.of()).shareOf(node);
        boolean hasIt = share.isEmpty() && survey.nodes().contains(node) && standing.stage() == Standing.Stage.SETTLED;
        return new Change(node, hasIt ? standing : after.standings().of(node), share, 0, false);
    }

    public CompletableFuture<Change> drain(String name) {
        return drain(name, List.of());
    }

    /** @param after the nodes that are to be drained first, and so cannot take this one's replicas */
    public CompletableFuture<Change> drain(String name, List<String> after) {
        return surveyed(
                name, site -> examineWithArrivals(site).thenApply(it -> draining(it, after)), (survey, node) -> {
                    if (survey.stageOf(node).isRemoved()) {
                        throw wasRemoved(node);
                    }
                    if (survey.stageOf(node).isLeaving()) {
                        return departure(survey, node);
                    }
                    if (survey.groupsOn(node).stream().anyMatch(it -> it.seats() < Group.FULL_SEATS)) {
                        throw conflict(
                                "too-few-replicas",
                                "a group on node %s has fewer than three replicas in a site, and cannot move without failing requests",
                                name);
                    }

                    if (!survey.groupsOn(node).isEmpty() && isLastOfAThirdRack(node, openIn(survey))) {
                        throw conflict(
                                "nowhere-to-go",
                                "node %s is the last of ring %s on rack %s, and its groups would be left on two racks. Add a node first",
                                name,
                                node.ring(),
                                node.rack());
                    }
                    Change change = departure(survey.with(node, Standing.Stage.DRAINING), node);
                    if (change.stranded > 0) {
                        throw conflict(
                                "nowhere-to-go",
                                "%d replicas of node %s have nowhere to go. Each needs a node of ring %s in %s that is up, has room, and has no replica of"
                                        + " the same group, nor one in its rack if there are three racks. Add a node first",
                                change.stranded,
                                name,
                                node.ring(),
                                node.site());
                    }
                    return change;
                });
    }

    private static SiteSurvey draining(SiteSurvey survey, List<String> names) {
        SiteSurvey after = survey;
        for (NodeRef node : openIn(survey)) {
            after = names.contains(node.name()) ? after.with(node, Standing.Stage.DRAINING) : after;
        }
        return after;
    }

    /** @param acceptsLoss the operator's word that no join need wait for the node, though it may have the last copy of a write */
    public CompletableFuture<Change> remove(String name, boolean acceptsLoss) {
        return surveyed(name, site -> surveyor.examine(site, List.of()), (survey, node) -> {
            Standing.Stage stage = survey.stageOf(node);
            List<Group> held = survey.groupsOn(node);
            if (stage.isRemoved() && (!acceptsLoss || held.isEmpty())) {
                return departure(survey, node);
            }
            if (!stage.isRemoved() && !survey.isDown(node) && !(stage == Standing.Stage.DRAINED && held.isEmpty())) {
                throw conflict("node-is-up", "node %s is up: drain it, and remove it once it is drained", name);
            }
            // Another site may have founded a group on it before it heard of the drain.
            if (stage == Standing.Stage.DRAINED
                    && held.stream()
                            .allMatch(
                                    group -> survey.holdersOn(node, group).allMatch(it -> survey.isUnmet(group, it)))) {
                return departure(survey.with(node, Standing.Stage.GONE), node);
            }
            long atRisk = held.stream()
                    .filter(group -> survey.holdersOn(node, group)
                            .anyMatch(it -> it.admitted() && !survey.othersVote(group, it.seat())))
                    .count();
            if (atRisk > 0 && !acceptsLoss) {
                throw conflict(
                        "last-copy",
                        "node %s may have the last copy of acknowledged writes, since in %d of its groups the rest of %s cannot vouch for them."
                                + " Bring it or its neighbours back, or accept the loss",
                        name,
                        atRisk,
                        node.site());
            }
            return departure(survey.with(node, acceptsLoss ? Standing.Stage.GIVEN_UP : Standing.Stage.REMOVED), node);
        });
    }

    private static Change departure(SiteSurvey after, NodeRef node) {
        List<Succession> own = new ReplicaPlanner(after, Set.of())
                .departures(node.ring()).stream()
                        .filter(it -> it.from().node().name().equals(node.name()))
                        .toList();
        long held = after.groups().stream()
                .flatMap(it -> it.latestIn(node.site()).stream())
                .filter(it -> it.node().name().equals(node.name()))
                .count();
        long staying = after.nodes().stream()
                .filter(it -> it.ring().equals(node.ring()) && after.stageOf(it).takesReplicas())
                .count();
        long homeless = after.groups().stream()
                .filter(it -> it.seats() > staying
                        && it.latestIn(node.site()).get(0).node().ring().equals(node.ring()))
                .count();
        // Another node that is leaving may be the one that is left without a place.
        return new Change(
                node,
                after.standings().of(node),
                own,
                (int) Math.max(homeless, held - own.size()),
                racksBeside(node, openIn(after)).size() >= Group.FULL_SEATS);
    }

    /** A node that was added before it ran may have answered no mover yet. This concludes what a mover would. */
    private CompletableFuture<SiteSurvey> examineWithArrivals(String site) {
        return surveyor.examine(site, List.of()).thenCompose(survey -> {
            List<NodeRef> arrived =
                    survey.nodes().stream().filter(survey::hasJustArrived).toList();
            return arrived.isEmpty()
                    ? CompletableFuture.completedFuture(survey)
                    : Async.map(
                                    arrived,
                                    it -> store.nodes()
                                            .set(it, survey.standings().of(it).concluded(Standing.Stage.ARRIVING)))
                            .thenCompose(written -> surveyor.examine(site, List.of()));
        });
    }

    private CompletableFuture<Change> surveyed(
            String name,
            Function<String, CompletableFuture<SiteSurvey>> examine,
            BiFunction<SiteSurvey, NodeRef, Change> decide) {
        return store.sites()
                .thenCompose(sites -> store.directory()
                        .nodes()
                        .thenApply(all -> all.stream()
                                .filter(it -> it.name().equals(name) && sites.contains(it.site()))
                                .findFirst()
                                .orElseThrow(() -> new RequestRefused(
                                        RequestRefused.Kind.NOT_FOUND, "node-not-found", "there is no node " + name))))
                .thenCompose(node -> examine.apply(node.site()).thenApply(survey -> {
                    // Beyond a cut, or a lag, every node looks down.
                    if (!node.site().equals(store.access().site())
                            && !survey.groupsOn(node).isEmpty()
                            && survey.reports().values().stream()
                                    .noneMatch(it -> it.node().ring().equals(node.ring()))
                            && (survey.reports().isEmpty()
                                    || survey.groupsOn(node).stream().anyMatch(it -> it.seats() > 1))) {
                        throw conflict(
                                "site-silent",
                                "no node of ring %s in %s answers this server: ask a server of that site",
                                node.ring(),
                                node.site());
                    }
                    return decide.apply(survey, node);
                }));
    }

    private static String describe(NodeRef node) {
        return "node %s of ring %s in %s%s"
                .formatted(node.name(), node.ring(), node.site(), node.rack().isEmpty() ? "" : ", rack " + node.rack());
    }

    private static RequestRefused wasRemoved(NodeRef node) {
        return conflict(
                "node-removed",
                "node %s has been removed for good: give its machine an empty disk and another name",
                node.name());
    }

    @SuppressWarnings("AnnotateFormatMethod") // the module uses the JDK alone
    private static RequestRefused conflict(String code, String format, Object... values) {
        return new RequestRefused(RequestRefused.Kind.CONFLICT, code, format.formatted(values));
    }
}
