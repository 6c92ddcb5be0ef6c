package dev.decant.mover.nodes;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * One mover's care for its site's nodes. It names successors for the replicas that have to change machines, and notes when a node
 * has arrived, left or changed its rack. The nodes do the copying. It keeps nothing that a later run needs, and nothing goes wrong if two run at once.
 */
public final class NodeKeeper {
    private static final Duration BUSY_REST = Duration.ofMillis(400);
    private static final Duration REST_PER_NODE = Duration.ofMillis(2);
    private static final Duration LONGEST_REST = Duration.ofSeconds(20);
    private static final Duration RESTART = Duration.ofSeconds(30);
    private static final int LOOKS_BEFORE_REPLACING = 5;
    private static final int WRITES_AT_ONCE = 32;

    private final StoreClient store;
    private final Limits limits;
    private final BooleanSupplier isInCharge;
    private final Consumer<Holder> tidyLeftover;
    private final Surveyor surveyor;
    private final OtherCatalogs otherCatalogs;
    private final Map<String, Long> emptiedAt = new HashMap<>();
    private Silences silences = new Silences();
    private Optional<SiteSurvey> lastLook = Optional.empty();
    private long lookedAt;
    private int nodes;
    private boolean isBusy;

    /** @param tidyLeftover is given each replaced replica that waits for a mover */
    public NodeKeeper(StoreClient store, Limits limits, BooleanSupplier isInCharge, Consumer<Holder> tidyLeftover) {
        this.store = store;
        this.limits = limits;
        this.isInCharge = isInCharge;
        this.tidyLeftover = tidyLeftover;
        this.surveyor = new Surveyor(store);
        this.otherCatalogs = new OtherCatalogs(store);
        this.lookedAt = store.loop().nanos();
    }

    public PeriodicTask routine() {
        return new PeriodicTask(
                store.loop(),
                store.events(),
                () -> isBusy ? BUSY_REST.plus(REST_PER_NODE.multipliedBy(nodes)) : limits.heartbeat(),
                this::round);
    }

    /** It is empty unless this mover is in charge. */
    public Optional<SiteSurvey> lastLook() {
        return lastLook.filter(any -> isInCharge.getAsBoolean());
    }

    private NodeRegister.Standings seen() {
        return lastLook.map(SiteSurvey::standings).orElse(NodeRegister.Standings.NONE);
    }

    private CompletableFuture<Void> round() {
        if (!isInCharge.getAsBoolean()) {
            silences = new Silences();
            lastLook = Optional.empty();
            isBusy = false;
            return Async.done();
        }
        return store.nodes()
                .leftovers()
                .thenAccept(all -> all.forEach(tidyLeftover))
                .thenCompose(begun -> store.nodes().standings(store.metadata()::poll))
                .thenApply(standings -> {
                    otherCatalogs.attend(standings, this::name);
                    return standings;
                })
                .thenCompose(standings ->
                        isBusy || !standings.equals(seen()) || sinceLastLook().compareTo(lookEvery()) >= 0
                                ? surveyor.glance(store.access().site()).thenCompose(this::act)
                                : Async.done());
    }

    private Duration sinceLastLook() {
        return Duration.ofNanos(store.loop().nanos() - lookedAt);
    }

    private Duration lookEvery() {
        return Collections.min(List.of(LONGEST_REST, limits.replaceAfter().dividedBy(LOOKS_BEFORE_REPLACING)));
    }

    private CompletableFuture<Void> act(SiteSurvey survey) {
        Duration watched = Collections.min(List.of(sinceLastLook(), lookEvery().plus(NodeReports.PATIENCE)));
        Set<String> dead = silences.note(survey, watched, limits.replaceAfter());
        List<Succession> next = new ReplicaPlanner(survey, dead).next();
        List<Holder> onTheirWay = survey.groups().stream()
                .flatMap(it -> it.latestIn(survey.site()).stream())
                .filter(it -> !it.admitted() && !survey.isDown(it.node()))
                .toList();
        RingGauges.post(store, survey);
        lookedAt = store.loop().nanos();
        lastLook = Optional.of(survey);
        nodes = survey.nodes().size();
        List<NodeRef> inOtherRacks = survey.inOtherRacks();
        isBusy = !next.isEmpty()
                || !inOtherRacks.isEmpty()
                || !onTheirWay.isEmpty()
                || survey.nodes().stream()
                        .anyMatch(it -> survey.stageOf(it).isPassing()
                                && (survey.stageOf(it).isLeaving()
                                        || survey.stageOf(it) == Standing.Stage.EXPECTED
                                        || !survey.isDown(it)));
        Stream.concat(
                        onTheirWay.stream().filter(survey::isUnknownToItsNode).map(Holder::node),
                        survey.nodes().stream()
                                .filter(it -> survey.reportOf(it)
                                        .filter(report -> !report.replaced().isEmpty())
                                        .isPresent()))
                .distinct()
                .forEach(this::tell);
        ReplicaPlanner shares = new ReplicaPlanner(survey, dead);
        return Async.forEach(
                        survey.nodes(),
                        WRITES_AT_ONCE,
                        node -> conclude(survey, node, nextStage(survey, node, dead, shares, next)))
                .thenCompose(concluded -> Async.forEach(next, WRITES_AT_ONCE, it -> Async.bestEffort(name(it))))
                .thenCompose(named -> Async.forEach(untold(survey), WRITES_AT_ONCE, this::list))
                .thenCompose(told -> store.nodes().unlistedAmong(successorsInCatalog(survey), store.metadata()::poll))
                .thenCompose(store.nodes()::addUnlisted)
                .thenCompose(added -> Async.forEach(
                        inOtherRacks, WRITES_AT_ONCE, it -> store.directory().moveToRack(it.name(), it.rack())));
    }

    /** The command that gave a spare the catalog may have been killed before it could list it. */
    private static List<NodeRef> successorsInCatalog(SiteSurvey survey) {
        return survey.groups().stream()
                .filter(it -> Group.isCatalog(it.id()))
                .flatMap(it -> it.latestIn(survey.site()).stream())
                .filter(it -> it.admitted() && it.id().rank() > 0)
                .map(Holder::node)
                .filter(it -> survey.stageOf(it).takesReplicas())
                .distinct()
                .toList();
    }

    /**
     * The first holders whose nodes do not know of them, since whoever made their group failed half way. Beside a silent node they could
     * not vote, and would only keep their own from being ready.
     */
    private static List<Holder> untold(SiteSurvey survey) {
        return survey.groups().stream()
                .filter(it -> !Group.isCatalog(it.id()))
                .map(it -> it.latestIn(survey.site()))
                .filter(all -> all.stream()
                        .allMatch(it -> !survey.isDown(it.node())
                                || survey.stageOf(it.node()).isRemoved()))
                .flatMap(List::stream)
                .filter(it -> it.id().rank() == 0 && survey.isUnknownToItsNode(it))
                .toList();
    }

    private CompletableFuture<Void> list(Holder holder) {
        return store.directory().listOnItsNode(holder).thenRun(() -> Succession.nudge(store, holder.node()));
    }

    /** Whoever named a successor in the catalog may have died before its node had heard. */
    private void tell(NodeRef node) {
        Async.detach(Async.bestEffort(store.catalogHolders().exchange(node, false))
                .thenRun(() -> Succession.nudge(store, node)));
    }

    private static Standing.Stage nextStage(
            SiteSurvey survey, NodeRef node, Set<String> dead, ReplicaPlanner shares, List<Succession> next) {
        Standing.Stage stage = survey.stageOf(node);
        Optional<NodeCalls.Report> report = survey.reportOf(node);
        return switch (stage) {
            // Nothing would replace the replicas of a node that stayed expected.
            case EXPECTED ->
                survey.hasJustArrived(node) || !survey.groupsOn(node).isEmpty() ? Standing.Stage.ARRIVING : stage;
            case ARRIVING ->
                report.filter(NodeCalls.Report::isReady).isPresent()
                                && next.stream().noneMatch(it -> it.to().equals(node))
                                && shares.hasItsShare(node)
                                && survey.groupsOn(node).stream()
                                        .flatMap(it -> survey.holdersOn(node, it))
                                        .allMatch(Holder::admitted)
                        ? Standing.Stage.SETTLED
                        : stage;
            // Should it return, it takes a share again.
            case SETTLED -> dead.contains(node.name()) ? Standing.Stage.ARRIVING : stage;
            case DRAINING -> afterDraining(survey, node, next);
            case REMOVED, GIVEN_UP -> survey.groupsOn(node).isEmpty() ? Standing.Stage.GONE : stage;
            case DRAINED, GONE -> stage;
        };
    }

    /** A drain that could never end is called off: another site may have given the node a group that cannot move. */
    private static Standing.Stage afterDraining(SiteSurvey survey, NodeRef node, List<Succession> next) {
        List<Group> held = survey.groupsOn(node);
        if (held.stream().anyMatch(it -> it.seats() < Group.FULL_SEATS)) {
            return Standing.Stage.ARRIVING;
        }
        boolean hasFolders = survey.reportOf(node)
                .filter(it -> !it.replicas().isEmpty() || !it.replaced().isEmpty())
                .isPresent();
        boolean isNeeded = next.stream().anyMatch(it -> it.to().equals(node));
        return held.isEmpty() && !hasFolders && !isNeeded ? Standing.Stage.DRAINED : Standing.Stage.DRAINING;
    }

    private CompletableFuture<Void> conclude(SiteSurvey survey, NodeRef node, Standing.Stage stage) {
        if (stage != Standing.Stage.DRAINED) {
            emptiedAt.remove(node.name());
        }
        if (stage == survey.stageOf(node) || (stage == Standing.Stage.DRAINED && hasJustEmptied(survey, node))) {
            return Async.done();
        }
        return store.nodes()
                .set(node, survey.standings().of(node).concluded(stage))
                .thenRun(() -> store.events()
                        .record(
                                Event.NODE_STANDING_CHANGED,
                                node.name(),
                                stage.name().toLowerCase(Locale.ROOT)));
    }

    /** Every process should hear of the successors before the node is switched off. One that is only restarting should delete its folders first. */
    private boolean hasJustEmptied(SiteSurvey survey, NodeRef node) {
        long now = store.loop().nanos();
        Duration notice = survey.reportOf(node).isPresent() ? limits.placementPoll() : RESTART;
        return now - emptiedAt.computeIfAbsent(node.name(), first -> now) < notice.toNanos();
    }

    /** Unless another has named one meanwhile. */
    private CompletableFuture<Void> name(Succession succession) {
        Holder from = succession.from();
        return store.directory()
                .readGroup(from.id().group())
                .thenCompose(group -> group.latestIn(from.site()).contains(from)
                        ? Succession.record(store, succession.successor(store))
                        : Async.done());
    }
}
