package dev.decant.sim.run;

import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.store.format.Group;
import dev.decant.store.format.NodeRef;
import java.time.Duration;
import java.util.List;

/** Operators add the site that the cluster was founded without, often two at once, of whom one names no nodes, until one of them is told that it is done. */
final class SiteAdditions {
    private static final Duration TRY_EVERY = Duration.ofSeconds(5);

    private final Deployment deployment;
    private final World world;
    private final String site;
    private final List<NodeRef> nodes;
    private boolean isAdded;

    SiteAdditions(Deployment deployment) {
        this.deployment = deployment;
        world = deployment.world();
        site = world.sites().get(world.sites().size() - 1);
        // The other sites' small rings may grow before the call, and then get groups of more replicas.
        for (String ring : world.placements()) {
            while (world.nodes().nodesOf(ring, world.sites().size() - 1).size() < Group.FULL_SEATS) {
                world.nodes().addNode(site, ring);
            }
        }
        nodes = world.nodes().refsIn(site);
    }

    void start() {
        world.timeline().after(world.random().between(Duration.ofSeconds(1), Duration.ofSeconds(30)), this::add);
    }

    private void add() {
        for (int rivals = isAdded ? 0 : world.random().oneOf(1, 2); rivals > 0; rivals--) {
            var server = world.random()
                    .pick(deployment.serversOf(
                            world.random().nextInt(world.sites().size() - 1)));
            world.nodes().prepareLatecomerFor(server.site());
            List<NodeRef> given = rivals == 1 ? nodes : List.of();
            Async.whenEnded(server.ask(role -> role.siteCommands().add(site, given, false)), (added, failure) -> {
                // A call without nodes also succeeds if it has found none, and the site is then only expected.
                isAdded |= failure == null && !given.isEmpty();
                world.trace()
                        .note(
                                server,
                                () -> "  ADD SITE " + site + " -> "
                                        + (failure == null ? "accepted" : failure.getMessage()));
            });
        }
        if (!isAdded) {
            world.timeline().after(TRY_EVERY.toNanos(), this::add);
        }
    }
}
