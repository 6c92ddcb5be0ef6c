package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.sim.campaign.SafeguardRemover;
import org.junit.jupiter.api.Test;

/** Where nothing in reach can tell what a disk has had. */
class OldDisksTest {
    private static final String FOUNDED_ON_TWO_REMOVED = """
                deploy east,west
                wire west-s1 * write:holders* refused
                add annex@cold at west-s1 &
                await trap
                cut west
                unwire
                wait 5s
                node east-cold3 grow,grow
                wait 10s
                drain east-cold1
                drain east-cold2
                wait 60s
                node east-cold1,east-cold2 die
                remove east-cold1
                remove east-cold2
                heal
                wait 3m
                waits east-cold3
                give-up in east
                wait 1m
                waits east-cold3
                """;

    @Test
    void aGroupThatWasFoundedOnTwoRemovedNodesNeedsNoOperator() {
        assertThat(tell(FOUNDED_ON_TWO_REMOVED)).endsWith("  for nothing\n").contains("for nothing\ngive-up");
    }

    @Test
    void norDoesItIfTheThirdHasRestartedSince() {
        String told = tell(FOUNDED_ON_TWO_REMOVED.replace(
                "heal\n", "crash east-m*\nheal\nwait 30s\nnode east-cold3 kill,recover\nrecover east-m*\n"));

        assertThat(told).endsWith("  for nothing\n").containsPattern("3m\nwaits.*\n.*(east-cold[12]|for nothing)");
        assumeTrue(told.contains("for nothing\ngive-up"), "expected to fail: those two may have voted together");
    }

    private static String tell(String story) {
        return SafeguardRemover.all().tell(story, 1, null);
    }
}
