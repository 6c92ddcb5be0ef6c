package dev.decant.mover.repair;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.changes.RepairCursors.Gap;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Makes up for what one follower's logs could not say, by full repairs of their nodes. */
final class GapRepair {
    /** Nodes that lose their logs together come back one by one. They share a full repair, which starts over for each. */
    private static final Duration SHARE_FULL_REPAIR = Duration.ofMinutes(10);

    private final RepairContext context;
    private final String placement;
    private final List<NodeLogCursor> logs;
    private final FullRepair full;
    private final Set<String> running = new HashSet<>();

    GapRepair(RepairContext context, String placement, List<NodeLogCursor> logs, FullRepair full) {
        this.context = context;
        this.placement = placement;
        this.logs = logs;
        this.full = full.in(context);
    }

    boolean isOpen() {
        return logs.stream().anyMatch(log -> log.gap().isPresent());
    }

    void open(NodeLogCursor broken) {
        String id = OrderRank.newId(context.ports().loop());
        long now = context.ports().loop().wallMicros();
        for (NodeLogCursor log : logs) {
            log.gap()
                    .filter(gap -> Math.abs(now - gap.foundMicros()) < SHARE_FULL_REPAIR.toNanos() / 1000)
                    .ifPresent(gap -> log.awaitFullRepair(id, gap.foundMicros()));
        }
        broken.awaitFullRepair(id, now);
    }

    /** Beside the rounds, so that new writes do not wait for it, and the log does not overflow meanwhile. */
    void start(BooleanSupplier wanted, Runnable onClosed) {
        logs.forEach(log -> log.gap().map(Gap::id).ifPresent(id -> repair(id, wanted, onClosed)));
    }

    private void repair(String id, BooleanSupplier wanted, Runnable onClosed) {
        if (!running.add(id)) {
            return;
        }
        context.counts().gapRepairs++;
        List<String> broken = awaiting(id).stream().map(NodeLogCursor::node).toList();
        full.ofNodes(
                        id,
                        placement,
                        Optional.of(broken),
                        () -> wanted.getAsBoolean() && !awaiting(id).isEmpty())
                .thenAccept(done -> {
                    running.remove(id);
                    if (done) {
                        awaiting(id).forEach(NodeLogCursor::closeGap);
                        onClosed.run();
                    }
                });
    }

    private List<NodeLogCursor> awaiting(String id) {
        return logs.stream()
                .filter(log -> log.gap().filter(gap -> gap.id().equals(id)).isPresent())
                .toList();
    }
}
