package dev.decant.mover.repair;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.changes.RepairCursors;
import dev.decant.protocol.changes.RepairCursors.Gap;
import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Follows the change logs of some nodes of one placement. A round reads the logs to their ends, then pushes the keys that
 * this site wrote to every other, and only then stores the cursors. It costs what was written.
 */
final class LogRepair implements RepairScheduler.Task {
    /** About 20 MB. With more than this, a round ends early and the next follows at once. */
    private static final int MOST_PENDING_KEYS = 250_000;

    /** Nodes that lose their logs together come back one by one. They share a full repair, which starts over for each. */
    private static final Duration SHARE_FULL_REPAIR = Duration.ofMinutes(10);

    /** A repair that has not caught up for so long has imports slowed. */
    private static final Duration BACKLOG_AFTER = Duration.ofSeconds(45);

    private final RepairContext context;
    private final Ports ports;
    private final String placement;
    private final List<String> nodes;
    private final RepairCursors cursors;
    private final PendingKeys pending = new PendingKeys();

    private final FullRepair full;
    private final PeriodicTask rounds;
    private final List<NodeLogCursor> logs = new ArrayList<>();
    private final Set<String> fullRepairs = new HashSet<>();

    private long beganAt;
    private long caughtUpAt;
    private Optional<String> failure = Optional.empty();

    private Duration rest = Duration.ZERO;

    LogRepair(RepairContext context, String placement, List<String> nodes, FullRepair full) {
        this.context = context;
        this.ports = context.ports();
        this.placement = placement;
        this.nodes = nodes;
        this.cursors = new RepairCursors(ports, context.limits());
        this.caughtUpAt = ports.loop().nanos();
        this.full = full;
        this.rounds = new PeriodicTask(ports, () -> rest, this::round);
    }

    @Override
    public PeriodicTask routine() {
        return rounds;
    }

    @Override
    public void afterCut() {
        rounds.hurry();
    }

    /** A long round stops now and then to say how it stands. It reads no more meanwhile, or its cursors would never move. */
    private CompletableFuture<Void> round() {
        rest = context.limits().lately();
        boolean goesOn = pending.size() > 0 && failure.isEmpty();
        return (logs.isEmpty() ? resume() : Async.done())
                .thenCompose(resumed -> goesOn ? Async.done() : readLogs())
                .thenCompose(read -> {
                    logs.forEach(log -> log.gap().map(Gap::id).ifPresent(this::repairGap));
                    return pushKeys();
                })
                .thenCompose(pushed -> {
                    if (pending.size() == 0) {
                        logs.forEach(NodeLogCursor::advance);
                        caughtUpAt = hasUnread() ? caughtUpAt : ports.loop().nanos();
                    }
                    return store();
                })
                .thenRun(this::planNextRound);
    }

    /** It only keeps work offered: the nodes' budgets set the pace. */
    private CompletableFuture<?> pushKeys() {
        long until = ports.loop().nanos() + context.limits().repairRound().toNanos();
        failure = Optional.empty();
        BooleanSupplier more = () -> pending.size() > 0
                && failure.isEmpty()
                && rounds.isStarted()
                && ports.loop().nanos() - until < 0;
        return Async.map(
                Collections.nCopies(context.limits().pushesAtOnce(), more),
                lane -> Async.repeatWhile(lane, this::pushNext));
    }

    private CompletableFuture<?> pushNext() {
        Map<ShardId, List<Long>> keys = pending.take(context.limits().keysPerPush());
        return ports.changeLog()
                .push(placement, keys, WorkPriority.REPAIR)
                .thenAccept(failed -> keys.forEach((shard, hashes) -> {
                    if (!failed.containsKey(shard)) {
                        context.counts().keys += hashes.size();
                    } else if (Safeguard.SETTLE_BEFORE_CURSOR.holds()) {
                        failure = Optional.of(failed.get(shard));
                        hashes.forEach(hash -> pending.add(shard, hash));
                    }
                }));
    }

    private boolean hasUnread() {
        return logs.stream().anyMatch(NodeLogCursor::hasMore);
    }

    /** What a cut holds back counts as a backlog only once it is more than one round can take. */
    private Optional<String> obstacle() {
        String site = context.settings().site();
        boolean isLate = ports.loop().nanos() - caughtUpAt > BACKLOG_AFTER.toNanos();
        String writes =
                (isLate && (hasUnread() || failure.isEmpty()) ? RepairWatermark.BACKLOG + " from " : "the writes of ")
                        + site;
        return Optional.of("the other sites to take " + writes
                        + failure.map(why -> ": " + why).orElse(""))
                .filter(reason -> failure.isPresent() || isLate);
    }

    private CompletableFuture<Void> resume() {
        return cursors.progress(placement)
                .thenAccept(stored -> nodes.forEach(node ->
                        logs.add(new NodeLogCursor(ports, placement, node, stored.getOrDefault(node, Progress.NONE)))));
    }

    /** All before any key is settled: a read that began before a replica logged the write does not answer for it. */
    private CompletableFuture<Void> readLogs() {
        beganAt = ports.loop().nanos();
        logs.forEach(NodeLogCursor::beginRound);
        return Async.repeatWhile(
                () -> pending.size() < MOST_PENDING_KEYS && hasUnread(),
                () -> Async.map(NodeLogCursor.nextToRead(logs), log -> log.read(pending, () -> openGap(log))));
    }

    private void openGap(NodeLogCursor broken) {
        ports.events().record(Event.LOG_GAP_FOUND, "", placement + " on " + broken.node());
        String id = OrderRank.newId(ports.loop());
        long now = ports.loop().wallMicros();
        for (NodeLogCursor log : logs) {
            log.gap()
                    .filter(gap -> Math.abs(now - gap.foundMicros()) < SHARE_FULL_REPAIR.toNanos() / 1000)
                    .ifPresent(gap -> log.awaitFullRepair(id, gap.foundMicros()));
        }
        broken.awaitFullRepair(id, now);
    }

    /** Beside the rounds, so that new writes do not wait for it, and the log does not overflow meanwhile. */
    private void repairGap(String id) {
        if (!fullRepairs.add(id)) {
            return;
        }
        context.counts().gapRepairs++;
        List<String> broken = awaiting(id).stream().map(NodeLogCursor::node).toList();
        full.ofNodes(
                        id,
                        placement,
                        Optional.of(broken),
                        () -> rounds.isStarted() && !awaiting(id).isEmpty())
                .thenAccept(done -> {
                    fullRepairs.remove(id);
                    if (done) {
                        awaiting(id).forEach(NodeLogCursor::closeGap);
                        rounds.hurry();
                    }
                });
    }

    private List<NodeLogCursor> awaiting(String id) {
        return logs.stream()
                .filter(log -> log.gap().filter(gap -> gap.id().equals(id)).isPresent())
                .toList();
    }

    /** The site's agreement rests on all its nodes, also on those that other movers follow. */
    private CompletableFuture<Void> store() {
        if (!rounds.isStarted()) {
            return Async.done();
        }
        Map<String, Progress> own = new TreeMap<>();
        logs.forEach(log -> own.put(log.node(), log.progress(context.settings().site(), obstacle())));
        return cursors.store(placement, own)
                .thenCompose(stored -> cursors.progress(placement))
                .thenCombine(
                        ports.changeLog().nodes(placement),
                        (stored, all) -> RepairWatermark.ofAll(all.stream()
                                .map(node -> stored.getOrDefault(node, Progress.NONE))
                                .map(it -> new RepairWatermark(it.agreedMicros(), it.waitingFor()))))
                .thenCompose(agreement -> agreement.publish(ports, context.settings(), placement));
    }

    private void planNextRound() {
        if (failure.isEmpty()) {
            // A node that is back should not hold up the agreement for a whole round more.
            Duration period =
                    context.limits().repairRound().dividedBy(logs.stream().anyMatch(NodeLogCursor::isSilent) ? 4 : 1);
            long left = beganAt + period.toNanos() - ports.loop().nanos();
            rest = pending.size() > 0 || hasUnread() ? Duration.ZERO : Duration.ofNanos(Math.max(0, left));
        }
    }
}
