package dev.decant.server.monitoring;

import dev.decant.protocol.level.Release;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import org.jspecify.annotations.Nullable;

/**
 * A storage node, as it reports itself.
 *
 * @param state {@link #UP}, {@link #CATCHING_UP}, {@link #DRAINING}, {@link #DRAINED}, or {@link #DOWN}, which is also how a node looks that is beyond a cut or has a failed disk
 * @param replicas those that it holds or is getting
 * @param isFull whether any of them refuses rows for want of room
 * @param isSlow whether it answers, but far later than it should
 * @param release null if it does not answer
 */
public record NodeStatus(
        String name,
        String site,
        String rack,
        String state,
        Standing.Stage stage,
        int replicas,
        boolean isFull,
        boolean isSlow,
        @Nullable String release,
        Figures figures) {
    public static final String UP = "up";
    public static final String CATCHING_UP = "catching-up";
    public static final String DOWN = "down";
    public static final String DRAINING = "draining";
    public static final String DRAINED = "drained";

    /**
     * @param diskBytes the whole disk, with what other programs have on it
     * @param requestsPerSecond the reads and writes that it serves as a replica
     * @param filesSetAside the damaged replicas' folders that wait for an operator
     */
    public record Figures(
            long usedBytes,
            long freeBytes,
            long diskBytes,
            long requestsPerSecond,
            long pendingCompactions,
            long filesSetAside) {

        public static final Figures UNKNOWN = new Figures(-1, -1, -1, -1, -1, -1);
    }

    static NodeStatus of(
            NodeRef node, Standing.Stage stage, int replicas, NodeCalls.@Nullable Report report, boolean isSlow) {
        Figures figures = report == null
                ? Figures.UNKNOWN
                : new Figures(
                        report.usedBytes(),
                        report.freeBytes(),
                        Math.max(report.diskBytes(), report.usedBytes() + report.freeBytes()),
                        report.rowsPerSecond(),
                        report.compacting(),
                        report.setAside());
        boolean isFull = report != null && report.replicas().stream().anyMatch(NodeCalls.ReplicaReport::isFull);
        return new NodeStatus(
                node.name(),
                node.site(),
                node.rack(),
                stateOf(stage, replicas, report),
                stage,
                replicas,
                isFull,
                isSlow && report != null,
                report == null ? null : report.release().isEmpty() ? Release.UNTOLD.name() : report.release(),
                figures);
    }

    /** As the alert counts it, with what other programs have on the disk. */
    boolean isNearlyFull() {
        return !isFull && figures.freeBytes >= 0 && figures.freeBytes < figures.diskBytes / 10;
    }

    private static String stateOf(Standing.Stage stage, int replicas, NodeCalls.@Nullable Report report) {
        boolean isEmpty = replicas == 0
                && (report == null
                        || (report.replicas().isEmpty() && report.replaced().isEmpty()));
        if (stage == Standing.Stage.DRAINED && isEmpty) {
            return DRAINED;
        }
        if (report == null || report.hasFailedDisk()) {
            return DOWN;
        }
        if (stage.isLeaving()) {
            return DRAINING;
        }
        return report.isReady() ? UP : CATCHING_UP;
    }
}
