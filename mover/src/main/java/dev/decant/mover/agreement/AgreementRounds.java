package dev.decant.mover.agreement;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.agreement.AgreementBoard.Flow;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.GroupTidier;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.format.Group;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.Moment;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A mover's share of keeping the {@link AgreementBoard} up to date. Each flow has its own rounds, so a lost site holds up no other. */
public final class AgreementRounds {
    /** Each takes a round trip between sites, and a placement may have thousands. */
    private static final int GROUPS_AT_ONCE = 512;

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final AgreementBoard board;
    private final Barriers barriers;
    private final GroupTidier tidier;
    private final Convoy convoy;
    private final Map<Flow, List<Moment>> unechoed = new LinkedHashMap<>();

    private final List<PeriodicTask> routines;
    private final Map<Flow, PeriodicTask> rounds = new LinkedHashMap<>();
    private boolean hasPosted;

    public AgreementRounds(
            Ports ports,
            Settings settings,
            MoverMembership membership,
            AgreementBoard board,
            Barriers barriers,
            GroupTidier tidier,
            RequestedRepairRunner.Reader repair) {
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        this.board = board;
        this.barriers = barriers;
        this.tidier = tidier;
        Limits limits = settings.limits();
        this.convoy = new Convoy(ports.loop(), limits.repairRound().dividedBy(40));

        this.routines = List.of(
                new PeriodicTask(ports, limits::heartbeat, this::share),
                new PeriodicTask(
                        ports, () -> hasPosted ? limits.repairRound().dividedBy(2) : limits.lately(), this::postBeacon),
                new RequestedRepairRunner(ports, limits, membership, repair).routine(),
                new RepairAdoption(ports, settings, membership).routine());
    }

    public List<PeriodicTask> routines() {
        return routines;
    }

    public void stop() {
        rounds.values().forEach(PeriodicTask::stop);
    }

    public CompletableFuture<Map<String, RepairWatermark>> agreement() {
        return board.ofAllSites(Optional.empty());
    }

    private CompletableFuture<Void> postBeacon() {
        hasPosted = false;
        return membership.owns("beacon") ? board.postBeacon().thenRun(() -> hasPosted = true) : Async.done();
    }

    private CompletableFuture<Void> share() {
        List<Flow> own = board.placements().stream()
                .map(Placement::name)
                .filter(name -> membership.owns("groups of " + name))
                .flatMap(name -> settings.sites().stream().map(from -> new Flow(name, from, settings.site())))
                .toList();
        for (Flow flow : List.copyOf(rounds.keySet())) {
            if (!own.contains(flow)) {
                requireNonNull(rounds.remove(flow)).stop();
            }
        }
        for (Flow flow : own) {
            if (!rounds.containsKey(flow)) {
                boolean[] hasEchoed = {false};
                PeriodicTask task = new PeriodicTask(
                        ports,
                        () -> hasEchoed[0]
                                ? settings.limits().repairRound()
                                : settings.limits().lately(),
                        () -> roundInConvoy(flow, hasEchoed[0])
                                .whenComplete((ofAll, failure) -> hasEchoed[0] = failure == null && ofAll));
                rounds.put(flow, task);
                task.start();
            }
        }
        return Async.done();
    }

    /** The first to set out takes along those that rest. One that only tries again does not, or all would run that often. */
    private CompletableFuture<Boolean> roundInConvoy(Flow flow, boolean isRoutine) {
        boolean leads = isRoutine && convoy.isAtRest();
        return convoy.run(() -> {
            if (leads) {
                rounds.forEach((other, task) -> {
                    if (!other.equals(flow)) {
                        task.hurry();
                    }
                });
            }
            // Movers are in step, so every site's next beacon is on its way just now.
            return (isRoutine
                            ? Async.sleep(
                                    ports.loop(),
                                    settings.limits().repairRound().dividedBy(40))
                            : Async.done())
                    .thenCompose(waited -> round(flow));
        });
    }

    /** Says whether every site had posted a beacon. */
    private CompletableFuture<Boolean> round(Flow flow) {
        // A table's facts come by the catalog, and say which of its copies clients read.
        return board.beacons()
                .thenCompose(beacons -> barriers.pass(Group.CATALOG, flow.from(), flow.to())
                        .thenCompose(passed -> Async.forEach(
                                board.placements().stream()
                                        .filter(it -> it.name().equals(flow.placement()))
                                        .toList(),
                                1,
                                placement -> tidier.withAllGroups(placement).thenCompose(all -> cover(flow, all))))
                        .thenCompose(tidied -> echo(flow, beacons))
                        .thenApply(echoed -> beacons.size() >= settings.sites().size()))
                .exceptionallyCompose(failure ->
                        board.explain(flow, failure).thenCompose(explained -> CompletableFuture.failedFuture(failure)));
    }

    private CompletableFuture<Void> cover(Flow flow, Placement placement) {
        return Async.forEach(placement.groups(), GROUPS_AT_ONCE, group -> barriers.pass(group, flow.from(), flow.to()))
                .thenCompose(covered -> convoy.share(placement, () -> tidier.tidy(placement)));
    }

    private CompletableFuture<Void> echo(Flow flow, List<Moment> beacons) {
        unechoed.put(flow, beacons);
        return convoy.share("echo", () -> {
            Map<Flow, List<Moment>> all = new LinkedHashMap<>(unechoed);
            unechoed.clear();
            return board.echo(all);
        });
    }
}
