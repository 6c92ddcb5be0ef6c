package dev.decant.mover.nodes;

import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Charter;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Carries out an operator's word for another site's catalog. While that has no quorum, the site's own movers cannot even read it. */
final class OtherCatalogs {
    private final StoreClient store;
    private final Surveyor surveyor;
    private CompletableFuture<Void> attempt = Async.done();

    OtherCatalogs(StoreClient store) {
        this.store = store;
        this.surveyor = new Surveyor(store);
    }

    /** It only begins that. */
    void attend(NodeRegister.Standings standings, Function<Succession, CompletableFuture<?>> name) {
        if (attempt.isDone()) {
            Charter charter = store.charters().known().orElseThrow();
            List<String> sites = charter.catalogs().stream()
                    .flatMap(group -> group.holders().stream()
                            .filter(it -> standings.of(it.node()).stage() == Standing.Stage.GIVEN_UP
                                    && !group.isSuperseded(it.id())))
                    .map(Holder::site)
                    .distinct()
                    .filter(site -> store.charters().isPartner(site) && isFirstBeside(site, charter))
                    .toList();
            attempt = Async.forEach(sites, 1, site -> surveyor.glance(site).thenCompose(survey -> attend(survey, name)))
                    .exceptionally(failure -> {
                        PeriodicTask.reportIfBug(store.events(), "", failure);
                        return null;
                    });
        }
    }

    private boolean isFirstBeside(String site, Charter charter) {
        return charter.sites().stream()
                .filter(it -> !it.equals(site) && !store.charters().shutsOut(it))
                .findFirst()
                .equals(Optional.of(store.access().site()));
    }

    private CompletableFuture<Void> attend(SiteSurvey found, Function<Succession, CompletableFuture<?>> name) {
        List<NodeRef> up =
                found.nodes().stream().filter(it -> !found.isDown(it)).toList();
        SiteSurvey survey = found;
        for (NodeRef node : up) {
            survey = found.stageOf(node) == Standing.Stage.EXPECTED
                    ? survey.with(node, Standing.Stage.ARRIVING)
                    : survey;
        }
        List<Succession> words = new ReplicaPlanner(survey, Set.of())
                .next().stream()
                        .filter(it -> it.isByWord() || it.passesOverGivenUp(found))
                        .filter(it -> Group.isCatalog(it.from().id().group()))
                        .toList();
        return Async.map(words, it -> Async.bestEffort(name.apply(it))).thenAccept(named -> {});
    }
}
