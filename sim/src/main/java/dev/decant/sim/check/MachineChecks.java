package dev.decant.sim.check;

import dev.decant.sim.World;
import dev.decant.sim.nodes.DiskImage;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.store.catalog.NodeRegister;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import java.util.List;
import java.util.stream.Stream;

/** What has to become of nodes that were replaced, drained or removed, once faults have ended. */
record MachineChecks(World world) {

    /** A complaint, or empty. */
    String unsettled(List<String> sites) {
        return sites.stream()
                .map(world.sites()::indexOf)
                .flatMap(site -> Stream.concat(leftovers(site), stragglers(site)))
                .findFirst()
                .orElse("");
    }

    private Stream<String> leftovers(int site) {
        return world.nodes().trios().all().stream()
                .filter(it -> it.site() == site)
                .flatMap(trio -> trio.members().stream().filter(trio::isSuperseded))
                .filter(it -> !it.folder().image().equals(DiskImage.EMPTY))
                .map(it -> it + " has been replaced, and still has its folder");
    }

    /** A node may stay on its way for ever beside a dead one, or if its replicas have nowhere to go. */
    private Stream<String> stragglers(int site) {
        // A new one, as each command is: one that has been idle may know only nodes that are gone.
        StoreClient client = world.nodes().clientIn(site);
        NodeRegister.Standings standings = world.await(client.nodes().standings());
        List<NodeRef> open = world.await(client.nodes().open());
        return world.nodes().nodes().stream()
                .filter(node ->
                        node.site() == site && standings.of(node.self()).stage().isPassing() && !node.isDead())
                .filter(node -> open.contains(node.self())
                        || standings.of(node.self()).stage().isLeaving())
                .filter(node -> {
                    List<SimulatedNode> ring = world.nodes().nodesOf(node.self().ring(), site);
                    return ring.stream()
                                    .noneMatch(it -> it.isDead()
                                            && !standings.of(it.self()).stage().isLeaving())
                            && ring.stream()
                                            .filter(it -> open.contains(it.self()))
                                            .count()
                                    >= Group.FULL_SEATS;
                })
                .map(node -> node + " is still " + standings.of(node.self()).stage());
    }
}
