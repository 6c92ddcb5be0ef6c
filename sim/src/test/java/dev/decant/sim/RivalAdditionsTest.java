package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.sim.campaign.SafeguardRemover;
import dev.decant.sim.story.Story;
import org.junit.jupiter.api.Test;

class RivalAdditionsTest {
    private static final String TWO_CLUSTERS = """
            deploy east,west,north without-last
            create hot/1
            await table
            cut west
            retire west at east-s1
            retire east at west-s1
            wait 1m
            heal
            wait 30s
            """;

    @Test
    void aSiteJoinsOneOfTwoThatHaveRetiredEachOther() {
        String told = tell("""
                add-site north at west-s1
                add-site north at east-s1
                await site
                """);

        assertThat(told).contains("add-site north at west-s1\n  ok");
        assumeFalse(told.contains("site north has not joined"), "expected to fail: both sides have one cluster's id");
        assertThat(told).doesNotContain(Story.BROKEN);
    }

    @Test
    void ifBothAddItAtOnceItDeniesNoTable() {
        String told = tell("""
                add-site north at west-s1
                add-site north at east-s1
                wait 1m
                scan at north-s1
                """);

        assumeFalse(told.contains("table-not-found"), "expected to fail: it shuts both out, and its catalog is empty");
        assertThat(told).doesNotContain(Story.BROKEN);
    }

    @Test
    void norDoesItStopOneOfThem() {
        String told = tell("""
                wire north-* * * refused
                wire * north-* found refused
                add-site north at west-s1
                add-site north at east-s1
                wire north-* west-*,north-* * open
                wait 40s
                unwire
                wait 30s
                sites at east-s1
                """);

        assumeFalse(
                told.endsWith("this site is retired\n"), "expected to fail: east takes the word of west's new site");
        assertThat(told).doesNotContain(Story.BROKEN);
    }

    @Test
    void itJoinsTheOneThatAddsItThoughTheOthersSeedsAnswer() {
        String told = tell("""
                put k 1 at west-s1
                add-site north at west-s1
                await site
                get k at north-s1
                """);

        assertThat(told).endsWith("get k at north-s1\n  1\n");
    }

    @Test
    void theOtherIsThenRefusedAndServesOn() {
        String told = tell("""
                wire north-* east-* * refused
                add-site north at west-s1
                await site
                unwire
                add-site north at east-s1
                wait 1m
                put k 1 at east-s1
                """);

        assertThat(told).endsWith("  refused: invalid-site\nwait 1m\nput k 1 at east-s1\n  ok\n");
    }

    private static String tell(String story) {
        return SafeguardRemover.all().tell(TWO_CLUSTERS + story, 1, null);
    }
}
