package dev.decant.mover.groups;

import dev.decant.mover.copy.FillAllowance;
import dev.decant.mover.copy.PassRunner;
import dev.decant.mover.groups.StorageOwners.Owner;
import dev.decant.mover.pacing.Precedence;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.Ancestry;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.transfer.MarkReader.Mark;
import dev.decant.store.transfer.Sieve;
import dev.decant.store.transfer.TransferCalls;
import dev.decant.store.transfer.TransferCalls.Carry;
import dev.decant.store.transfer.TransferCalls.Outcome;
import dev.decant.store.transfer.TransferCalls.Pace;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What a mover has this site's replicas do to a whole storage: open it, fill it, carry from it, and purge it. */
public record Copies(Replicas replicas, StorageOwners owners, PassRunner passes) {
    static final int SHARDS_AT_ONCE = 16;

    /** How the label of a pass begins that fills a shard which every site has lost. */
    static final String AFTER_LOSS = "lost-";

    public ArchiveChecks archives() {
        return new ArchiveChecks(replicas);
    }

    CompletableFuture<Void> open(Owner owner, Storage storage) {
        return open(replicas, owners, owner, storage);
    }

    /** Fills the storage with nothing. All that it gets from then on is logged, so it needs no lineage. */
    static CompletableFuture<Void> open(Replicas replicas, StorageOwners owners, Owner owner, Storage storage) {
        return owners.record(storage, owner)
                .thenCompose(recorded -> forEachShard(
                        storage,
                        shard -> replicas.store()
                                .quorums()
                                .askAll(
                                        shard.group(),
                                        replicas.site(),
                                        TransferCalls.OPEN,
                                        new TransferCalls.Open(shard, owner.table()))));
    }

    /** Done when a quorum serves every shard of the target. Gives what the load went through. */
    CompletableFuture<CopyTotals> fill(MoveTask task, Storage from, Storage to, Precedence.Rank rank) {
        String move = task.order().moveId();
        RangePass load = new RangePass(
                task.table(),
                move,
                Step.CREATED.toString(),
                task.order().collects() ? RangePass.Kind.COLLECTING_LOAD : RangePass.Kind.LOAD,
                from,
                to,
                HashRange.ALL);
        FillAllowance allowance = new FillAllowance(rank);
        return owners.record(to, Owner.of(task))
                .thenCompose(recorded -> replicas.group(Shard.of(to, 0).group()))
                .thenCompose(group -> passes.runBeside(group::isIn, load, allowance, task::isWanted))
                .thenCompose(tally -> verify(load, allowance, task::isWanted).thenApply(verified -> tally))
                // The checkpoints may speak of disks that are gone.
                .thenCompose(tally -> forEachShard(
                                to,
                                shard -> requireFilled(shard)
                                        .exceptionallyCompose(failure -> replicas.marks()
                                                .ofUnsealed(replicas.site(), shard)
                                                .thenCompose(answered -> fillAgain(
                                                        "again-",
                                                        load.kind(),
                                                        task.table(),
                                                        move,
                                                        from,
                                                        to,
                                                        shard,
                                                        task::isWanted))))
                        .thenApply(filled -> tally));
    }

    CompletableFuture<Void> fillAgain(
            String why,
            RangePass.Kind kind,
            String table,
            String job,
            Storage from,
            Storage to,
            Shard shard,
            BooleanSupplier wanted) {
        String label = why + Long.toHexString(replicas.store().loop().random().nextLong());
        RangePass load = new RangePass(table, job, label, kind, from, to, shard.range());
        replicas.store()
                .events()
                .record(Event.FILL_REPEATED, load.subject(), "group " + Group.nameOf(shard.group()) + " of " + to);
        // The rank of a move's own fill would do too, but clients may be waiting for a lost shard, and either is rare.
        return passes.precedence()
                .during(Precedence.HIGHEST, rank -> {
                    FillAllowance allowance = new FillAllowance(rank);
                    return passes.run(load, allowance, wanted).thenCompose(loaded -> verify(load, allowance, wanted));
                })
                .thenCompose(verified -> requireFilled(shard));
    }

    private CompletableFuture<CopyTotals> verify(RangePass load, FillAllowance allowance, BooleanSupplier wanted) {
        RangePass verify = new RangePass(
                load.table(),
                load.job(),
                "verify-" + load.label(),
                load.kind().collects() ? RangePass.Kind.COLLECTING_SWEEP : RangePass.Kind.SWEEP,
                load.from(),
                load.to(),
                load.range());
        return passes.run(verify, allowance, wanted);
    }

    public CompletableFuture<Void> requireFilled(Shard shard) {
        return replicas.marks().ofFilled(replicas.site(), shard).thenAccept(quorum -> {});
    }

    /**
     * Gives the keeper's quorum all that the source's had at the call.
     *
     * @param pace of all shards together. It is asked again each second
     */
    CompletableFuture<Outcome> carry(
            Storage from, Storage keeper, MarkerBaselines.Sieves sieves, Supplier<Pace> pace, BooleanSupplier wanted) {
        Outcome[] total = {Outcome.DONE};
        Supplier<Pace> ofEach =
                () -> pace.get().sharedBy(Math.min(SHARDS_AT_ONCE, from.runs().size()));
        return forEachShard(
                        from,
                        shard -> carry(shard, keeper, sieves, ofEach, wanted)
                                .thenAccept(carried -> total[0] = total[0].then(carried)))
                .thenApply(carried -> total[0]);
    }

    /** The reader may be in another site, which uses other replicas of the keeper than this one does. */
    private CompletableFuture<Outcome> carry(
            Shard shard, Storage keeper, MarkerBaselines.Sieves sieves, Supplier<Pace> pace, BooleanSupplier wanted) {
        Pace first = pace.get();
        // Only a handover is ever without a priority, and an order must name one.
        WorkPriority priority = first.priority().orElse(WorkPriority.HANDOVER);
        Carry carry = new Carry(shard, keepersOf(shard, keeper), true, priority, first.bytesPerSecond())
                .through(sieves.of(shard));
        return replicas.hostOf(keeper, replicas.site())
                .thenCompose(host -> replicas.atReader(
                        shard,
                        shard.hashCode(),
                        sieves.termsOf(shard),
                        reader -> replicas.errands()
                                .run(
                                        reader,
                                        TransferCalls.CARRY,
                                        Safeguard.CARRY_TO_OWN_HOST.holds() ? carry.into(host) : carry,
                                        wanted,
                                        () -> Optional.of(pace.get())),
                        wanted));
    }

    /**
     * A fill does not log the rows that every site has. If they have all lost those since, another site may have filled its
     * mirror without them, and a feed would miss them. So they go back to the source, where they are logged.
     */
    CompletableFuture<Void> carryBackWhatIsLost(Storage mirror, Storage source, BooleanSupplier wanted) {
        return forEachShard(
                mirror,
                shard -> replicas.marks()
                        .ofFilled(replicas.site(), shard)
                        .thenApply(
                                quorum -> greatest(quorum, mark -> mark.shard().lineage()))
                        .thenCompose(taken -> Async.map(
                                keepersOf(shard, source),
                                from -> stillHas(from, taken.within(from.range().within(shard.range())))))
                        .thenCompose(has -> has.contains(false) && Safeguard.CARRY_BACK.holds()
                                ? carry(
                                                shard,
                                                source,
                                                MarkerBaselines.Sieves.NONE,
                                                () -> Pace.of(WorkPriority.REPAIR),
                                                wanted)
                                        .thenAccept(carried -> {})
                                : Async.done()));
    }

    /** The replica that gave the lineage may be a moment ahead of the others. */
    private CompletableFuture<Boolean> stillHas(Shard shard, Lineage given) {
        LogVector logged = given.parts().stream()
                .filter(it -> it.storage().equals(shard.storage()))
                .map(Lineage.Part::vector)
                .reduce(LogVector.EMPTY, LogVector::raise);
        return replicas.marks()
                .ofFilled(replicas.site(), shard)
                .thenCompose(quorum -> greatest(quorum, Copies::withDigest).covers(given)
                        ? CompletableFuture.completedFuture(true)
                        : replicas.marks()
                                .covering(
                                        shard, logged, replicas.store().limits().callTimeout())
                                .handle((later, failure) -> failure == null
                                        && greatest(later, Copies::withDigest).covers(given)));
    }

    private static Lineage withDigest(Mark mark) {
        return mark.whole().raise(Ancestry.summaryOf(mark.shard()));
    }

    private static Lineage greatest(List<Answer<Mark>> quorum, Function<Mark, Lineage> part) {
        return quorum.stream().map(Answer::body).map(part).reduce(Lineage.NONE, Lineage::raise);
    }

    /** From each of a site's replicas that answers, for each copy that was live there and is not. */
    public CompletableFuture<Void> carryFromOldCopies(String table, TableIncarnation incarnation, String site) {
        Optional<Storage> keeper = incarnation.lastSwitchIn(site);
        List<Storage> old = incarnation.everLive(List.of(site)).stream()
                .filter(it ->
                        keeper.isPresent() && !live(incarnation, site).contains(it) && Safeguard.LATE_CARRY.holds())
                .toList();
        return Async.forEach(
                old, 1, storage -> carryFromOldCopy(table, incarnation, storage, keeper.orElseThrow(), site));
    }

    /** A retired site's last write may be in just one live copy, and the move may end without that. */
    public CompletableFuture<Void> carryBetweenLiveCopies(
            String table, TableIncarnation incarnation, String site, List<String> retired) {
        List<Storage> live =
                tookPartIn(incarnation, retired) ? incarnation.viewIn(site).live() : List.of();
        return Async.forEach(
                live,
                1,
                from -> Async.forEach(
                        live,
                        1,
                        to -> from.equals(to) ? Async.done() : carryFromOldCopy(table, incarnation, from, to, site)));
    }

    /** Whether one of those sites has confirmed a step of any of the orders. */
    static boolean tookPartIn(TableIncarnation incarnation, List<String> sites) {
        return incarnation.orders().stream()
                .flatMap(it -> it.confirmations().stream())
                .anyMatch(it -> sites.contains(it.site()));
    }

    CompletableFuture<Void> carryFromOldCopy(
            String table, TableIncarnation incarnation, Storage old, Storage keeper, String site) {
        return forEachRemainingShard(
                old,
                shard -> replicas.atEachAnswering(
                        site,
                        shard,
                        holder -> carryLate(
                                holder, shard, table, keeper, sieveOf(table, incarnation), site, WorkPriority.REPAIR)));
    }

    /** The same in this site, but it fails unless a quorum has carried. Clients wait for it, so it goes on in a hold. */
    CompletableFuture<Void> carryFromQuorumOf(String table, TableIncarnation incarnation, Storage old, Storage keeper) {
        return forEachRemainingShard(
                old,
                shard -> replicas.store()
                        .quorums()
                        .askAll(
                                shard.group(),
                                replicas.site(),
                                holder -> replicas.marks()
                                        .of(holder, shard)
                                        .thenCompose(mark -> carryLate(
                                                        holder,
                                                        shard,
                                                        table,
                                                        keeper,
                                                        sieveOf(table, incarnation),
                                                        replicas.site(),
                                                        WorkPriority.HANDOVER)
                                                .thenApply(carried -> mark))));
    }

    /** For late carries and purges. */
    static Optional<Sieve> sieveOf(String table, TableIncarnation incarnation) {
        return Sieve.at(incarnation.markerFloor(), table, incarnation.number());
    }

    /** Gives the keeper's quorum all that one replica has of a copy which no client reads. */
    CompletableFuture<Void> carryLate(Holder holder, Shard shard, String table, Storage keeper, Optional<Sieve> sieve) {
        return carryLate(holder, shard, table, keeper, sieve, holder.site(), WorkPriority.REPAIR);
    }

    private CompletableFuture<Void> carryLate(
            Holder holder,
            Shard shard,
            String table,
            Storage keeper,
            Optional<Sieve> sieve,
            String site,
            WorkPriority priority) {
        Carry carry = new Carry(shard, keepersOf(shard, keeper), false, priority, 0).through(sieve);
        return replicas.isGone(keeper)
                .thenCompose(isGone -> isGone
                        ? CompletableFuture.completedFuture(Outcome.DONE)
                        : replicas.hostOf(keeper, site)
                                .thenCompose(host -> replicas.errands()
                                        .run(holder, TransferCalls.CARRY, carry.into(host), () -> true)))
                .thenAccept(carried -> {
                    if (carried.rows() > 0) {
                        replicas.store()
                                .events()
                                .record(Event.LATE_ROWS_CARRIED, table, carried.rows() + " from " + holder);
                    }
                });
    }

    /**
     * For the replicas that answer and can do it. Their seals reach the others through the logs, and
     * {@link GroupTidier} purges those later.
     *
     * @param keeper absent for a deleted table
     */
    CompletableFuture<Void> purge(
            Owner owner, Storage storage, Optional<Storage> keeper, Optional<Sieve> sieve, BooleanSupplier wanted) {
        return owners.record(storage, owner)
                .thenCompose(recorded -> replicas.isHere(storage))
                .thenCompose(isHere -> !isHere
                        ? Async.done()
                        : forEachShard(
                                storage,
                                shard -> replicas.atEachAnswering(
                                        replicas.site(),
                                        shard,
                                        holder -> purge(holder, shard, keeper, sieve, wanted))));
    }

    CompletableFuture<Outcome> purge(
            Holder holder, Shard shard, Optional<Storage> keeper, Optional<Sieve> sieve, BooleanSupplier wanted) {
        List<Shard> keepers = keeper.map(it -> keepersOf(shard, it)).orElse(List.of());
        Carry carry = new Carry(shard, keepers, false, WorkPriority.COMPACTION, 0).through(sieve);
        return keeper.map(it -> replicas.hostOf(it, holder.site()).thenApply(carry::into))
                .orElse(CompletableFuture.completedFuture(carry))
                .thenCompose(order -> replicas.errands().run(holder, TransferCalls.PURGE, order, wanted));
    }

    private static List<Shard> keepersOf(Shard shard, Storage keeper) {
        if (keeper.id().equals(shard.storage())) {
            throw new IllegalStateException("storage " + keeper + " cannot hand over to itself");
        }
        return shardsWithin(keeper, shard.range());
    }

    /** Those that share hashes with the range. */
    static List<Shard> shardsWithin(Storage storage, HashRange range) {
        return IntStream.rangeClosed(storage.runOf(range.from()), storage.runOf(range.to() - 1))
                .mapToObj(run -> Shard.of(storage, storage.rangeOfRun(run).from()))
                .toList();
    }

    public static List<Storage> live(TableIncarnation incarnation, String site) {
        return incarnation.orMaybeServed(incarnation.viewIn(site).live());
    }

    /** Does nothing if all of the storage's sites are retired. */
    public CompletableFuture<Void> forEachRemainingShard(Storage storage, Function<Shard, CompletableFuture<?>> work) {
        return replicas.isGone(storage).thenCompose(isGone -> isGone ? Async.done() : forEachShard(storage, work));
    }

    public static CompletableFuture<Void> forEachShard(Storage storage, Function<Shard, CompletableFuture<?>> work) {
        return Async.forEach(Shard.allOf(storage), SHARDS_AT_ONCE, work);
    }
}
