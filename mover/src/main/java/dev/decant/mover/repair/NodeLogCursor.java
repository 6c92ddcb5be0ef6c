package dev.decant.mover.repair;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.changes.PassedTime;
import dev.decant.protocol.changes.RepairCursors.Gap;
import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.ChangeLog.Change;
import dev.decant.protocol.port.ChangeLog.Excerpt;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.ChangeLog.Source;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How far one node's change log has been read. That becomes its cursor once all that was read has been settled. */
final class NodeLogCursor {
    private static final int CHANGES_PER_READ = 8192;

    private final Ports ports;
    private final String placement;
    private final String node;
    private Progress settled;
    private Mark position;
    private Optional<Gap> gap;

    /** When the log last ended at or before the position. */
    private PassedTime ended;

    private PassedTime round = PassedTime.UNKNOWN;
    private boolean atEnd;
    private boolean isSilent;

    /** Other logs had already given most of the keys in its last excerpt. */
    private boolean isBehind;

    NodeLogCursor(Ports ports, String placement, String node, Progress stored) {
        this.ports = ports;
        this.placement = placement;
        this.node = node;
        settled = stored;
        gap = stored.gap();
        position = gap.map(Gap::followed).orElse(stored.cursor());
        ended = stored.agreed();
    }

    /**
     * A write is in three logs, and is settled once only if one round reads it in all of them. Busy nodes log more than
     * others, so over a backlog of many rounds those that fall behind must catch up before the others go on.
     */
    static List<NodeLogCursor> nextToRead(List<NodeLogCursor> logs) {
        List<NodeLogCursor> unfinished =
                logs.stream().filter(NodeLogCursor::hasMore).toList();
        List<NodeLogCursor> behind =
                unfinished.stream().filter(log -> log.isBehind).toList();
        return behind.isEmpty() ? unfinished : behind;
    }

    String node() {
        return node;
    }

    Optional<Gap> gap() {
        return gap;
    }

    boolean hasMore() {
        return !atEnd && !isSilent;
    }

    boolean isSilent() {
        return isSilent;
    }

    void beginRound(PassedTime passed) {
        round = passed;
        atEnd = false;
        isSilent = false;
    }

    /** Reads on by one excerpt. If the node cannot say what has changed, it goes on from a new mark, and says so. */
    CompletableFuture<Void> read(PendingKeys pending, Runnable onGap) {
        return ports.changeLog()
                .read(placement, node, Optional.empty(), position, CHANGES_PER_READ)
                .thenCompose(
                        answer -> answer.map(CompletableFuture::completedFuture).orElseGet(() -> skipToEnd(onGap)))
                .thenAccept(excerpt -> {
                    // Another site's writes are in that site's logs, and a file holds what some write brought first.
                    List<Change> writes = excerpt.changes().stream()
                            .filter(change -> change.source() == Source.LOCAL_WRITE)
                            .toList();
                    int before = pending.size();
                    writes.forEach(
                            write -> pending.add(write.shard(), write.range().from()));
                    isBehind = 2 * (pending.size() - before) < writes.size();
                    position = excerpt.next();
                    atEnd = excerpt.atEnd();
                    ended = atEnd ? round : ended;
                })
                .exceptionally(failure -> {
                    PeriodicTask.reportIfBug(ports, "", failure);
                    isSilent = true;
                    ended = Safeguard.EVERY_LOG.holds() ? ended : round;
                    return null;
                });
    }

    private CompletableFuture<Excerpt> skipToEnd(Runnable onGap) {
        return ports.changeLog().mark(placement, node).thenApply(mark -> {
            if (Safeguard.REPAIR_GAPS.holds()) {
                onGap.run();
            }
            return new Excerpt(List.of(), mark, true);
        });
    }

    void awaitFullRepair(String id, long foundMicros) {
        gap = Optional.of(new Gap(id, foundMicros, position));
    }

    void closeGap() {
        gap = Optional.empty();
    }

    /** For when no key is pending. */
    void advance() {
        settled = gap.map(it -> new Progress(
                        settled.cursor(),
                        settled.agreed(),
                        Optional.of(new Gap(it.id(), it.foundMicros(), position)),
                        Optional.empty()))
                .orElse(new Progress(position, ended, Optional.empty(), Optional.empty()));
    }

    /** @param obstacle why keys are pending */
    Progress progress(String site, Optional<String> obstacle) {
        String who = "node " + node + " in " + site;
        Optional<String> waitingFor = isSilent
                ? Optional.of(who + ", whose change log does not answer")
                : obstacle.or(() -> gap.map(it -> "a full repair of " + who + ", whose change log has a gap"));
        return new Progress(settled.cursor(), settled.agreed(), settled.gap(), waitingFor);
    }
}
