package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group's line in the index may get out of a site before its record does. */
class LostGroupTest {
    private final StoreWorld store = new StoreWorld(1, "east", "west");

    @Test
    void itIsAwaitedOnlyUntilItsSiteIsRetired() {
        StoreClient east = store.world().nodes().operator().clientIn(0);
        List<Long> whole = store.world().await(east.directory().groupIds());
        store.world().backend().cutOff(1, true, true);
        MetadataRow line = new MetadataRow(Group.nameOf(0xed004d495104e1L), 1, new byte[0]);
        store.world().await(east.metadata().write(MetadataPartition.everywhere("groups"), List.of(line)));
        for (int tries = 0; tries < 2; tries++) {
            assertThatThrownBy(() -> store.ask(role -> role.feeds().create("f", "")))
                    .hasMessageContaining("to hear of group");
            assertThatThrownBy(() ->
                            store.world().await(east.directory().groupIds().thenCompose(east.directory()::groups)))
                    .hasMessageContaining("to hear of group");
        }

        store.ask(role -> role.sites().retire(List.of("west")).thenApply(ordered -> true));
        store.world().runFor(ofMinutes(1));

        assertThat(store.ask(role -> role.feeds().create("f", "")).name()).isEqualTo("f");
        assertThat(store.world().await(east.directory().groupIds())).isEqualTo(whole);
        SimulatedNode spare = store.world().nodes().addNode("east", "hot");
        store.ask(role -> role.nodes().add(spare.self()).thenCompose(role.nodes()::order));
        store.world().runFor(ofMinutes(1));
        assertThat(spare.node().replicas()).isNotEmpty();
    }
}
