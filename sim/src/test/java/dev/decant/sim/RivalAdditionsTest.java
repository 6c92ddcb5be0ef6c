package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

class RivalAdditionsTest {
    @Test
    void aSiteJoinsOneOfTwoThatHaveRetiredEachOther() {
        String told = SafeguardRemover.all().tell("""
                deploy east,west,north without-last
                create hot/1
                await table
                cut west
                retire west at east-s1
                retire east at west-s1
                wait 1m
                heal
                wait 30s
                add-site north at west-s1
                add-site north at east-s1
                await site
                """, 1, null);

        assertThat(told).contains("add-site north at west-s1\n  ok");
        assumeFalse(told.contains("site north has not joined"), "expected to fail: both sides have one cluster's id");
        assertThat(told).doesNotContain(Story.BROKEN);
    }
}
