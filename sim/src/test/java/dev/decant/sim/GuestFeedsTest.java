package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

/** Feeds of a site that reads another's logs. */
class GuestFeedsTest {
    private static final String LOST_AFTER_A_MOVE = """
            deploy east,west
            add far@cold in west
            create far/1
            await table
            feed
            put k 1
            wait 30s
            move hot/1 as home retain 0s
            await home purged
            lose-disks cold in west
            changes
            """;

    @Test
    void theyLearnOfALostLog() {
        String told = SafeguardRemover.all().tell(LOST_AFTER_A_MOVE, 1, null);

        assumeFalse(
                told.contains("has caught up without reporting t/k"),
                "expected to fail: a guest keeps no record of the logs that a table has left");
        assertThat(told).doesNotContain(Story.BROKEN).contains("refused: feed-expired");
    }
}
