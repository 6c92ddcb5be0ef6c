package dev.decant.protocol.move;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The steps' work on rings of Cassandra. */
public final class RingSteps implements StepWork {
    private static final CompletableFuture<CopyTotals> NO_WORK = CompletableFuture.completedFuture(CopyTotals.NONE);

    private final Ports ports;
    private final ProcessIdentity settings;
    private final Function<Step, Copier> copiers;
    private final StoragePurger purger;
    private final Catalog catalog;
    private final DestinationProbe destinations;

    public RingSteps(
            Ports ports,
            ProcessIdentity settings,
            Catalog catalog,
            Function<Step, Copier> copiers,
            StoragePurger purger) {
        this.ports = ports;
        this.settings = settings;
        this.copiers = copiers;
        this.purger = purger;
        this.catalog = catalog;
        this.destinations = new DestinationProbe(ports, settings.limits());
    }

    @Override
    public CompletableFuture<CopyTotals> perform(MoveTask task, Step step, TableIncarnation incarnation) {
        return noteDisks(task, step).thenCompose(noted -> work(task, step, incarnation));
    }

    @Override
    public CompletableFuture<Void> answeredLately(Storage target) {
        return destinations.answeredLately(target);
    }

    @Override
    public CompletableFuture<Void> beforePromotion(MoveTask task) {
        return carries(task, task.incarnation()).beforePromotion();
    }

    @Override
    public CompletableFuture<Void> beforeSwitch(MoveTask task, TableIncarnation incarnation) {
        return carries(task, incarnation).beforeSwitch(incarnation.stillLiveIn(settings.site()));
    }

    /** The comparison needs to know what each site swept from, and the step may have got here before that. */
    @Override
    public boolean needsEverySitesFacts(Step step, TableIncarnation incarnation) {
        return step == Step.COPIED
                && !incarnation.top().isFirstStorage(settings.sites())
                && sweptFrom(incarnation).isEmpty();
    }

    @Override
    public Optional<String> obstacle(Step step) {
        return copiers.apply(step).obstacle();
    }

    /** At the first step of the order that makes a storage. */
    private CompletableFuture<Void> noteDisks(MoveTask task, Step step) {
        Order order = task.order();
        Step first = order.kind() == Order.Kind.CREATION ? Step.MIRRORING : Step.CREATED;
        return order.target()
                .filter(target -> step == first && order.rank().made(target))
                .map(target -> disks(task).note(target, () -> isStillUnserved(task)))
                .orElse(Async.done());
    }

    /** Not by PROMOTED, which a site can forget. No storage is served alone before the other sites know of COPIED. */
    private CompletableFuture<Boolean> isStillUnserved(MoveTask task) {
        OrderRank rank = task.order().rank();
        return catalog.load(task.table())
                .thenApply(facts -> facts.incarnationOf(rank)
                        .map(TableIncarnation::top)
                        .filter(top -> top.rank().equals(rank) && !top.reached(Step.COPIED))
                        .isPresent());
    }

    private FirstDisks disks(MoveTask task) {
        return new FirstDisks(ports, task.table());
    }

    private CompletableFuture<CopyTotals> work(MoveTask task, Step step, TableIncarnation incarnation) {
        StepCarries carries = carries(task, incarnation);
        return switch (step) {
            case CREATED ->
                StepWork.source(incarnation)
                        .map(from -> prefill(task, from))
                        .orElseGet(() -> mirror(task).skipPrefill());
            case MIRRORING -> sweep(carries);
            case COPIED ->
                incarnation.top().isFirstStorage(settings.sites())
                        ? NO_WORK
                        : carries.checkAndSpread(step.toString(), () -> pushTarget(task))
                                .thenCompose(checked -> compareSites(task, incarnation));
            // Only in place of a retired site: what it wrote last is carried, and then pushed as if written here.
            case CONSISTENT ->
                carries.fromOldPrimary(step.toString())
                        .thenCompose(carried -> pushTarget(task))
                        .thenCompose(pushed -> NO_WORK);
            // The target may have lost rows between the last carry and the servers' switch.
            case PROMOTED -> carries.checkAgain(step.toString(), Async::done).thenCompose(checked -> NO_WORK);
            case EXPIRED -> carries.vouchForWhatStays();
            // Not only as part of the purge: the first site's tombstones reach every other.
            case DROPPED -> carries.fromRetiredAndVouch(() -> pushTarget(task));
            case PURGED -> purge(task, incarnation).thenApply(purged -> CopyTotals.NONE);
            default -> NO_WORK;
        };
    }

    private CompletableFuture<CopyTotals> prefill(MoveTask task, Storage from) {
        // Asked now, the answer is there by the time a short copy ends.
        Async.bestEffort(destinations.answeredLately(task.order().target().orElseThrow()));
        return mirror(task).prefill(from);
    }

    private CompletableFuture<CopyTotals> sweep(StepCarries carries) {
        boolean sweeps = Safeguard.SWEEP_EVERY_SITE.holds() || settings.sites().indexOf(settings.site()) == 0;
        return StepWork.source(carries.incarnation())
                .filter(from -> sweeps)
                .map(from -> carries.sweep(from).thenCompose(swept -> NO_WORK))
                .orElse(NO_WORK);
    }

    private CompletableFuture<CopyTotals> compareSites(MoveTask task, TableIncarnation incarnation) {
        if (!Safeguard.COMPARE_SITES.holds()) {
            return NO_WORK;
        }
        Optional<Storage> sweptFrom = sweptFrom(incarnation);
        if (sweptFrom.isEmpty()) {
            ports.events().record(Event.SITES_SWEPT_APART, task.subject(), "so every row is compared");
        }
        return mirror(task).compareSites(sweptFrom).thenApply(compared -> CopyTotals.NONE);
    }

    /** Gives every site what this one has written to the target, by a carry too. */
    private CompletableFuture<Void> pushTarget(MoveTask task) {
        return mirror(task).compareSites(task.order().target());
    }

    /** The primary, if every site swept from it. They differ when only some have met an earlier order's promotion. */
    private Optional<Storage> sweptFrom(TableIncarnation incarnation) {
        return incarnation
                .primary()
                .filter(primary -> settings.sites().stream()
                        .allMatch(site -> incarnation
                                .top()
                                .confirmation(Step.MIRRORING, site)
                                .filter(it -> it.primary().equals(primary.id()))
                                .isPresent()));
    }

    private StepCarries carries(MoveTask task, TableIncarnation incarnation) {
        return new StepCarries(ports, settings, copiers.apply(task.step()), task, incarnation);
    }

    private MirrorSynchronizer mirror(MoveTask task) {
        return new MirrorSynchronizer(ports, settings, copiers.apply(task.step()), task);
    }

    private CompletableFuture<Void> purge(MoveTask task, TableIncarnation incarnation) {
        boolean first = MoveStateMachine.of(settings).isHome(incarnation.top());
        List<Storage> retired = incarnation.storages(settings.sites()).stream()
                .filter(task.order()::retires)
                .toList();
        return (StepExecutor.mayBeFirstToPurge(incarnation)
                        ? carries(task, incarnation).beforeFirstPurge(() -> pushTarget(task))
                        : Async.done())
                .thenCompose(carried -> Async.forEach(
                        retired,
                        settings.limits().copiesAtOnce(),
                        storage -> purger.purge(task.subject(), storage, first)))
                .thenRun(() ->
                        retired.forEach(storage -> Async.bestEffort(disks(task).forget(storage))))
                .thenRun(() -> lastWithoutCopy(incarnation).ifPresent(rank -> {
                    Async.bestEffort(new BaselineStore(ports, settings.limits()).forget(task.table(), rank));
                    Async.bestEffort(new ProofStore(ports, settings.limits()).forget(task.table(), rank));
                }));
    }

    /** The highest order up to which none retains a copy: a spared one may still be rolled back to. */
    private static Optional<OrderRank> lastWithoutCopy(TableIncarnation incarnation) {
        return incarnation.top().order().spared().stream()
                .map(Order.Spared::by)
                .min(Comparator.naturalOrder())
                .map(incarnation::below)
                .orElse(Optional.of(incarnation))
                .map(lower -> lower.top().rank());
    }
}
