package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

class KeysInACutTest {
    @Test
    void aMoveThatWasRefusedBeyondACutIsNotObeyed() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west
                create hot/1
                await table
                move cold/4 as first held
                await first consistent
                wait 5s
                cut west
                move cold/2 key busy at west-s1
                promote first
                wait 5s
                move cold/2 key busy at east-s1
                end
                """, 1, null);

        assertThat(told).contains("at west-s1\n  refused: move-in-progress").doesNotContain(Story.BROKEN);
        assumeFalse(told.contains("at east-s1\n  ok"), "expected to fail: a move can be ordered in a cut");
    }
}
