package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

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
        assertThat(told).contains("add-site north at east-s1\n  refused: invalid-site");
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

        assertThat(told).doesNotContain("table-not-found", Story.BROKEN);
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

        assertThat(told).endsWith("sites at east-s1\n  east\n").doesNotContain(Story.BROKEN);
    }

    @Test
    void nodesThatAreConfiguredForNeitherSideJoinNeither() {
        String told = tell("""
                add-site north unprepared at west-s1
                add-site north unprepared at east-s1
                """);

        assertThat(told).contains("west-s1\n  refused: invalid-site").endsWith("east-s1\n  refused: invalid-site\n");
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
