package dev.decant.store.catalog;

import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Charter;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Raises the cluster's format level to the highest that this release knows. One mover in each site does so, and any may finish what
 * another has begun.
 *
 * <ol>
 *   <li>It waits until every node knows the level, and no server or mover that does not has written a heartbeat for over a lease.
 *   <li>It makes sure that no operator holds the level: see {@link LevelHold}.
 *   <li>It has every node store the level as its {@linkplain Charter#floor floor}, and so refuse all calls of earlier programs.
 *   <li>Only then it writes the level into the catalog. In the other order, a paused server of the earlier release could wake, get a
 *       lease, and answer without the rules that the level stands for.
 * </ol>
 *
 * Safety rests on the last two steps alone. The first two keep a rise from shutting out programs that are still wanted.
 */
public final class LevelRaiser {
    /** The rests between them add up to the time for which a lease is outwaited. */
    private static final int QUIET_LOOKS = 5;

    private final StoreClient store;
    private final BooleanSupplier isOwner;
    private final FormatLevel wanted;
    private final Set<NodeRef> told = new HashSet<>();
    private List<Census.Run> earlierRuns = List.of();

    /**
     * How many looks in a row have found no new heartbeat of an earlier release. Looks are counted in place of time: a server cannot
     * write its heartbeat while its catalog is down, and must not be taken for dead because of that.
     */
    private int quietLooks;

    private boolean isAtTheTop;

    public LevelRaiser(StoreClient store, BooleanSupplier isOwner) {
        this.store = store;
        this.isOwner = isOwner;
        this.wanted = Coded.of(FormatLevel.class, store.access().release().level());
    }

    public PeriodicTask routine() {
        return new PeriodicTask(store.loop(), store.events(), this::rest, () -> {
            int before = quietLooks;
            quietLooks = 0;
            return store.charters().get().thenCompose(charter -> round(charter, before));
        });
    }

    private Duration rest() {
        Duration lease = store.charters().leases().toOutwait();
        return isAtTheTop ? lease : lease.dividedBy(QUIET_LOOKS);
    }

    /** It goes on looking after a rise, since the catalog may lose the level together with its disks. */
    private CompletableFuture<Void> round(Charter charter, int quietBefore) {
        if (FormatLevel.numberIn(charter.foundedAt()) >= wanted.code()) {
            isAtTheTop = true;
            return Async.done();
        }
        if (!isOwner.getAsBoolean()) {
            return Async.done();
        }
        return store.level().isRecorded(wanted).thenCompose(isRecorded -> {
            isAtTheTop = isRecorded;
            if (isRecorded) {
                return Async.done();
            }
            return charter.floor() >= wanted.code() ? raise() : raiseIfAllAreReady(quietBefore);
        });
    }

    private CompletableFuture<Void> raiseIfAllAreReady(int quietBefore) {
        LevelHold hold = new LevelHold(store);
        return hold.isHeld()
                .thenCompose(isHeld -> isHeld
                        ? CompletableFuture.completedFuture(false)
                        : store.level().census().take().thenApply(count -> areAllReady(count, quietBefore)))
                .thenCompose(areReady -> areReady ? hold.begin(wanted) : CompletableFuture.completedFuture(false))
                .thenCompose(mayRise -> mayRise ? raise() : Async.done());
    }

    private boolean areAllReady(Census.Count count, int quietBefore) {
        if (!count.unread().isEmpty()) {
            return false;
        }
        List<Census.Run> earlier = count.runsBelow(wanted);
        quietLooks = earlierRuns.containsAll(earlier) ? Math.min(quietBefore, QUIET_LOOKS) + 1 : 1;
        earlierRuns = earlier;
        return quietLooks > QUIET_LOOKS && count.nodesKnow(wanted);
    }

    private CompletableFuture<Void> raise() {
        store.charters().learnFloor(wanted.field());
        return store.level()
                .census()
                .nodes()
                .thenCompose(nodes -> Async.map(
                        nodes.stream().filter(it -> !told.contains(it)).toList(), this::tellFloor))
                .thenCompose(all -> store.level().record(wanted))
                .thenRun(() -> store.events().record(Event.LEVEL_RAISED, "", "to " + wanted.code()));
    }

    private CompletableFuture<?> tellFloor(NodeRef node) {
        return store.quorums()
                .patient()
                .call(
                        node,
                        NodeCalls.KEEP_FLOOR,
                        new NodeCalls.Floor(wanted.field()),
                        store.limits().callTimeout())
                .thenRun(() -> told.add(node));
    }
}
