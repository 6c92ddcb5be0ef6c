package dev.decant.mover.nodes;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * An operator's word for a whole site: that the silent machines which keep groups from voting are gone. It needs no server, since none
 * is ready while the catalog is among those groups.
 */
public final class DeadMachines {
    /**
     * @param nodes the silent ones for which some group waits
     * @param groups how many have no quorum because of them
     * @param isOfCatalog the catalog is among those, and only once it votes can it tell of the others
     */
    public record Finding(SiteSurvey survey, List<NodeRef> nodes, int groups, boolean isOfCatalog) {}

    private final StoreClient store;
    private final Surveyor surveyor;

    public DeadMachines(StoreClient store) {
        this.store = store;
        this.surveyor = new Surveyor(store);
    }

    public CompletableFuture<Finding> find() {
        return surveyor.examineCatalog()
                .thenApply(survey -> findingOf(survey, true))
                .thenCompose(found -> found.nodes.isEmpty()
                        ? withCatalog(surveyor.examine(store.access().site(), List.of()))
                                .thenApply(survey -> findingOf(survey, false))
                        : CompletableFuture.completedFuture(found));
    }

    /** No word about this site's machines ends a wait for another site's. */
    private static <T> CompletableFuture<T> withCatalog(CompletableFuture<T> read) {
        return read.exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                Async.cause(failure) instanceof Unavailable cause
                        ? new Unavailable(
                                cause.getMessage()
                                        + ". If the catalog's nodes wait for another site, as after a loss of power in a cut,"
                                        + " this needs `decant node go-on` first",
                                cause)
                        : failure));
    }

    private static Finding findingOf(SiteSurvey survey, boolean isOfCatalog) {
        Map<String, NodeRef> awaited = new TreeMap<>();
        int groups = 0;
        for (Group group : survey.groups()) {
            List<Holder> silent = group.candidatesIn(survey.site()).stream()
                    .filter(it -> survey.reportOf(it.node())
                            .map(report -> report.isRemoved() || report.hasFailedDisk())
                            .orElse(true))
                    .filter(it -> !survey.hasVoter(group, it.seat()))
                    .toList();
            if (!silent.isEmpty() && survey.voters(group) < group.quorum()) {
                silent.forEach(it -> awaited.put(it.node().name(), it.node()));
                groups++;
            }
        }
        return new Finding(survey, List.copyOf(awaited.values()), groups, isOfCatalog);
    }

    /** For a finding about the catalog. Its replicas go to seeds that answer, which are the result. One that was off may not know of its own removal. */
    public CompletableFuture<List<NodeRef>> replaceInCatalog(Finding found) {
        return store.nodes()
                .knownToBeRemoved()
                .thenCompose(removed -> replaceIfUnchanged(
                        new Finding(found.survey.without(removed), found.nodes, found.groups, found.isOfCatalog)));
    }

    private CompletableFuture<List<NodeRef>> replaceIfUnchanged(Finding found) {
        return Async.map(
                        found.survey.nodes().stream()
                                .filter(it -> !found.survey.isDown(it))
                                .toList(),
                        it -> store.catalogHolders().exchange(it, false))
                .thenCompose(heard -> {
                    if (!store.charters().known().orElseThrow().catalogs().containsAll(found.survey.groups())) {
                        throw new Unavailable("the catalog's replicas have changed machines meanwhile: look again");
                    }
                    return replace(found);
                });
    }

    private CompletableFuture<List<NodeRef>> replace(Finding found) {
        SiteSurvey survey = found.survey;
        for (NodeRef node : found.nodes) {
            survey = survey.with(node, Standing.Stage.GIVEN_UP);
        }
        // The first round may only free a spare that was named for a living seat.
        List<Holder> first = namedByWord(survey);
        List<Holder> successors = Stream.concat(first.stream(), namedByWord(survey.withHolders(first)).stream())
                .distinct()
                .toList();
        SiteSurvey after = survey;
        if (survey.groups().stream()
                .filter(it -> after.voters(it) < it.quorum())
                .map(group -> group.merge(successors.stream()
                        .filter(it -> it.id().group() == group.id())
                        .map(Holder::admit)
                        .toList()))
                .anyMatch(group -> found.nodes.stream()
                        .flatMap(it -> after.holdersOn(it, group))
                        .anyMatch(Holder::admitted))) {
            return CompletableFuture.failedFuture(
                    new RequestRefused(
                            RequestRefused.Kind.CONFLICT,
                            "nowhere-to-go",
                            "the catalog's replicas have nowhere to go: start an empty node of its ring for each dead one, and name them as spares"));
        }
        List<Holder> named = Stream.concat(
                        successors.stream(),
                        new ReplicaPlanner(after.withHolders(successors), Set.of())
                                .next().stream()
                                        .filter(it -> it.passesOverGivenUp(after))
                                        .map(it -> it.named(store)))
                .toList();
        return recordAll(named)
                .thenCompose(noted -> recordAll(successors.stream()
                        .filter(it -> isStillAwaited(it, found))
                        .map(Holder::admit)
                        .toList()))
                .thenApply(
                        recorded -> named.stream().map(Holder::node).distinct().toList());
    }

    private List<Holder> namedByWord(SiteSurvey survey) {
        return new ReplicaPlanner(survey, Set.of())
                .next().stream()
                        .filter(Succession::isByWord)
                        .map(it -> it.named(store))
                        .toList();
    }

    /** Recording has told this process all that the nodes know, such as that another operator has been quicker. */
    private boolean isStillAwaited(Holder successor, Finding found) {
        Group group =
                store.charters().known().orElseThrow().catalog(successor.id().group());
        return group.latestIn(successor.site()).contains(successor)
                && group.candidatesIn(successor.site()).stream()
                        .anyMatch(it -> it.seat() == successor.seat() && found.nodes.contains(it.node()));
    }

    /** All at once, as each needs a quorum of the seats to note it. */
    private CompletableFuture<?> recordAll(List<Holder> successors) {
        store.charters().learnHolders(successors);
        return Async.map(successors, it -> Succession.record(store, it));
    }

    /**
     * Needs the catalog. The site's movers then admit successors for all that waits.
     *
     * @param spares those that have taken the catalog's replicas, and are added unless they are listed
     */
    public CompletableFuture<Void> giveUp(List<NodeRef> dead, List<NodeRef> spares) {
        NodeRegister register = store.nodes();
        return withCatalog(register.standings())
                .thenCompose(standings -> register.addUnlisted(spares)
                        .thenCompose(added -> Async.forEach(
                                dead,
                                dead.size(),
                                it -> register.set(it, standings.of(it).ordered(Standing.Stage.GIVEN_UP)))));
    }
}
