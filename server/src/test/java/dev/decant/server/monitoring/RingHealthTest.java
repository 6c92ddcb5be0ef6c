package dev.decant.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.bulk.NodeStatus;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RingHealthTest {
    @ParameterizedTest
    @CsvSource({
        "up, 1",
        "down, 0",
        "up up, 1",
        "up down, 0",
        "up up up, 2",
        "up down up, 1",
        "up down catching-up, 0",
        "down up up down up up, 1",
        "down up down up up up, 0",
        "down up up up up down, 0"
    })
    void anOutageTakesTwoNodesThatShareRows(String states, int failures) {
        var nodes = Stream.of(states.split(" "))
                .map(state -> new NodeStatus("node", "site", state, NodeStatus.Figures.UNKNOWN))
                .toList();

        assertThat(RingHealth.of("ring", nodes).failuresToOutage()).isEqualTo(failures);
    }
}
