package dev.decant.protocol.sites;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.sites.SiteFact.Stage;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteFactsTest {
    /** Each site was told to retire another before it had heard of the other orders. */
    private static final SiteFacts IN_A_CIRCLE = new SiteFacts(
            "east",
            List.of("east", "north", "west"),
            List.of(
                    new SiteFact("east", Stage.AGREED, List.of("west")),
                    new SiteFact("north", Stage.AGREED, List.of("east")),
                    new SiteFact("west", Stage.AGREED, List.of("north"))));

    @Test
    void retirementsInACircleEndUnasked() {
        assertThat(IN_A_CIRCLE.retired()).isEmpty();
        SiteFacts agreed = IN_A_CIRCLE.with(List.of(IN_A_CIRCLE.next().orElseThrow()));
        SiteFacts fenced = agreed.with(List.of(agreed.next().orElseThrow()));

        assertThat(fenced.retired()).containsExactly("north", "west");
        for (String other : List.of("north", "west")) {
            assertThat(new SiteFacts(other, fenced.all(), IN_A_CIRCLE.facts()).next())
                    .isEmpty();
        }
    }

    @Test
    void aSiteThatNoOperatorHasNamedIsNeverGivenUp() {
        SiteFacts outvoted = new SiteFacts(
                "east",
                IN_A_CIRCLE.all(),
                List.of(
                        new SiteFact("east", Stage.AGREED, List.of("west")),
                        new SiteFact("west", Stage.AGREED, List.of("east"))));

        assertThat(outvoted.next()).isEmpty();
        assertThat(outvoted.with(List.of(new SiteFact("north", Stage.AGREED, List.of("east"))))
                        .next())
                .isEmpty();
    }

    @Test
    void aNewSiteNeverGoesBeforeTheFirstThatRemains() {
        SiteFacts facts = added(new SiteFacts("west", List.of("east", "west"), List.of()), "west");
        facts = facts.with(List.of(facts.agreeTo(List.of("east"))));
        facts = facts.with(List.of(facts.next().orElseThrow()));
        assertThat(facts.retired()).containsExactly("east");

        assertThat(added(facts, "north").all()).containsExactly("east", "west", "north");
    }

    private static SiteFacts added(SiteFacts before, String site) {
        SiteFacts facts = before;
        for (Stage stage : List.of(Stage.ADDED, Stage.COUNTED, Stage.ACTIVE)) {
            facts = facts.with(List.of(facts.reaching(site, stage)));
            assertThat(facts.all()).endsWith(site);
        }
        return facts;
    }

    @Test
    void anOperatorEndsThemByRetiringTheAwaitedSiteToo() {
        assertThat(IN_A_CIRCLE.awaited()).containsExactly("north");
        SiteFacts agreed = IN_A_CIRCLE.with(List.of(IN_A_CIRCLE.agreeTo(List.of("north"))));
        SiteFacts fenced = agreed.with(List.of(agreed.next().orElseThrow()));
        assertThat(fenced.retired()).containsExactly("north", "west");
    }
}
