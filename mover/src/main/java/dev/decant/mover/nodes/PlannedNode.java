package dev.decant.mover.nodes;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** A node, with the replicas that it has or is getting. */
final class PlannedNode {
    /** A replica that is not lost anyway leaves this part of its new disk free. */
    private static final int SPARE_PARTS = 10;

    /** With no more than so many hundredths of the whole disk free, a node's replicas go elsewhere. */
    private static final int FREE_IF_OVERFULL = 10;

    /** They go only to a disk that then has more than so many free, so that none has to pass them on. */
    private static final int FREE_IF_ROOMY = 15;

    final NodeRef ref;
    final Standing.Stage stage;
    final boolean isDead;

    /** Whether it can be given a replica now. */
    boolean takes;

    int incoming;
    private final long capacity;
    private final Map<String, Long> weights = new HashMap<>();
    private final Map<String, Integer> counts = new HashMap<>();
    private long weight;
    private long free;

    /** With what other programs have on it. Nodes that share a disk are equally full by this, so none relieves another. */
    private final long wholeDisk;

    /** What will be free once the replicas that are leaving have left, and if none arrives. */
    private long freeAfterDepartures;

    PlannedNode(SiteSurvey survey, NodeRef ref, boolean isDead) {
        Optional<NodeCalls.Report> report = survey.reportOf(ref);
        this.ref = ref;
        this.stage = survey.stageOf(ref);
        this.isDead = isDead;
        this.takes = stage.takesReplicas()
                && report.filter(it -> !it.hasFailedDisk() && !it.isStopping() && !it.isRemoved())
                        .isPresent();
        this.free = report.map(NodeCalls.Report::freeBytes).orElse(0L);
        this.freeAfterDepartures = free;
        this.wholeDisk = report.map(NodeCalls.Report::diskBytes).orElse(0L);
        this.capacity =
                Math.max(1, free + report.map(NodeCalls.Report::usedBytes).orElse(0L));
    }

    boolean isLeaving() {
        return stage.isLeaving() || isDead;
    }

    void add(String placement, long more) {
        weight += more;
        weights.merge(placement, more, Long::sum);
        counts.merge(placement, Long.signum(more), Integer::sum);
    }

    /** The placement's replicas for each byte of its disk, with so many more. */
    double density(String placement, double more) {
        return (counts.getOrDefault(placement, 0) + more) / capacity;
    }

    void expect(long bytes) {
        free -= bytes;
        incoming++;
    }

    boolean hasRoom(long bytes, boolean isUrgent) {
        return bytes <= (isUrgent ? roomForTheLost() : free - capacity / SPARE_PARTS);
    }

    /** What it can take of replicas that are missing. */
    long roomForTheLost() {
        return free - capacity / SPARE_PARTS / 2;
    }

    void expectToLose(long bytes) {
        freeAfterDepartures += bytes;
    }

    /** Whether one more of its replicas should leave for want of room. */
    boolean needsRelief() {
        return takes && !isLeaving() && wholeDisk > 0 && freeAfterDepartures <= wholeDisk / 100 * FREE_IF_OVERFULL;
    }

    boolean wouldNeedRelief(long more) {
        return wholeDisk > 0 && free - more <= wholeDisk / 100 * FREE_IF_OVERFULL;
    }

    /** A node of an earlier release does not say how full its whole disk is, so it relieves nobody. */
    boolean staysRoomy(long more) {
        return wholeDisk > 0 && free - more > wholeDisk / 100 * FREE_IF_ROOMY;
    }

    boolean holds(String placement) {
        return weights.getOrDefault(placement, 0L) > 0;
    }

    /** The part of its disk that the placement would take, with so much more. */
    double fill(String placement, double more) {
        return (weights.getOrDefault(placement, 0L) + more) / capacity;
    }

    double fill(double more) {
        return (weight + more) / capacity;
    }
}
