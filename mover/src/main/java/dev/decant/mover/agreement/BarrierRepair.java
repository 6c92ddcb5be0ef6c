package dev.decant.mover.agreement;

import dev.decant.mover.agreement.AgreementBoard.Flow;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.mover.repair.RepairRequests.State;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.Moment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A requested repair reads no table. It posts a beacon, and is done when every site has passed a barrier after that. */
final class BarrierRepair {
    private final Ports ports;
    private final Settings settings;
    private final AgreementBoard board;
    private final Barriers barriers;
    private final Optional<List<String>> tables;
    private final Set<String> placements = new TreeSet<>();
    private Optional<Moment> begun = Optional.empty();
    private List<String> sites = List.of();
    private State state = State.RUNNING;
    private long fewestAwaited = Long.MAX_VALUE;
    private long advancedAt;

    /** @param tables absent for all */
    BarrierRepair(
            Ports ports, Settings settings, AgreementBoard board, Barriers barriers, Optional<List<String>> tables) {
        this.ports = ports;
        this.settings = settings;
        this.board = board;
        this.barriers = barriers;
        this.tables = tables;
        this.advancedAt = ports.loop().nanos();
    }

    CompletableFuture<State> run(BooleanSupplier wanted) {
        return Async.repeatWhile(
                        () -> state == State.RUNNING && wanted.getAsBoolean(),
                        () -> begun.map(this::look)
                                .orElseGet(this::begin)
                                .exceptionally(failure -> {
                                    PeriodicTask.reportIfBug(ports, "", failure);
                                    return null;
                                })
                                .thenCompose(looked -> rest()))
                .thenApply(ended -> state);
    }

    private CompletableFuture<Void> rest() {
        if (state == State.RUNNING
                && ports.loop().nanos() - advancedAt
                        > settings.limits().repairPatience().toNanos()) {
            state = State.FAILED;
        }
        return state == State.RUNNING
                ? Async.sleep(ports.loop(), settings.limits().heartbeat())
                : Async.done();
    }

    /** Only the placements that hold the tables count, since the ring of another may be gone for good. */
    private CompletableFuture<Void> begin() {
        Catalog catalog = new Catalog(ports, settings.limits());
        sites = settings.sites();
        placements.add(AgreementBoard.CATALOG);
        return Async.map(settings.sites(), site -> barriers.pass(Group.CATALOG, site))
                .thenCompose(
                        passed -> tables.map(CompletableFuture::completedFuture).orElseGet(this::allTables))
                .thenCompose(names -> Async.forEach(
                        names,
                        settings.limits().copiesAtOnce(),
                        name -> catalog.load(name).thenAccept(this::addPlacements)))
                .thenCompose(loaded -> board.postBeacon(true))
                .thenAccept(moment -> begun = Optional.of(moment));
    }

    private CompletableFuture<List<String>> allTables() {
        return MetadataReads.all(
                        ports, CatalogIndexes.DIRECTORY, settings.limits().partitionPageLines())
                .thenApply(rows -> rows.stream().map(MetadataRow::key).toList());
    }

    /** A retired site's last writes may have reached only a copy that is no longer live. */
    private void addPlacements(TableFacts facts) {
        boolean hasLostSite = !settings.siteRegistry().facts().leaving().isEmpty();
        Stream.concat(facts.current().stream(), facts.retained().flatMap(it -> it.retained().stream()))
                .flatMap(it -> hasLostSite
                        ? it.everLive(settings.sites()).stream()
                        : settings.sites().stream()
                                .flatMap(
                                        site -> it.orMaybeServed(it.viewIn(site).live()).stream()))
                .forEach(storage -> placements.add(storage.placement()));
    }

    private CompletableFuture<Void> look(Moment moment) {
        return board.echoes().thenCompose(echoes -> {
            Predicate<Flow> isAwaited = flow -> echoes.apply(flow)
                    .ageAt(moment)
                    .filter(age -> age.compareTo(Duration.ZERO) <= 0)
                    .isEmpty();
            long awaited = placements.stream()
                    .flatMap(it -> board.flows(it, settings.sites()))
                    .filter(isAwaited)
                    .count();
            if (awaited < fewestAwaited) {
                fewestAwaited = awaited;
                advancedAt = ports.loop().nanos();
            }
            if (!settings.sites().equals(sites)) {
                // What the retired site sent last may have reached only some of the others, after their barriers.
                begun = Optional.empty();
                return Async.done();
            }
            state = awaited == 0 ? State.DONE : state;
            // No later beacon can be compared with one whose clocks have all restarted.
            return awaited == 0
                    ? Async.done()
                    : board.now().thenAccept(now -> begun = now.since(moment).map(age -> moment));
        });
    }
}
