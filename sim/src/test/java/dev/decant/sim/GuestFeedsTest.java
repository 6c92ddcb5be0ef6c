package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

/** A feed of east has yet to read the log of other sites' replicas, which its table has left. */
class GuestFeedsTest {
    private static final String STORY = """
            deploy east,west,north
            add far@cold in %s
            create far/1
            await table
            feed
            %s
            put k 1
            wait 30s
            move hot/1 as home retain 0s
            await home purged
            %s
            wait 1m
            changes
            """;
    private static final String EXPIRED = "refused: feed-expired";

    @Test
    void itLearnsThatTheLogIsLost() {
        assertThat(tell("west", "", "lose-disks cold in west"))
                .doesNotContain(Story.BROKEN)
                .contains(EXPIRED);
    }

    @Test
    void itOutlastsOneLostDisk() {
        assertThat(tell("west", "", "node west-cold1 empty,recover"))
                .doesNotContain(Story.BROKEN)
                .contains("k=1");
    }

    @Test
    void itLearnsThatItsNextHostLacksPartOfTheLog() {
        assertThat(tell(
                        "west,north",
                        "wire west-cold* north-cold* ping,pull refused\nwire north-cold* west-cold* ping,pull refused",
                        "cut west\nretire west\nunwire"))
                .doesNotContain(Story.BROKEN)
                .contains(EXPIRED);
    }

    @Test
    void itOutlastsAHostWhoseSuccessorHasTheLog() {
        assertThat(tell("west,north", "", "cut west\nretire west"))
                .doesNotContain(Story.BROKEN)
                .contains("k=1");
    }

    @Test
    void itOutlastsTheDisksOfAHostThatGetsTheLogBack() {
        assertThat(tell("west,north", "", "lose-disks cold in west"))
                .doesNotContain(Story.BROKEN)
                .contains("k=1");
    }

    @Test
    void itLearnsThatTheLastOfTwoSitesHasLostTheLog() {
        String told = tell("west,north", "", "cut north\nretire north\nwait 1m\nlose-disks cold in west");

        assertThat(told).doesNotContain(Story.BROKEN).contains(EXPIRED);
    }

    private static String tell(String hosts, String before, String after) {
        return SafeguardRemover.all().tell(STORY.formatted(hosts, before, after), 1, null);
    }
}
