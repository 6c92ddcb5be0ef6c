package dev.decant.mover.repair;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.mover.pacing.BackgroundControl;
import dev.decant.mover.pacing.Pacer;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs this mover's share of its site's repairs, and tells them when a cut has healed. */
public final class RepairScheduler implements Repairs {
    /** A repair that runs for as long as this mover owns it. */
    interface Task {
        PeriodicTask routine();

        /** The other sites can be reached again, and writes to them may have been lost. */
        void afterCut();
    }

    private static final String METADATA = "sheets";

    private final RepairContext context;
    private final Ports ports;
    private final Settings settings;
    private final FullRepair slow;
    private final FullRepair urgent;
    private final RequestedRepairRunner requested;
    private final PeriodicTask sharing;
    private final PeriodicTask probing;

    private final Map<String, Task> tasks = new TreeMap<>();

    private Supplier<List<MetadataPartition>> furtherPartitions = List::of;
    private Supplier<CompletableFuture<Void>> furtherWork = Async::done;
    private Supplier<CompletableFuture<Void>> workAmongFew = Async::done;
    private boolean isCutFromMost;

    public RepairScheduler(
            Ports ports, Settings settings, Catalog catalog, MoverMembership membership, BackgroundControl background) {
        Limits limits = settings.limits();
        this.context = new RepairContext(
                ports,
                settings,
                catalog,
                membership,
                new SiteClock(ports, settings),
                new SiteAbsence(ports, settings),
                new Reach.EverySite(ports, catalog),
                new RepairCounts());
        this.ports = ports;
        this.settings = settings;
        this.slow = new FullRepair(
                context,
                new Pacer(
                        ports, limits, background, WorkPriority.ROUTINE, () -> 0, limits::routineRepairBytesPerSecond));
        // It can last for days, so it shares the budget with moves instead of going before them.
        this.urgent = new FullRepair(
                context,
                new Pacer(ports, limits, background, WorkPriority.MOVE, () -> 0, limits::urgentRepairBytesPerSecond));
        this.requested = new RequestedRepairRunner(ports, limits, membership, urgent::ofTables);
        this.sharing = new PeriodicTask(ports, limits::lately, this::share);
        this.probing = new PeriodicTask(ports, limits::lately, this::probe);
    }

    @Override
    public List<PeriodicTask> routines() {
        PeriodicTask tellingTime = new PeriodicTask(
                ports,
                context.limits()::lately,
                () -> context.clock().watch(context.membership().owns(SiteClock.PARTITION.name())));
        PeriodicTask listening = new PeriodicTask(ports, context.limits()::openOrdersPoll, context.absence()::listen);
        return List.of(
                RepairWatermark.noticingPlacements(ports, settings),
                sharing,
                probing,
                listening,
                tellingTime,
                requested.routine(),
                new RetirementRepair(context, urgent, () -> furtherPartitions.get()).routine(),
                new RepairAdoption(ports, settings, context.membership()).routine());
    }

    /** For after its routines have been stopped. */
    @Override
    public void stop() {
        tasks.values().forEach(task -> task.routine().stop());
    }

    /** By the clock that this mover watches, so with any setback that it has seen and not yet noted. */
    @Override
    public CompletableFuture<Map<String, RepairWatermark>> agreement() {
        return new RepairRequests(ports, settings, context.catalog(), context.clock()).agreement();
    }

    @Override
    public RepairCounts counts() {
        return context.counts();
    }

    /** Names the partitions, beyond the protocol's own, that every site must come to have whole. */
    @Override
    public void keepSettled(Supplier<List<MetadataPartition>> further) {
        furtherPartitions = further;
    }

    /** For partitions that have to be found before they can be settled. It ends each round, which fails if it does. */
    @Override
    public void afterSettling(Supplier<CompletableFuture<Void>> work) {
        furtherWork = work;
    }

    /** For what cannot wait. One mover of the site does it, every few seconds while most of the catalog is out of reach. */
    @Override
    public void whileUnsettled(Supplier<CompletableFuture<Void>> work) {
        workAmongFew = work;
    }

    /** Brings every site's part of the agreement to the others, and so also notices a cut. */
    private CompletableFuture<?> probe() {
        return probe(context).thenCompose(hasSettled -> {
            if (context.absence().noteProbe(hasSettled)) {
                tasks.values().forEach(Task::afterCut);
            }
            return context.absence().isSiteAway() && !hasSettled
                    ? probe(context.amongMost()).thenAccept(this::noteMost)
                    : Async.done();
        });
    }

    private CompletableFuture<Boolean> probe(RepairContext of) {
        return of.reach()
                .lines(RepairWatermark.PARTITION)
                .apply("", context.limits().partitionPageLines())
                .handle((rows, failure) -> {
                    if (failure != null) {
                        PeriodicTask.reportIfBug(ports, "", failure);
                    }
                    return failure == null;
                });
    }

    /** A cut between the sites that remain can heal while another is still away. */
    private void noteMost(boolean areReached) {
        if (isCutFromMost && areReached) {
            tasks.values().forEach(Task::afterCut);
        }
        isCutFromMost = !areReached;
        if (isCutFromMost && tasks.containsKey(METADATA)) {
            Async.bestEffort(workAmongFew.get());
        }
    }

    private CompletableFuture<?> share() {
        Map<String, Supplier<Task>> all = new TreeMap<>();
        all.put(METADATA, () -> new MetadataRepair(context, () -> furtherPartitions.get(), () -> furtherWork.get()));
        if (context.absence().isSiteAway()) {
            listStandIns(all);
        }
        return Async.map(settings.placements().names(), placement -> list(placement, all))
                .thenRun(() -> {
                    all.keySet()
                            .removeIf(name -> !sharing.isStarted()
                                    || !context.membership().owns(name));
                    tasks.keySet().stream()
                            .filter(name -> !all.containsKey(name))
                            .toList()
                            .forEach(name -> tasks.remove(name).routine().stop());
                    all.forEach((name, task) -> {
                        if (!tasks.containsKey(name)) {
                            tasks.put(name, task.get());
                            tasks.get(name).routine().start();
                        }
                    });
                });
    }

    /** Every site runs them, since each gives the others only what it has. A gap's are the {@link SiteBySiteRepair}'s. */
    private void listStandIns(Map<String, Supplier<Task>> all) {
        RepairContext amongMost = context.amongMost();
        all.put("sheets among most", () -> new MetadataRepair(amongMost, () -> furtherPartitions.get(), Async::done));
        List<RepairContext> standIns = new ArrayList<>(List.of(amongMost));
        context.otherSites().forEach(site -> standIns.add(context.toOneSite(site)));
        // Where the logs do the work, the periodic repair rests this long anyway, so a shorter cut has no table read.
        boolean isPeriodicDue = context.absence().hasLasted(context.limits().fullRepairRest());
        for (RepairContext standIn : standIns) {
            String suffix = standIn.reach().suffix();
            all.put("requests" + suffix, () -> new RequestStandIn(standIn, urgent));
            if (!settings.retiredSites().isEmpty()) {
                all.put("retirement" + suffix, () -> new RetirementStandIn(standIn, urgent));
            }
            for (String placement : settings.placements().names()) {
                boolean hasLogs = ports.changeLog().covers(placement);
                // Where it takes no rows, the one among most still mends each table's facts.
                if ((hasLogs && isPeriodicDue) || standIn.equals(amongMost)) {
                    all.put(
                            "all of " + placement + " " + hasLogs + suffix,
                            () -> new PeriodicRepair(standIn, placement, hasLogs, slow, urgent));
                }
            }
        }
    }

    private CompletableFuture<Void> list(String placement, Map<String, Supplier<Task>> all) {
        boolean hasLogs = ports.changeLog().covers(placement);
        // A full repair serves every site, but only a site's own can move its part of the agreement.
        String chosenSite = settings.sites()
                .get(Math.floorMod(placement.hashCode(), settings.sites().size()));
        if (!hasLogs || chosenSite.equals(settings.site())) {
            all.put(
                    "all of " + placement + " " + hasLogs,
                    () -> new PeriodicRepair(context, placement, hasLogs, slow, urgent));
        }
        if (!hasLogs) {
            return Async.done();
        }
        int most = context.limits().logsPerMover();
        return Async.bestEffort(ports.changeLog().nodes(placement).thenAccept(nodes -> {
            for (int first = 0; first < nodes.size(); first += most) {
                List<String> some = List.copyOf(nodes.subList(first, Math.min(nodes.size(), first + most)));
                all.put("logs of " + placement + " " + some, () -> new LogRepair(context, placement, some, urgent));
            }
        }));
    }
}
