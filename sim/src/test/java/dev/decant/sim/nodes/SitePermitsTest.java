package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.store.call.PermitCalls.Draw;
import dev.decant.store.catalog.SitePermits;
import dev.decant.store.port.StoreLimits;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SitePermitsTest {
    private static final int SERVERS = 4;
    private static final int RATE = 2;

    private final World world = StoreWorld.founded(1, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), "east");
    private final Deployment deployment =
            new Deployment(world, new Deployment.Shape(SERVERS, 1, ofSeconds(10), Limits.STANDARD)).ready();
    private final Map<Object, SitePermits> permits = new HashMap<>();

    @Test
    void withoutACounterTheServersTogetherKeepToTheRate() {
        assertThat(drawFor(10)).isBetween(10L * RATE - 2, 12L * RATE);
        world.nodes().nodesOf("catalog", 0).forEach(SimulatedNode::kill);
        drawFor(2);

        assertThat(drawFor(20)).isBetween(20L * RATE - SERVERS, 20L * RATE + SERVERS);
    }

    private long drawFor(int seconds) {
        long end = world.timeline().now() + ofSeconds(seconds).toNanos();
        long given = 0;
        while (world.timeline().now() < end) {
            given += world
                    .await(Async.map(
                            deployment.servers(),
                            server -> server.ask(role -> permits.computeIfAbsent(
                                            role, first -> new SitePermits(deployment.clientOf(role)))
                                    .draw(new Draw("token", RATE, 0, 0, 1, 0)))))
                    .stream()
                    .mapToLong(it -> it.permits())
                    .sum();
            world.runFor(ofMillis(50));
        }
        return given;
    }
}
