package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.World;
import dev.decant.sim.store.Backend;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogAtRestTest {
    private static final MetadataPartition NEWS = MetadataPartition.everywhere("polled");

    private final World world = StoreWorld.founded(1, SimulatedStore.Shape.of(3, StoreLimits.STANDARD), "east", "west");
    private final SimulatedStore store = world.nodes();
    private final MetadataStore poller = store.clientIn(0).metadata();

    @Test
    void aPollThatWouldFindNothingNewAsksNobody() {
        settlePolls();
        List<String> calls = new ArrayList<>();
        store.network().intercept(exchange -> {
            String call = exchange.call().toString();
            return (call.contains("polled") || call.contains("watch-lines")) && !calls.add(call);
        });

        for (int i = 0; i < 100; i++) {
            assertThat(poll()).isEmpty();
            world.runFor(ofMillis(100));
        }

        assertThat(calls).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void aPollHearsOfAnotherProcesssWriteBesideASilentReplica(int silent) {
        settlePolls();
        store.nodesOf(Backend.CATALOG, 0)
                .get(silent)
                .machine()
                .pause(ofSeconds(60).toNanos());

        world.await(store.clientIn(0).metadata().write(NEWS, List.of(new MetadataRow("k", 1, new byte[0]))));
        world.runFor(ofMillis(20));

        assertThat(poll()).extracting(MetadataRow::key).containsExactly("k");
    }

    @Test
    void aWriteReachesAnotherSitesPollLongBeforeALazyStreamWouldSpeak() {
        settlePolls();
        MetadataStore writer = store.clientIn(1).metadata();
        for (int i = 1; i <= 10; i++) {
            world.await(writer.write(NEWS, List.of(new MetadataRow("k" + i, 1, new byte[0]))));
            world.runFor(ofMillis(300));
            assertThat(poll()).hasSize(i);
        }
    }

    @Test
    void aNewClusterWaitsOutNoLease() {
        assertThat(store.unready()).isEmpty();
        assertThat(world.timeline().now()).isLessThan(store.shape().lease().toNanos());
    }

    @Test
    void foundingAgainDoesNotSpareASiteThatHasLostItsDisksTheLease() {
        List<SimulatedNode> emptied = store.nodesOf(Backend.CATALOG, 0);
        emptied.forEach(SimulatedNode::empty);
        emptied.forEach(SimulatedNode::restart);
        store.found();

        assertThat(world.runUntil(
                        () -> emptied.stream().anyMatch(it -> it.node().report().isReady()),
                        store.shape().lease()))
                .isFalse();
        assertThat(world.runUntil(() -> store.unready().isEmpty(), ofSeconds(30)))
                .isTrue();
    }

    private void settlePolls() {
        for (int i = 0; i < 5; i++) {
            poll();
            world.runFor(ofMillis(100));
        }
    }

    private List<MetadataRow> poll() {
        return world.await(poller.poll(NEWS, "", 100));
    }
}
