package dev.decant.mover.nodes;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import java.util.ArrayList;
import java.util.List;

/** One site's replicas of a group, where they are or are going. */
final class PlannedGroup {
    final Group group;
    final List<Holder> latest;

    /** By seat. */
    final List<PlannedNode> nodes = new ArrayList<>();

    /** Of its largest replica. */
    final long bytes;

    /** Its bytes, and some more, since even an empty group will be given tables. */
    long weight;

    /** Whether a successor is on its way. */
    boolean isChanging;

    private final long voters;

    PlannedGroup(SiteSurvey survey, Group group) {
        this.group = group;
        this.latest = group.latestIn(survey.site());
        this.bytes = group.candidatesIn(survey.site()).stream()
                .mapToLong(it -> bytesOf(survey, it))
                .max()
                .orElse(0);
        this.isChanging = latest.stream().anyMatch(it -> !it.admitted());
        this.voters = survey.voters(group);
    }

    static long bytesOf(SiteSurvey survey, Holder holder) {
        return survey.reportOf(holder.node())
                .flatMap(it -> it.of(holder.id()))
                .map(NodeCalls.ReplicaReport::bytes)
                .orElse(0L);
    }

    String placement() {
        return group.placement();
    }

    String ring() {
        return latest.get(0).node().ring();
    }

    /** With fewer than three replicas, none could join without failing requests. */
    boolean canMove() {
        return group.seats() == Group.FULL_SEATS;
    }

    boolean isAtRest() {
        return voters == group.seats() && !isChanging;
    }

    boolean hasAVoter() {
        return voters > 0;
    }

    /** How many of the other seats are in that node's rack. */
    int rackMates(int seat, PlannedNode node) {
        int mates = 0;
        for (int other = 0; other < nodes.size(); other++) {
            mates += other != seat && nodes.get(other).ref.rack().equals(node.ref.rack()) ? 1 : 0;
        }
        return mates;
    }

    /** A node may still be voting in a seat that is going elsewhere. */
    boolean isOpenTo(int seat, PlannedNode node) {
        return !nodes.contains(node)
                && group.holders().stream()
                        .noneMatch(it -> it.seat() != seat
                                && it.node().name().equals(node.ref.name())
                                && it.admitted()
                                && !group.isSuperseded(it.id()));
    }
}
