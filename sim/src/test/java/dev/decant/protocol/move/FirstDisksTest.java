package dev.decant.protocol.move;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.World;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FirstDisksTest {
    private static final Storage MIRROR = new Storage("0123456789abcdef0123456789abcdef", "hot", 16);

    private final World world = new World(1, List.of("east"), Map.of("hot", true));
    private final Ports ports = world.ports(world.boot("mover", "east"), (event, subject, detail) -> {});
    private final FirstDisks disks = new FirstDisks(ports, "t");

    @Test
    void aDiskThatIsLostBetweenTwoTriesDoesNotPassForOneFromBeforeTheFill() {
        Set<String> nodes = world.await(ports.changeLog().replicas(MIRROR)).keySet();
        world.store().ring("hot").logs().setSilent(0, 1, true);
        note();

        world.store().heal();
        world.store().ring("hot").logs().restartNode(0, 0);
        note();

        Set<String> sinceLastTry = world.await(disks.keptBy(MIRROR, nodes));
        Set<String> sinceFill = world.await(disks.keptSinceFillBy(MIRROR, nodes));
        assertThat(sinceLastTry).isEqualTo(nodes).contains("0");
        assertThat(sinceFill).doesNotContain("0", "1").contains("2");
    }

    private void note() {
        world.await(disks.note(MIRROR, () -> CompletableFuture.completedFuture(true)));
    }
}
