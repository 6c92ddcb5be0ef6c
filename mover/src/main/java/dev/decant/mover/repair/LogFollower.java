package dev.decant.mover.repair;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.ShardId;
import dev.decant.protocol.support.Async;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Reads some nodes' change logs, and pushes the keys that this site wrote: to every other site, or to one. */
final class LogFollower {
    /** About 20 MB. With more than this, a round ends early and the next follows at once. */
    private static final int MOST_PENDING_KEYS = 250_000;

    private final RepairContext context;
    private final String placement;
    private final Optional<String> onlySite;
    private final List<NodeLogCursor> logs;
    private final PendingKeys pending = new PendingKeys();
    private Optional<String> failure = Optional.empty();

    /** @param from where to begin, by node */
    LogFollower(RepairContext context, String placement, Optional<String> onlySite, Map<String, Progress> from) {
        this.context = context;
        this.placement = placement;
        this.onlySite = onlySite;
        this.logs = from.entrySet().stream()
                .map(it -> new NodeLogCursor(context.ports(), placement, it.getKey(), it.getValue()))
                .toList();
    }

    List<NodeLogCursor> logs() {
        return logs;
    }

    /** Why the last pushes left keys behind. */
    Optional<String> failure() {
        return failure;
    }

    boolean hasPending() {
        return pending.size() > 0;
    }

    boolean hasUnread() {
        return logs.stream().anyMatch(NodeLogCursor::hasMore);
    }

    /** While pushes succeed and keys are left, no more is read, or the cursors would never move. */
    boolean isDueToRead() {
        return !hasPending() || failure.isPresent();
    }

    /** All before any key is pushed: a read that began before a replica logged the write does not answer for it. */
    CompletableFuture<Void> read(Consumer<NodeLogCursor> onGap) {
        int most = MOST_PENDING_KEYS
                / (onlySite.isEmpty() ? 1 : context.settings().sites().size());
        // Before the calls: whatever was acknowledged by then is in their answers.
        return context.clock().passed().thenCompose(passed -> {
            logs.forEach(log -> log.beginRound(passed));
            return Async.repeatWhile(
                    () -> pending.size() < most && hasUnread(),
                    () -> Async.map(NodeLogCursor.nextToRead(logs), log -> log.read(pending, () -> onGap.accept(log))));
        });
    }

    /** For a round's time at most, and the cursors move if no key is left. The nodes' budgets set the pace. */
    CompletableFuture<Void> push(BooleanSupplier wanted) {
        long until = nanos() + context.limits().repairRound().toNanos();
        failure = Optional.empty();
        BooleanSupplier more = () -> hasPending() && failure.isEmpty() && wanted.getAsBoolean() && nanos() - until < 0;
        return Async.map(
                        Collections.nCopies(context.limits().pushesAtOnce(), more),
                        lane -> Async.repeatWhile(lane, this::pushNext))
                .thenRun(() -> {
                    if (!hasPending()) {
                        logs.forEach(NodeLogCursor::advance);
                    }
                });
    }

    /** By node. */
    Map<String, Progress> progress(Optional<String> obstacle) {
        Map<String, Progress> progress = new TreeMap<>();
        logs.forEach(
                log -> progress.put(log.node(), log.progress(context.settings().site(), obstacle)));
        return progress;
    }

    private CompletableFuture<?> pushNext() {
        Map<ShardId, List<Long>> keys = pending.take(context.limits().keysPerPush());
        return context.ports()
                .changeLog()
                .push(placement, onlySite, keys, WorkPriority.REPAIR)
                .thenAccept(failed -> keys.forEach((shard, hashes) -> {
                    if (!failed.containsKey(shard)) {
                        context.counts().keys += onlySite.isEmpty() ? hashes.size() : 0;
                    } else if (Safeguard.SETTLE_BEFORE_CURSOR.holds()) {
                        failure = Optional.of(failed.get(shard));
                        hashes.forEach(hash -> pending.add(shard, hash));
                    }
                }));
    }

    private long nanos() {
        return context.ports().loop().nanos();
    }
}
