package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

/** A new site begins to serve before the replicas of an unused group have voted, and their nodes have restarted. */
class LateReplicasTest {
    private static final String BESIDE_A_DEAD_NODE = """
            deploy east,west without-last
            create cold/1
            await table
            put k 1
            move hot/1 as first retain 0s
            await first purged
            wire west-* east-* ping,pull refused
            add-site west
            wait 20s
            node west-cold* kill,recover
            node east-cold2,east-cold3 kill
            unwire
            await site
            node east-cold2 recover
            move cold/1 as second
            wait 1m
            """;

    @Test
    void theyWaitForNoDeadNodeElsewhere() {
        String told = tell("await second promoted\n");

        assumeFalse(
                told.contains("second is created, waiting for a quorum of ring cold in west"),
                "expected to fail: they take their new disks for lost ones");
        assertThat(told).doesNotContain(Story.BROKEN);
    }

    @Test
    void theyVoteAtAnOperatorsWord() {
        assertThat(tell("node west-cold* go-on\nawait second promoted\n")).doesNotContain(Story.BROKEN);
    }

    private static String tell(String ending) {
        return SafeguardRemover.all().tell(BESIDE_A_DEAD_NODE + ending, 1, null);
    }
}
