package dev.decant.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PausesTest {
    private static final OrderRank RANK = new OrderRank("1".repeat(OrderRank.KEY_LENGTH));

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1               | true  | false
            1 2             | false | false
            1 2 3           | true  | false
            4097            | true  | true
            4097 4098       | false | false
            4097 4099       | true  | false
            4097 8192       | false | false
            1 4097          | true  | true
            1 4097 10241    | true  | false
            1 10241 10242   | false | false
            4097 8192 12289 | true  | true
            """)
    void theCountsOfTheLastReleaseMeanWhatTheyMeant(String counts, boolean paused, boolean byBatch) {
        List<Fact> facts = toggles(counts);
        assertThat(of(facts).isPaused()).isEqualTo(paused);
        assertThat(of(facts).isPausedByBatch()).isEqualTo(byBatch);

        facts.addAll(of(facts).resumeByHand());
        assertThat(of(facts).isPaused()).isFalse();
    }

    @Test
    void aBatchGoesOnFromTheWishThatTheLastReleaseStored() {
        List<Fact> facts = toggles("4097 8192 12289");
        assertThat(of(facts).followBatch(3, true)).isEmpty();

        facts.addAll(of(facts).followBatch(4, false));
        assertThat(of(facts).isPaused()).isFalse();
    }

    /** Operators and a batch steer in two sites, which hear of some of each other's facts now and then. */
    @Property(seed = "1")
    void aPauseByHandStandsUntilAResumeHasSeenIt(@ForAll Random random) {
        List<List<Fact>> sites = List.of(new ArrayList<>(), new ArrayList<>());
        List<Fact> unseen = new ArrayList<>();
        int wish = 0;
        for (int step = 0; step < 16; step++) {
            int site = random.nextInt(2);
            List<Fact> here = sites.get(site);
            switch (random.nextInt(4)) {
                case 0 -> {
                    List<Fact> pause = of(here).pauseByHand(random.nextLong());
                    here.addAll(pause);
                    unseen.addAll(pause);
                }
                case 1 -> {
                    here.addAll(of(here).resumeByHand());
                    unseen.removeAll(here);
                    assertThat(of(here).isPaused()).isFalse();
                }
                case 2 -> {
                    wish++;
                    here.addAll(of(here).followBatch(wish, wish % 2 == 1));
                }
                default ->
                    sites.get(1 - site).stream()
                            .filter(it -> random.nextBoolean())
                            .forEach(here::add);
            }
            if (!unseen.isEmpty() || wish % 2 == 0) {
                assertThat(of(sites.stream().flatMap(List::stream).toList()).isPaused())
                        .isEqualTo(!unseen.isEmpty());
            }
        }
    }

    @Test
    void aBatchLiftsOnlyItsOwnPause() {
        List<Fact> facts =
                new ArrayList<>(List.of(new Fact.SteeredByBatch(RANK, 1, true), new Fact.Paused(RANK, "own")));
        facts.addAll(of(facts).liftPauseOfBatch());

        assertThat(of(facts).standing()).containsExactly("own");
    }

    @Test
    void aResumeByHandLiftsNoLaterPauseOfItsBatch() {
        List<Fact> facts = new ArrayList<>(List.of(new Fact.SteeredByBatch(RANK, 1, true)));
        facts.addAll(of(facts).resumeByHand());
        facts.addAll(of(facts).followBatch(3, true));

        assertThat(of(facts).isPausedByBatch()).isTrue();
    }

    private static List<Fact> toggles(String counts) {
        return Arrays.stream(counts.split(" "))
                .<Fact>map(count -> new Fact.Toggled(RANK, Integer.parseInt(count)))
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static Pauses of(List<Fact> facts) {
        return Pauses.of(RANK, facts);
    }
}
