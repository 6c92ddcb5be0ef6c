package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

/** What an old disk does where nothing in reach can tell its age. Each is expected to fail. */
class OldDisksTest {
    @Test
    void oneThatHearsNoVoucherSavesNoErasedDocument() {
        String told = tell("""
                deploy east,west
                create hot/1
                await table
                move cold/1 as first retain 1h
                await first promoted
                put k 1
                wait 1s
                node east-hot3 copy
                delete k
                expire first
                await first purged
                wait 10s
                move cold/2 as collection collect 5s
                await collection erased
                wire east-hot3 *-hot* records refused
                node east-hot3 put-back,recover
                await event stragglers-purged
                get k
                seen doubted-rows-kept
                """);

        assertThat(told).contains("get k\n  not found").doesNotContain(Story.BROKEN);
        assumeTrue(told.endsWith("  no\n"), "expected to fail: it may be a write's last copy");
    }

    private static String tell(String story) {
        return SafeguardRemover.all().tell(story, 1, null);
    }
}
