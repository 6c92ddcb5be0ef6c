package dev.decant.upgrade.steps;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Placement;
import dev.decant.server.FoundingPlan;
import dev.decant.store.format.NodeRef;
import java.util.List;
import org.junit.jupiter.api.Test;

class PlacementMapTest {
    private final PlacementMap map = new PlacementMap(new FoundingPlan(
            "main",
            List.of(new FoundingPlan.Planned("hot", "main", false), new FoundingPlan.Planned("cold", "main", true)),
            List.of(new NodeRef("n", "east", "main", "", "127.0.0.1:7000"))));

    @Test
    void aPlacementGoesByItsShortNameAndElseByItsRing() {
        assertThat(map.nameOf("hot@stock")).contains("hot@main");
        assertThat(map.nameOf("logs@main")).contains("logs@main");
        assertThat(map.nameOf("logs@stock")).isEmpty();
    }

    @Test
    void addedAndClosedPlacementsStaySo() {
        List<Placement> old = List.of(
                open("cold@main"),
                open("logs@main"),
                open("cold@main").close(),
                open("hot@stock").close());
        assertThat(map.wanted(old, List.of("forgotten@main", "hot@stock")))
                .extracting(it -> it.name() + (it.closed() ? " closed" : ""))
                .containsExactly("cold@main closed", "forgotten@main closed", "hot@main", "logs@main");
    }

    @Test
    void onlyAPlacementThatIsClosedAndEmptyMayHaveNowhereToGo() {
        assertThat(map.wanted(List.of(open("logs@stock").close()), List.of())).hasSize(2);
        assertThatThrownBy(() -> map.wanted(List.of(open("logs@stock").close()), List.of("logs@stock")))
                .hasMessageContaining("placement logs has nowhere to go");
        assertThatThrownBy(() -> map.wanted(List.of(open("logs@stock")), List.of()))
                .hasMessageContaining("ring stock");
    }

    private static Placement open(String name) {
        return new Placement(name, false, false, List.of());
    }
}
