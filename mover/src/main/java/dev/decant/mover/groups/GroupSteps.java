package dev.decant.mover.groups;

import dev.decant.mover.catalog.Cohorts;
import dev.decant.mover.config.Settings;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.mover.pacing.CarryRounds;
import dev.decant.mover.pacing.Pacer;
import dev.decant.mover.pacing.Places;
import dev.decant.mover.pacing.Precedence;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.StepWork;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.GroupLogs;
import dev.decant.store.transfer.ArchiveCalls.Depth;
import dev.decant.store.transfer.Barriers;
import dev.decant.store.transfer.Errands;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The steps' work on groups of replicas. The <em>sources</em> are the promoted storages that are live in this site.
 *
 * <pre>
 * CREATED    fill the target, and carry until a round is short
 * MIRRORING  carry, and give the source what it has lost since the fill
 * COPIED     pass a barrier on the sources or the target, and carry
 * PROMOTED   carry, just before the switch, and close its proofs after the handshake
 * PURGED     each replica seals, carries and deletes
 * </pre>
 *
 * <p>A site that has no replicas of a storage takes the same steps on those of its host. To either, the other's writes are like
 * those that a stream brings. Only the fill and the purge are left to the host.
 */
public final class GroupSteps implements StepWork {
    private static final int GROUPS_AT_ONCE = 32;

    private final Ports ports;
    private final Settings settings;
    private final Copies copies;
    private final Barriers barriers;
    private final LostShards lost;
    private final Pacer moves;
    private final Pacer handovers;
    private final MarkerCollection collection;
    private final Cohorts cohorts;
    private final CatchUps catchUps;
    private final SharedRounds<Long, Long, LogVector> leftLogs;

    public GroupSteps(
            Ports ports,
            Settings settings,
            Copies copies,
            Barriers barriers,
            LostShards lost,
            Pacer moves,
            Pacer handovers,
            Cohorts cohorts,
            CatchUps catchUps) {
        this.catchUps = catchUps;
        this.ports = ports;
        this.settings = settings;
        this.copies = copies;
        this.barriers = barriers;
        this.lost = lost;
        this.moves = moves;
        this.handovers = handovers;
        this.cohorts = cohorts;
        this.leftLogs =
                new SharedRounds<>(Integer.MAX_VALUE, ports.loop()::whenFree, (group, all) -> recordLeftLogs(group));
        this.collection = new MarkerCollection(ports, settings, copies, barriers, lost);
    }

    @Override
    public CompletableFuture<CopyTotals> perform(MoveTask task, Step step, TableIncarnation incarnation) {
        if (step == Step.CREATED && task.order().target().isPresent()) {
            return catchUps.noteNewCopy(task)
                    .thenCompose(noted -> task.order().collects()
                            ? collection.prepare(task, incarnation).thenCompose(prepared -> {
                                task.mayWaitFor(() -> obstacle(step));
                                return prefill(task, incarnation);
                            })
                            : prefill(task, incarnation));
        }
        CompletableFuture<Void> work =
                switch (step) {
                    // A creation that raced another is filled by the carry alone, since its target is live at once.
                    case MIRRORING ->
                        (task.order().kind() == Order.Kind.CREATION ? open(task) : recordDepartures(task, incarnation))
                                .thenCompose(
                                        opened -> Erasures.noteUndone(ports.metadata(), settings.site(), incarnation))
                                .thenCompose(noted -> carry(task, incarnation, handovers, Precedence.Rank.NONE))
                                .thenCompose(carried -> carryBack(task, incarnation));
                    case COPIED ->
                        // Once the table has left a copy, nothing would wait for a replica of it that is away.
                        (task.order().kind() == Order.Kind.MOVE ? catchUps.requireCaughtUp(task.facts()) : Async.done())
                                .thenCompose(caughtUp -> settings.withEverySite(
                                        sites -> passBarriers(task, incarnation).thenAccept(passed -> {})))
                                .thenCompose(passed -> carryAndRecordTerms(task, incarnation));
                    case PROMOTED ->
                        Erasures.noteUndone(ports.metadata(), settings.site(), incarnation)
                                .thenCompose(noted -> lost.switches().close(task.table(), incarnation));
                    case EXPIRED -> catchUps.requireCaughtUp(task.facts());
                    case PURGED -> purge(task, incarnation);
                    default -> Async.done();
                };
        return work.thenApply(done -> CopyTotals.NONE);
    }

    @Override
    public CompletableFuture<Boolean> hasLostMarkers(MoveTask task, TableIncarnation incarnation) {
        return task.order()
                .target()
                .filter(it -> incarnation.markerFloor() != 0
                        && !task.order().rank().made(it)
                        && !sources(incarnation).contains(it))
                .map(this::hasLostMarkers)
                .orElseGet(() -> CompletableFuture.completedFuture(false));
    }

    /** Not if they are only slow to come from another site. */
    private CompletableFuture<Boolean> hasLostMarkers(Storage copy) {
        MarkedCopies marked = new MarkedCopies(copies.replicas());
        return marked.adopt(copy, settings.sites())
                .thenCompose(adopted -> marked.hasLostMarkers(copy))
                .thenCompose(lacks -> lacks
                        ? Async.map(settings.sites(), site -> passBarrier(List.of(copy), site))
                                .thenCompose(passed -> marked.hasLostMarkers(copy))
                        : CompletableFuture.completedFuture(false));
    }

    @Override
    public CompletableFuture<Void> requireEveryReplica(MoveTask task) {
        return new AbsentReplicas(settings, copies, barriers).requireNone(task);
    }

    @Override
    public CompletableFuture<Void> answeredLately(Storage target) {
        return Copies.forEachShard(
                        target, shard -> Async.map(settings.sites(), site -> barriers.vectorOf(shard.group(), site)))
                .thenCompose(answered -> requireReadable(target, settings.sites(), Depth.SAMPLE, () -> true))
                .exceptionally(failure -> {
                    throw new Unavailable("placement %s to answer in every site (%s)"
                            .formatted(target.placement(), Async.cause(failure).getMessage()));
                });
    }

    @Override
    public CompletableFuture<Void> requireServed(MoveTask task, Storage target) {
        return Copies.forEachShard(target, copies::requireFilled)
                .thenCompose(filled -> requireWhole(task, List.of(settings.site())))
                .exceptionallyCompose(failure -> CompletableFuture.failedFuture(
                        Async.cause(failure) instanceof Unavailable cause
                                ? new Unavailable(
                                        "storage %s to serve, or else a rollback, as the old copy may be the last (%s)"
                                                .formatted(target, cause.getMessage()))
                                : failure))
                .thenCompose(served -> requireMarkers(task, task.incarnation()));
    }

    @Override
    public CompletableFuture<Void> beforePurge(MoveTask task) {
        return requireWhole(task, settings.sites())
                .exceptionallyCompose(failure -> waitFor("every site to read all of the copy that stays", failure));
    }

    /** An order that gives up no copy has nothing to lose. */
    private CompletableFuture<Void> requireWhole(MoveTask task, List<String> sites) {
        return task.order()
                .target()
                .filter(any ->
                        task.incarnation().storages(settings.sites()).stream().anyMatch(task.order()::retires))
                .map(target -> requireReadable(target, sites, Depth.READ, task::isWanted))
                .orElseGet(Async::done);
    }

    private CompletableFuture<Void> requireReadable(
            Storage storage, List<String> sites, Depth depth, BooleanSupplier wanted) {
        return Async.forEach(sites, sites.size(), site -> copies.archives().require(storage, site, depth, wanted));
    }

    /** It holds up no cancel that only lets a mirror go, and no promotion that a later order, such as a rollback, waits for. */
    private CompletableFuture<Void> requireFitToPromote(MoveTask task, TableIncarnation incarnation) {
        return task.order()
                .target()
                .filter(any -> incarnation.top().rank().equals(task.order().rank()))
                .filter(target -> incarnation
                        .lastSwitchIn(settings.site())
                        .filter(it -> !it.equals(target))
                        .isPresent())
                .map(target -> requireReadable(target, List.of(settings.site()), Depth.LISTED, task::isWanted))
                .orElseGet(Async::done)
                .exceptionallyCompose(failure -> waitFor("the mirror to be readable", failure));
    }

    private static CompletableFuture<Void> waitFor(String what, Throwable failure) {
        return CompletableFuture.failedFuture(
                Async.cause(failure) instanceof Unavailable cause
                        ? new Unavailable(what + " (" + cause.getMessage() + ")")
                        : failure);
    }

    @Override
    public CompletableFuture<Void> beforePromotion(MoveTask task) {
        return requireFitToPromote(task, task.incarnation()).thenCompose(fit -> carryLast(task, task.incarnation()));
    }

    @Override
    public CompletableFuture<Void> beforeSwitch(MoveTask task, TableIncarnation incarnation) {
        return requireFitToPromote(task, incarnation)
                .thenCompose(fit -> lost.switches().around(task.order(), () -> carryLast(task, incarnation)));
    }

    private CompletableFuture<Void> carryLast(MoveTask task, TableIncarnation incarnation) {
        return Safeguard.SWITCH_CARRY.holds()
                ? carryUnlessNeedless(
                        task,
                        incarnation,
                        ports.loop().nanos()
                                + settings.limits().deadRingPatience().toNanos())
                : Async.done();
    }

    private CompletableFuture<Void> carryUnlessNeedless(MoveTask task, TableIncarnation incarnation, long deadline) {
        return carry(task, incarnation, handovers, Precedence.Rank.NONE)
                .exceptionallyCompose(failure -> terms(task, incarnation)
                        .areKept()
                        .thenCompose(areKept -> {
                            if (!task.isWanted() || !(Async.cause(failure) instanceof Unavailable cause)) {
                                return CompletableFuture.failedFuture(failure);
                            }
                            if (!areKept) {
                                throw new Unavailable(
                                        Unavailable.Reason.of(cause),
                                        "a last carry from the old copy, as nothing else shows that the mirror has kept its rows ("
                                                + cause.getMessage() + ")",
                                        cause);
                            }
                            return ports.loop().nanos() - deadline >= 0
                                    ? coverOtherTargets(task)
                                    : Async.sleep(
                                                    ports.loop(),
                                                    settings.limits().firstRetry())
                                            .thenCompose(woken -> carryUnlessNeedless(task, incarnation, deadline));
                        }));
    }

    /** The dead source may have shown a write that another site had to carry, and that this mirror still lacks. */
    private CompletableFuture<Void> coverOtherTargets(MoveTask task) {
        List<Storage> target = task.order().target().stream().toList();
        return Async.forEach(settings.sites(), settings.sites().size(), site -> passBarrier(target, site));
    }

    private MirrorTerms terms(MoveTask task, TableIncarnation incarnation) {
        return new MirrorTerms(ports, copies.replicas(), task.order(), carriedFrom(task, incarnation));
    }

    @Override
    public Optional<String> obstacle(Step step) {
        return (step == Step.CREATED || step == Step.PURGED ? moves : handovers).obstacle();
    }

    private CompletableFuture<CopyTotals> prefill(MoveTask task, TableIncarnation incarnation) {
        return copies.passes().meter().during(task.order(), () -> fillAndCarry(task, incarnation));
    }

    /** A cancel or a rollback goes back to a storage that has been filled. */
    private CompletableFuture<CopyTotals> fillAndCarry(MoveTask task, TableIncarnation incarnation) {
        Storage target = task.order().target().orElseThrow();
        Optional<Storage> source = incarnation.lastSwitchIn(settings.site());
        if (source.isEmpty()) {
            // Should an earlier order's promotion surface, the later steps carry from its target.
            return open(task).thenApply(opened -> CopyTotals.NONE);
        }
        Precedence precedence = copies.passes().precedence();
        return precedence.during(
                task.order().terms().priority(),
                rank -> cohorts.during(isFilledHere(task, target)
                                .thenCompose(fills -> fills
                                        ? requireMarkers(task, incarnation)
                                                .thenCompose(kept -> copies.fill(task, source.get(), target, rank))
                                        : CompletableFuture.completedFuture(CopyTotals.NONE)))
                        .thenCompose(tally -> (task.order().terms().priority() > 0 ? Async.done() : cohorts.next())
                                .thenCompose(gathered -> carry(task, incarnation, moves, rank))
                                .thenApply(carried -> tally)));
    }

    private CompletableFuture<Void> requireMarkers(MoveTask task, TableIncarnation incarnation) {
        return new MarkedCopies(copies.replicas()).requireMarkers(task.table(), incarnation);
    }

    private CompletableFuture<Boolean> isFilledHere(MoveTask task, Storage target) {
        return task.order().rank().made(target)
                ? copies.replicas().isHere(target)
                : CompletableFuture.completedFuture(false);
    }

    private CompletableFuture<Void> open(MoveTask task) {
        return copies.open(Owner.of(task), task.order().target().orElseThrow());
    }

    /** Every site has filled the target by now, from the storage to which it last switched. */
    private CompletableFuture<Void> recordDepartures(MoveTask task, TableIncarnation incarnation) {
        Order order = task.order();
        List<Storage> left = Stream.concat(
                        sources(incarnation).stream(),
                        settings.sites().stream().flatMap(site -> incarnation.lastSwitchIn(site).stream()))
                .filter(it -> order.target().filter(order.rank()::made).isPresent()
                        && !order.targets(it)
                        && !it.runs().isEmpty())
                .distinct()
                .toList();
        return Async.forEach(
                left,
                1,
                source -> copies.replicas()
                        .group(Shard.of(source, 0).group())
                        .thenCompose(group ->
                                hasHost(group) ? recordLeftLogs(task, source) : recordDeparture(task, source)));
    }

    /** If the host is retired, the next one may lack some of what is recorded. Feeds then expire, as they may have missed changes. */
    private boolean hasHost(Group group) {
        return group.isIn(settings.site()) || settings.sites().stream().anyMatch(group::isIn);
    }

    /** Only what two replicas have, or one lost disk would expire feeds. */
    private CompletableFuture<Void> recordLeftLogs(MoveTask task, Storage source) {
        Departures departures =
                new Departures(ports.metadata(), settings.limits().partitionPageLines());
        return Async.forEach(
                Shard.allOf(source).stream().map(Shard::group).distinct().toList(),
                GROUPS_AT_ONCE,
                group -> leftLogs.join(group, group)
                        .thenCompose(logged -> logged.isEmpty()
                                ? Async.done()
                                : departures.record(
                                        group, task.table(), task.order().moveId(), logged)));
    }

    /** All tables that leave a group at about the same time share this. */
    private CompletableFuture<LogVector> recordLeftLogs(long group) {
        StoreClient store = copies.replicas().store();
        return new GroupLogs(store.loop(), store.quorums(), store.limits())
                .readable(group, 0)
                .thenApply(marks -> marks.body().vector())
                .thenCompose(logged -> new LeftLogs(
                                ports.metadata(), settings.limits().partitionPageLines())
                        .record(group, logged)
                        .thenApply(recorded -> logged));
    }

    private CompletableFuture<Void> recordDeparture(MoveTask task, Storage source) {
        Departures departures =
                new Departures(ports.metadata(), settings.limits().partitionPageLines());
        return copies.replicas()
                .isGone(source)
                .thenCompose(isGone -> Copies.forEachShard(
                        source,
                        shard -> (isGone
                                        ? CompletableFuture.completedFuture(Departures.UNKNOWN)
                                        : barriers.vectorOf(shard.group(), settings.site()))
                                .thenCompose(logged -> departures.record(
                                        shard.group(),
                                        task.table(),
                                        task.order().moveId(),
                                        logged))));
    }

    /** The carry of COPIED then logs those rows in the mirror too. */
    private CompletableFuture<Void> carryBack(MoveTask task, TableIncarnation incarnation) {
        Optional<Storage> source = incarnation.lastSwitchIn(settings.site());
        return task.order()
                .target()
                .filter(target -> source.filter(it -> !it.equals(target)).isPresent())
                .map(mirror -> isFilledHere(task, mirror)
                        .thenCompose(filled -> filled
                                ? copies.carryBackWhatIsLost(mirror, source.orElseThrow(), task::isWanted)
                                : Async.done()))
                .orElseGet(Async::done);
    }

    private List<Storage> sources(TableIncarnation incarnation) {
        return Stream.concat(incarnation.primary().stream(), incarnation.stillLiveIn(settings.site()).stream())
                .toList();
    }

    private List<Storage> carriedFrom(MoveTask task, TableIncarnation incarnation) {
        return sources(incarnation).stream()
                .filter(it -> task.order().target().isPresent() && !task.order().targets(it))
                .toList();
    }

    /**
     * Either barrier will do, so one ring that lags holds up no move. Every site has confirmed its carry, so what it has acknowledged
     * is logged in its target, or else came there by a fill and is in every site's source.
     */
    private CompletableFuture<?> passBarriers(MoveTask task, TableIncarnation incarnation) {
        List<Storage> target = task.order().target().stream().toList();
        // Not if a site was retired during the move, as its carry may never have left it.
        boolean mayUseTarget = !target.isEmpty()
                && incarnation.top().confirmations().stream()
                        .noneMatch(it -> settings.retiredSites().contains(it.site()));
        return Async.map(
                Safeguard.SOURCE_BARRIER.holds() && !sources(incarnation).isEmpty()
                        ? settings.sites()
                        : List.<String>of(),
                site -> {
                    CompletableFuture<Void> onSources = withTargetIfGone(sources(incarnation), target)
                            .thenCompose(storages -> passBarrier(storages, site));
                    CompletableFuture<Void> onTarget = mayUseTarget ? passBarrier(target, site) : onSources;
                    return onSources
                            .exceptionallyCompose(failure -> onTarget)
                            .acceptEither(onTarget.exceptionallyCompose(failure -> onSources), passed -> {});
                });
    }

    /** What a source had whose sites are all retired is left only in the sites' targets. */
    private CompletableFuture<List<Storage>> withTargetIfGone(List<Storage> sources, List<Storage> target) {
        return Async.map(sources, copies.replicas()::isGone)
                .thenApply(gone -> gone.contains(true)
                        ? Stream.concat(sources.stream(), target.stream()).toList()
                        : sources);
    }

    private CompletableFuture<Void> passBarrier(List<Storage> storages, String site) {
        return Async.forEach(
                storages,
                1,
                storage -> Copies.forEachShard(storage, shard -> barriers.pass(shard.group(), site, settings.site())));
    }

    /** A site that the others have retired may get here without its handshake, while its servers still write to the source alone. */
    private CompletableFuture<Void> carryAndRecordTerms(MoveTask task, TableIncarnation incarnation) {
        return carriedFrom(task, incarnation).isEmpty()
                        || incarnation
                                .top()
                                .confirmation(Step.MIRRORING, settings.site())
                                .isEmpty()
                ? carry(task, incarnation, handovers, Precedence.Rank.NONE)
                : terms(task, incarnation).around(() -> carry(task, incarnation, handovers, Precedence.Rank.NONE));
    }

    private CompletableFuture<Void> carry(
            MoveTask task, TableIncarnation incarnation, Pacer pacer, Precedence.Rank rank) {
        Optional<Storage> target = task.order().target();
        List<Storage> sources = carriedFrom(task, incarnation);
        CarryRounds rounds =
                new CarryRounds(ports.loop(), pacer, rank, settings.limits().shortRound(), backlogOf(incarnation));
        task.mayWaitFor(rounds::obstacle);
        return Async.repeatWhile(
                        () -> !sources.isEmpty() && rounds.beginNext(),
                        () -> Async.map(
                                sources,
                                source -> mayDoWithout(task, source)
                                        .thenCompose(skips -> skips
                                                ? gatherWhatIsLeft(task, incarnation)
                                                : carryRound(task, incarnation, source, rounds))))
                .exceptionallyCompose(failure -> {
                    lost.suspect(task.table(), sources);
                    return lost.restore(task.table(), incarnation, target.orElseThrow(), task::isWanted)
                            .thenCompose(restored -> CompletableFuture.failedFuture(failure));
                });
    }

    /**
     * About how long ago the target last had all that the source had: at this site's last step, or when a new one was ordered. It
     * only sets a pace, so wall clocks will do.
     */
    private Duration backlogOf(TableIncarnation incarnation) {
        Order top = incarnation.top().order();
        long since = incarnation.orders().stream()
                .flatMap(it -> it.confirmations().stream())
                .filter(it -> it.site().equals(settings.site()))
                .mapToLong(Fact.Confirmed::micros)
                .max()
                .orElse(top.origin().micros());
        boolean isNew = top.target().filter(top.rank()::made).isPresent();
        return Duration.ofMillis((ports.loop().wallMicros()
                        - Math.max(since, isNew ? top.origin().micros() : 0))
                / 1000);
    }

    /**
     * A table can go back from a storage whose sites are all retired. It cannot go on to a new one before every site has carried,
     * since their fills may have brought different rows, which no log would make equal.
     */
    private CompletableFuture<Boolean> mayDoWithout(MoveTask task, Storage source) {
        return task.step().isAtLeast(Step.COPIED)
                        || !task.order().rank().made(task.order().target().orElseThrow())
                ? copies.replicas().isGone(source)
                : CompletableFuture.completedFuture(false);
    }

    /**
     * In place of a carry, which would have shown that the target is here, and brought it all that the other copies have. It waits
     * until the target is live, as only then can an operator reopen one that every site has lost.
     */
    private CompletableFuture<Void> gatherWhatIsLeft(MoveTask task, TableIncarnation incarnation) {
        Storage target = task.order().target().orElseThrow();
        List<Storage> others = incarnation.everLive(settings.sites()).stream()
                .filter(it -> !task.order().rank().made(target) && !it.equals(target) && !incarnation.hasExpired(it))
                .toList();
        return copies.replicas()
                .isGone(target)
                .thenCompose(isGone -> isGone || !task.step().isAtLeast(Step.MIRRORING)
                        ? Async.done()
                        : lost.restore(task.table(), incarnation, target, task::isWanted)
                                .thenCompose(restored ->
                                        Async.forEach(others, 1, other -> gather(task, incarnation, other))));
    }

    private CompletableFuture<Void> gather(MoveTask task, TableIncarnation incarnation, Storage other) {
        return copies.forEachRemainingShard(other, shard -> barriers.vectorOf(shard.group(), settings.site()))
                .thenCompose(hasQuorum -> copies.carryFromOldCopy(
                        task.table(), incarnation, other, task.order().target().orElseThrow(), settings.site()));
    }

    /** A rollback takes from a source that has lost collected markers only what a late carry would. */
    private CompletableFuture<Void> carryRound(
            MoveTask task, TableIncarnation incarnation, Storage source, CarryRounds rounds) {
        Storage target = task.order().target().orElseThrow();
        if (incarnation.markerFloor() == 0 || task.order().rank().made(target)) {
            return carryLogged(task, source, rounds);
        }
        return new MarkedCopies(copies.replicas())
                .hasLostMarkers(source)
                .thenCompose(hasLost -> hasLost
                        ? copies.carryFromQuorumOf(task.table(), incarnation, source, target)
                        : carryLogged(task, source, rounds));
    }

    private CompletableFuture<Void> carryLogged(MoveTask task, Storage source, CarryRounds rounds) {
        Storage target = task.order().target().orElseThrow();
        return rounds.run(Places.groupsOf(source, target), pace -> {
                    Errands.requireWanted(task::isWanted);
                    return copies.replicas()
                            .baselines()
                            .of(task.order())
                            .thenCompose(sieves -> copies.carry(source, target, sieves, pace, task::isWanted));
                })
                .thenAccept(carried -> {
                    if (carried.rows() > 0) {
                        ports.events()
                                .record(Event.SWEEP_FOUND_ROWS, task.subject(), carried.rows() + " for " + target);
                    }
                });
    }

    private CompletableFuture<Void> purge(MoveTask task, TableIncarnation incarnation) {
        Owner owner = Owner.of(task);
        Optional<Storage> keeper = task.order().isDeletion()
                ? Optional.empty()
                : Optional.of(task.order().target().orElseThrow());
        if (keeper.isPresent() && !keeper.equals(incarnation.lastSwitchIn(settings.site()))) {
            throw new Unavailable("this site to switch to " + keeper.get());
        }
        List<Storage> retired = incarnation.storages(settings.sites()).stream()
                .filter(task.order()::retires)
                .toList();
        // A lost shard can be filled again from these copies only until they are sealed.
        return keeper.map(it -> retired.isEmpty()
                        ? Async.done()
                        : lost.restore(task.table(), incarnation, it, task::isWanted)
                                .thenCompose(restored -> requireMarkers(task, incarnation)))
                .orElseGet(() -> copies.owners().recordEnd(owner))
                .thenCompose(recorded -> Async.forEach(
                        retired,
                        settings.limits().copiesAtOnce(),
                        storage -> moves.awaitRelease()
                                .thenCompose(released -> copies.purge(
                                        owner,
                                        storage,
                                        keeper,
                                        Copies.sieveOf(task.table(), incarnation),
                                        task::isWanted))
                                .thenRun(() -> ports.events()
                                        .record(Event.STORAGE_PURGED, task.subject(), storage.toString()))))
                .thenCompose(purged -> lost.switches()
                        .end(
                                incarnation,
                                Stream.concat(
                                                retired.stream(),
                                                keeper
                                                        .filter(it -> incarnation.everLive(settings.sites()).stream()
                                                                .allMatch(other ->
                                                                        other.equals(it) || retired.contains(other)))
                                                        .stream())
                                        .toList()));
    }
}
