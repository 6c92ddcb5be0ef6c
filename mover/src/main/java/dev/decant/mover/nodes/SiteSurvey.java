package dev.decant.mover.nodes;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One site's nodes and groups, as of one look. It only guides the choice of successors, any of which is safe.
 *
 * @param reports of the nodes that have answered, by name
 * @param groups those with replicas in the site, the catalog's too
 */
public record SiteSurvey(
        String site,
        List<NodeRef> nodes,
        NodeRegister.Standings standings,
        Map<String, NodeCalls.Report> reports,
        List<Group> groups) {

    public Standing.Stage stageOf(NodeRef node) {
        return standings.of(node).stage();
    }

    public Optional<NodeCalls.Report> reportOf(NodeRef node) {
        return Optional.ofNullable(reports.get(node.name()));
    }

    /** Silent, or with a disk that has failed. */
    public boolean isDown(NodeRef node) {
        return reportOf(node).map(NodeCalls.Report::hasFailedDisk).orElse(true);
    }

    boolean isFull(Holder holder) {
        return reportOf(holder.node())
                .flatMap(it -> it.of(holder.id()))
                .filter(NodeCalls.ReplicaReport::isFull)
                .isPresent();
    }

    /** Whether its node says that it takes room there, if only as a replica that has been replaced. */
    boolean hasFolder(Holder holder) {
        return reportOf(holder.node())
                .filter(it -> it.of(holder.id()).isPresent() || it.replaced().contains(holder.id()))
                .isPresent();
    }

    /** As they describe themselves. One that names no rack keeps that with which it was added. */
    List<NodeRef> inOtherRacks() {
        return nodes.stream()
                .flatMap(listed -> reportOf(listed)
                        .map(NodeCalls.Report::node)
                        .filter(it -> it.name().equals(listed.name())
                                && !it.rack().isEmpty()
                                && !it.rack().equals(listed.rack()))
                        .stream())
                .toList();
    }

    /** It answers, and is still listed as not heard from. */
    boolean hasJustArrived(NodeRef node) {
        return stageOf(node) == Standing.Stage.EXPECTED
                && reportOf(node)
                        .filter(it -> it.node().site().equals(node.site()))
                        .isPresent();
    }

    public boolean votes(Holder holder) {
        return !stageOf(holder.node()).isRemoved()
                && reportOf(holder.node())
                        .filter(it -> it.isReadyIn(holder.id()))
                        .isPresent();
    }

    public boolean hasVoter(Group group, int seat) {
        return group.candidatesIn(site).stream().anyMatch(it -> it.seat() == seat && votes(it));
    }

    public long voters(Group group) {
        return group.candidatesIn(site).stream()
                .filter(this::votes)
                .mapToInt(Holder::seat)
                .distinct()
                .count();
    }

    /** Whether the seat's neighbours between them have every write that was acknowledged. */
    public boolean othersVote(Group group, int seat) {
        return group.seats() > 1 && voters(group) - (hasVoter(group, seat) ? 1 : 0) == group.seats() - 1;
    }

    /** Whether the seat's holder is too full to join, and so is each neighbour that does not vote. Waiting would mend none of them. */
    boolean waitsOnlyForRoom(Group group, int seat) {
        return isTooFullToJoin(group.admitted(site, seat))
                && group.latestIn(site).stream()
                        .allMatch(it -> it.seat() == seat || hasVoter(group, it.seat()) || isTooFullToJoin(it));
    }

    private boolean isTooFullToJoin(Holder holder) {
        return reportOf(holder.node())
                .filter(it -> it.isTooFullToJoin(holder.id()))
                .isPresent();
    }

    /**
     * Whether it is a first holder, and both neighbours answer that they know no term of it. It could have voted only after each had
     * synced one. Two emptied disks would say the same, so this counts only for a node that had been found to hold nothing. One neighbour will do if it cannot have forgotten anything. */
    boolean isUnmet(Group group, Holder holder) {
        if (Group.isCatalog(group.id()) || holder.id().rank() != 0 || group.seats() != Group.FULL_SEATS) {
            return false;
        }
        List<NodeCalls.ReplicaReport> denials = IntStream.range(0, group.seats())
                .filter(seat -> seat != holder.seat())
                .mapToObj(seat -> group.admitted(site, seat))
                .flatMap(witness -> reportOf(witness.node()).flatMap(it -> it.of(witness.id())).stream())
                .filter(it -> it.unmet().contains(holder.seat()))
                .toList();
        return denials.size() == group.seats() - 1
                || denials.stream().anyMatch(it -> it.isFirstRun() && it.id().rank() == 0);
    }

    /** Whether its node answers, and does not show it. */
    boolean isUnknownToItsNode(Holder holder) {
        return reportOf(holder.node())
                .filter(it -> it.of(holder.id()).isEmpty())
                .isPresent();
    }

    /** The groups in which the node may be voting, or is named to. */
    public List<Group> groupsOn(NodeRef node) {
        return groups.stream()
                .filter(it -> holdersOn(node, it).findAny().isPresent())
                .toList();
    }

    public Stream<Holder> holdersOn(NodeRef node, Group group) {
        return group.holders().stream()
                .filter(it -> it.node().name().equals(node.name()) && !group.isSuperseded(it.id()));
    }

    /** As it would be after an operator's order. The node need not be listed yet. */
    SiteSurvey with(NodeRef node, Standing.Stage stage) {
        Map<String, Standing> changed = new HashMap<>(standings.byNode());
        changed.put(node.name(), standings.of(node).ordered(stage));
        return new SiteSurvey(
                site,
                Stream.concat(nodes.stream(), Stream.of(node)).distinct().toList(),
                new NodeRegister.Standings(changed),
                reports,
                groups);
    }

    /** Those nodes are given nothing, and keep what they hold. */
    SiteSurvey without(Set<String> names) {
        return new SiteSurvey(
                site, nodes.stream().filter(it -> !names.contains(it.name())).toList(), standings, reports, groups);
    }

    SiteSurvey withHolders(List<Holder> more) {
        return new SiteSurvey(
                site,
                nodes,
                standings,
                reports,
                groups.stream()
                        .map(group -> group.merge(more.stream()
                                .filter(it -> it.id().group() == group.id())
                                .toList()))
                        .toList());
    }
}
