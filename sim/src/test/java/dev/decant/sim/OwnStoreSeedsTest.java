package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.campaign.Seeds;
import dev.decant.sim.campaign.Simulator;
import dev.decant.sim.campaign.StoreKind;
import dev.decant.sim.campaign.Summary;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class OwnStoreSeedsTest {
    private static final String REPLAY = "replay with ./decant lab sim --store own --seeds SEED --trace";

    @Test
    void everyPromiseHoldsInAFewRuns() throws Exception {
        assertThat(SeedsTest.run(StoreKind.OWN, new Seeds(1, 30)).failures())
                .as(REPLAY)
                .isEmpty();
    }

    @Test
    @Tag("slow")
    void everyPromiseHoldsAndEveryRarePathIsTaken() throws Exception {
        Summary summary = SeedsTest.run(StoreKind.OWN, new Seeds(1, 300));
        assertThat(summary.failures()).as(REPLAY).isEmpty();
        assertThat(summary.neverReached()).isEmpty();
        assertThat(summary.moves()).isGreaterThan(1_000);
    }

    @Test
    @Tag("slow")
    void anotherJvmPlaysTheSameRuns() throws Exception {
        SeedsTest.assertAnotherJvmAgrees(StoreKind.OWN, new Seeds(1, 12));
    }

    @Test
    void tellingARunDoesNotChangeIt() {
        assertThat(SafeguardRemover.all().run(4, StoreKind.OWN, new Simulator.Reader(line -> {}, true)))
                .isEqualTo(SafeguardRemover.all().run(4, StoreKind.OWN, null));
    }
}
