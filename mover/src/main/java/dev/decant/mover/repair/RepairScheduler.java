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
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs this mover's share of its site's repairs, and tells them when a cut has healed. */
public final class RepairScheduler {
    /** A repair that runs for as long as this mover owns it. */
    interface Task {
        PeriodicTask routine();

        /** The other sites can be reached again, and writes to them may have been lost. */
        void afterCut();
    }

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
    private boolean isCut;

    public RepairScheduler(
            Ports ports, Settings settings, Catalog catalog, MoverMembership membership, BackgroundControl background) {
        Limits limits = settings.limits();
        this.context = new RepairContext(
                ports, settings, catalog, membership, new SiteClock(ports, settings), new RepairCounts());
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
        this.requested = new RequestedRepairRunner(context, urgent);
        this.sharing = new PeriodicTask(ports, limits::lately, this::share);
        this.probing = new PeriodicTask(ports, limits::lately, this::probe);
    }

    public List<PeriodicTask> routines() {
        PeriodicTask tellingTime = new PeriodicTask(
                ports,
                context.limits()::lately,
                () -> context.membership().owns(SiteClock.PARTITION.name())
                        ? context.clock().publish()
                        : Async.done());
        return List.of(sharing, probing, tellingTime, requested.routine(), new RepairAdoption(context).routine());
    }

    /** For after its routines have been stopped. */
    public void stop() {
        tasks.values().forEach(task -> task.routine().stop());
    }

    public RepairCounts counts() {
        return context.counts();
    }

    /** Names the partitions, beyond the protocol's own, that every site must come to have whole. */
    public void keepSettled(Supplier<List<MetadataPartition>> further) {
        furtherPartitions = further;
    }

    /** For partitions that have to be found before they can be settled. It ends each round, which fails if it does. */
    public void afterSettling(Supplier<CompletableFuture<Void>> work) {
        furtherWork = work;
    }

    /** Brings every site's part of the agreement to the others, and so also notices a cut. */
    private CompletableFuture<?> probe() {
        return ports.metadata()
                .settle(RepairWatermark.PARTITION, "", context.limits().partitionPageLines())
                .whenComplete((rows, failure) -> {
                    if (isCut && failure == null) {
                        tasks.values().forEach(Task::afterCut);
                    }
                    isCut = failure != null;
                });
    }

    private CompletableFuture<?> share() {
        Map<String, Supplier<Task>> all = new TreeMap<>();
        all.put(
                "sheets",
                () -> new MetadataRepair(
                        ports, context.limits(), () -> furtherPartitions.get(), () -> furtherWork.get()));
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
