package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.campaign.Outcome;
import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Simulator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class WideTest {
    @Test
    @Tag("slow")
    void movesEndAndTheSitesAgreeWhileSomeNodesAreAlwaysDown() {
        Outcome outcome =
                SafeguardRemover.all().widened(new Simulator.Width(2, 300, 2)).run(1, null);

        assertThat(outcome.failure())
                .as("replay with ./decant lab sim --wide 300 --sites 2 --minutes 2 --seeds 1 --trace")
                .isNull();
        assertThat(outcome.moves()).isGreaterThan(50);
        assertThat(outcome.paths()).containsKeys("node-replaced", "node-rebooted", "stragglers-purged");
    }
}
