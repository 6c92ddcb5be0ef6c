package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

/** Where nothing in reach can tell what a disk has had. */
class OldDisksTest {
    @Test
    void oneWhoseVouchersAreAllLostSavesNoErasedDocument() {
        String told = tell("""
                deploy east,west
                create hot/1
                await table
                move cold/1 as first held retain 1h
                await first consistent
                put k 1
                wait 1s
                node east-hot3 copy
                promote first
                await first promoted
                delete k
                expire first
                await first purged
                wait 10s
                move cold/2 as collection collect 5s
                await collection erased
                node *-hot* empty
                node *-hot* recover
                await nodes
                node east-hot3 put-back,recover
                await event stragglers-purged
                get k
                seen doubted-rows-kept
                """);

        assertThat(told).contains("get k\n  not found").doesNotContain(Story.BROKEN);
        assumeTrue(told.endsWith("  no\n"), "expected to fail: it may be a write's last copy");
    }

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
