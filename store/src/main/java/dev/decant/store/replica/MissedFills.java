package dev.decant.store.replica;

import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.format.Holder;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Copies from a neighbour what fills have brought there and not here. No log tells of those rows. */
final class MissedFills {
    private record Copy(Shard shard, boolean isUrgent) {}

    private static final int MOST_DEMANDED = 1024;

    /** A replica that hears no voter for so many timeouts says that it is ready, as its neighbours may be started only then. */
    private static final int TIMEOUTS_ALONE = 2;

    private static final int COPIES_AT_ONCE = 16;

    private final Core core;
    private final Links links;
    private final LocalReplica local;
    private final BooleanSupplier isUrgent;
    /** Each neighbour's digest, as of its last batch. */
    private final Map<ReplicaId, Long> digests = new TreeMap<>();
    /** Each neighbour's digest when this replica last lacked nothing of it. */
    private final Map<ReplicaId, Long> settled = new TreeMap<>();

    private final Set<ReplicaId> watched = new TreeSet<>();
    private final Set<Copy> copying = new HashSet<>();
    /** Two copies of one shard would each undo the other's verification. */
    private final Map<Shard, CompletableFuture<Void>> urgentCopies = new HashMap<>();

    private final Loader loader;
    /** Shards that are not filled here, and that clients have asked for since the last look. */
    private final Set<Shard> demanded = new HashSet<>();

    private boolean isLooking;

    /** What neighbours have been seen to have since this replica came back. */
    private final Map<Shard, ShardRecord> missed = new HashMap<>();

    /** As they were when a neighbour last had the very same fills. */
    private ShardRecords shared = ShardRecords.NONE;

    private int returns;
    private long unsureUntil;

    /** @param isUrgent whether a neighbour is silent, so that a shard which is not filled here has no quorum */
    MissedFills(Core core, Links links, Loader loader, LocalReplica local, BooleanSupplier isUrgent) {
        this.core = core;
        this.unsureUntil = core.nanos();
        this.links = links;
        this.loader = loader;
        this.local = local;
        this.isUrgent = isUrgent;
    }

    /** Whether it has yet to get the fills that it missed while it was away. */
    boolean isCatchingUp() {
        return returns > 0 && (core.nanos() - unsureUntil < 0 || lacksWhatItMissed());
    }

    private boolean lacksWhatItMissed() {
        try {
            return missed.values().stream().anyMatch(this::lacks);
        } catch (Unavailable whileRecalling) {
            // Streams and the node's readiness ask this, and cannot take a refusal. See OldRecords.
            return true;
        }
    }

    /** For a replica that votes without a join, and so has yet to hear what it has missed. */
    void copyAfterAKill() {
        unsureUntil =
                core.nanos() + TIMEOUTS_ALONE * core.limits().callTimeout().toNanos();
        catchUpWhile(() -> !core.context().neighbours().isEmpty());
    }

    /** For a replica whose join is ending. */
    void copyWhileVoting(List<ShardRecord> seen) {
        seen.forEach(it -> missed.put(it.shard(), it));
        catchUpWhile(this::lacksWhatItMissed);
    }

    /** A fill that the replica missed is on both neighbours, so one that votes will do. */
    private void catchUpWhile(BooleanSupplier mayLack) {
        if (!mayLack.getAsBoolean()) {
            return;
        }
        CompletableFuture<Void> done = new CompletableFuture<>();
        ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 1);
        Set<ReplicaId> asked = new HashSet<>();
        int[] rounds = {0};
        returns++;
        Async.detach(done.thenRun(() -> {
            if (--returns == 0) {
                missed.clear();
            }
        }));
        Async.detach(Async.bestEffort(Async.repeatWhile(
                        () -> !done.isDone() && core.isOpen() && mayLack.getAsBoolean(), () -> {
                            for (Holder neighbour : core.context().neighbours()) {
                                if (asked.add(neighbour.id())) {
                                    Async.detach(Async.bestEffort(tryToCopy(neighbour, turns, done))
                                            .thenRun(() -> asked.remove(neighbour.id())));
                                }
                            }
                            return Async.sleep(core.loop(), core.restAfter(rounds[0]++));
                        }))
                .thenRun(() -> done.complete(null)));
    }

    private CompletableFuture<Void> tryToCopy(Holder from, ConcurrencyLimiter turns, CompletableFuture<Void> done) {
        return links.call(from, PeerCalls.PING, Call.NOTHING)
                .thenCompose(answer -> turns.pass(() -> lacking(answer).thenCompose(lacking -> {
                            lacking.forEach(it -> missed.put(it.shard(), it));
                            return copy(from, lacking, true);
                        }))
                        .thenRun(() -> {
                            if (answer.voice().voting()) {
                                done.complete(null);
                            }
                        }));
    }

    /** The storage is live, so its fill is over, and its shard has no replica to spare. */
    void demand(Shard shard) {
        if (demanded.size() < MOST_DEMANDED && !copying.contains(new Copy(shard, true))) {
            demanded.add(shard);
        }
        lookForDemanded();
    }

    private void lookForDemanded() {
        if (isLooking || demanded.isEmpty()) {
            return;
        }
        isLooking = true;
        Set<Shard> shards = new HashSet<>(demanded);
        demanded.clear();
        Async.detach(withEachNeighbour(neighbour -> lacking(neighbour)
                        .thenAccept(lacking -> beginCopy(
                                neighbour.from(),
                                lacking.stream()
                                        .filter(it -> shards.contains(it.shard()))
                                        .toList(),
                                true)))
                .thenRun(() -> core.after(core.limits().retryAfter(), () -> {
                    isLooking = false;
                    lookForDemanded();
                })));
    }

    /** One at a time, or each would send the same shard, and in the order in which they answer. */
    private CompletableFuture<Void> withEachNeighbour(Function<Answer<?>, CompletableFuture<?>> work) {
        ConcurrencyLimiter turns = new ConcurrencyLimiter(() -> 1);
        List<Holder> neighbours = core.context().neighbours();
        return Async.forEach(
                neighbours,
                neighbours.size(),
                neighbour -> Async.bestEffort(core.peers()
                        .call(
                                neighbour,
                                PeerCalls.PING,
                                Call.NOTHING,
                                core.limits().probeEvery())
                        .thenCompose(answer -> turns.pass(() -> work.apply(answer)))));
    }

    void heard(Answer<?> neighbour, long digest) {
        ReplicaId id = neighbour.from().id();
        digests.put(id, digest);
        if (digest == core.state().fills().total()) {
            shared = core.state().records();
        }
        if (!isCatchingUp() && differs(id) && watched.add(id)) {
            // Half of the grace passes before the question, since most differences are gone by then.
            Duration half = core.limits().fillGrace().dividedBy(2);
            Async.detach(Async.bestEffort(Async.sleep(core.loop(), half)
                            .thenCompose(slept -> differs(id) ? mend(neighbour, half) : Async.done()))
                    .thenRun(() -> watched.remove(id)));
        }
    }

    /** Whether a neighbour has been seen to have all that fills have brought to the shard here. */
    boolean isShared(Shard shard) {
        ShardRecord now = core.state().shard(shard);
        ShardRecord then = shared.inMemory(shard);
        return now.state() == ShardState.FILLED
                && then.state() == ShardState.FILLED
                && then.lineage().covers(now.lineage());
    }

    private boolean differs(ReplicaId id) {
        Long theirs = digests.get(id);
        return theirs != null && theirs != core.state().fills().total() && !theirs.equals(settled.get(id));
    }

    private CompletableFuture<Void> mend(Answer<?> neighbour, Duration wait) {
        Holder from = neighbour.from();
        long digest = digests.getOrDefault(from.id(), 0L);
        return lacking(neighbour).thenCompose(lacking -> {
            if (lacking.isEmpty()) {
                settled.put(from.id(), digest);
                return Async.done();
            }
            return Async.sleep(core.loop(), wait)
                    .thenRun(() -> beginCopy(
                            from,
                            lacking.stream()
                                    .filter(it -> !isBeingFilled(it.shard()))
                                    .toList(),
                            isUrgent.getAsBoolean()));
        });
    }

    /** A paced copy may wait for a hold to end, so nothing waits for it, and an urgent one may pass it. */
    private void beginCopy(Holder from, List<ShardRecord> lacking, boolean urgent) {
        List<ShardRecord> due = lacking.stream()
                .filter(this::lacks)
                .filter(it ->
                        !copying.contains(new Copy(it.shard(), true)) && copying.add(new Copy(it.shard(), urgent)))
                .toList();
        Async.detach(Async.bestEffort(copy(from, due, urgent))
                .thenRun(() -> due.forEach(it -> copying.remove(new Copy(it.shard(), urgent)))));
    }

    CompletableFuture<Void> copy(Holder from, List<ShardRecord> records, boolean urgent) {
        List<ShardRecord> due = records.stream().filter(this::lacks).toList();
        if (due.isEmpty()) {
            return Async.done();
        }
        return Async.forEach(due, COPIES_AT_ONCE, it -> copy(from, it, urgent))
                .thenRun(() -> core.record(
                        Event.FILL_COPIED,
                        due.size() + " shards from " + from.node().name()));
    }

    private CompletableFuture<Void> copy(Holder from, ShardRecord record, boolean urgent) {
        Shard shard = record.shard();
        if (!lacks(record)) {
            return Async.done();
        }
        CompletableFuture<Void> earlier = urgentCopies.get(shard);
        if (earlier != null) {
            return earlier.thenCompose(ended -> copy(from, record, urgent));
        }
        CompletableFuture<Void> ended = new CompletableFuture<>();
        if (urgent) {
            urgentCopies.put(shard, ended);
        }
        return Async.call(() -> core.context().copier().copy(local, from, shard, urgent))
                .whenComplete((copied, failure) -> {
                    urgentCopies.remove(shard, ended);
                    ended.complete(null);
                });
    }

    /** The neighbour's records of the shards in which its lineage has more. */
    CompletableFuture<List<ShardRecord>> lacking(Answer<?> neighbour) {
        return addLacking(neighbour, Optional.empty(), new ArrayList<>());
    }

    private CompletableFuture<List<ShardRecord>> addLacking(
            Answer<?> neighbour, Optional<Shard> from, List<ShardRecord> found) {
        return links.callAgain(
                        neighbour,
                        PeerCalls.FILLS,
                        new PeerCalls.AskFills(core.state().fills().buckets(), from))
                .thenCompose(page -> {
                    page.filled().stream().filter(this::lacks).forEach(found::add);
                    return page.next().isEmpty()
                            ? CompletableFuture.completedFuture(found)
                            : addLacking(neighbour, page.next(), found);
                });
    }

    /** A replica that is merely behind its neighbours would else add a whole copy to its backlog. */
    private boolean isBeingFilled(Shard shard) {
        return !copying.contains(new Copy(shard, false))
                && (loader.fills().wasActiveWithin(shard, core.limits().fillGrace())
                        || (loader.fills().hasWorkWaiting(shard) && !isUrgent.getAsBoolean()));
    }

    boolean lacks(ShardRecord theirs) {
        ShardRecord mine = core.state().shard(theirs.shard());
        return mine.state() == ShardState.UNFILLED
                || (mine.state() == ShardState.FILLED && !mine.lineage().covers(theirs.lineage()));
    }
}
