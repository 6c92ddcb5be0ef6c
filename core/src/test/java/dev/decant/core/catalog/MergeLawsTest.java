package dev.decant.core.catalog;

import static dev.decant.core.catalog.Orders.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.core.port.Line;
import dev.decant.core.port.Unavailable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** What lets every site hold any subset of the facts, and still agree once all have arrived. */
class MergeLawsTest {
    private static final List<Order> ORDERS = List.of(
            creation(1, 0),
            creation(1, 9),
            move(2, 1),
            move(2, 2),
            backTo(creation(1, 0), 3, 3),
            move(4, 4),
            backTo(move(2, 1), 5, 5));

    @Provide
    Arbitrary<Fact> fact() {
        return Combinators.combine(
                        Arbitraries.of(ORDERS),
                        Arbitraries.of(Step.class),
                        Arbitraries.integers().between(0, 6))
                .as((order, step, kind) -> switch (kind) {
                    case 0 -> confirmed(order, step, "a");
                    case 1 -> new Fact.Released(order.rank());
                    case 2 -> new Fact.Toggled(order.rank(), step.ordinal());
                    case 3 -> new Fact.Waived(order.rank());
                    default -> reached(order, step);
                });
    }

    @Provide
    Arbitrary<List<Fact>> someFacts() {
        return fact().list().ofMaxSize(20);
    }

    @Property
    void neitherOrderNorRepetitionMatters(@ForAll("someFacts") List<Fact> facts, @ForAll Random random) {
        List<Fact> again = new ArrayList<>(facts);
        again.addAll(facts.subList(0, random.nextInt(facts.size() + 1)));
        Collections.shuffle(again, random);
        assertThat(meaning(Facts.of("t", again))).isEqualTo(meaning(Facts.of("t", facts)));
    }

    @Property
    void thePrimarysRankNeverFalls(@ForAll("someFacts") List<Fact> facts, @ForAll("fact") Fact more) {
        Facts before = Facts.of("t", facts);
        if (!before.liveRanks().isEmpty()) {
            assertThat(before.with(more).liveRanks().get(0))
                    .isGreaterThanOrEqualTo(before.liveRanks().get(0));
        }
    }

    @Property
    void onlyAPromotionTakesAStorageOutOfTheLiveSet(@ForAll("someFacts") List<Fact> facts, @ForAll("fact") Fact more) {
        Facts before = Facts.of("t", facts);
        if (!(more instanceof Fact.Reached reached && reached.step().isAtLeast(Step.PROMOTED))) {
            assertThat(before.with(more).view().live())
                    .containsAll(before.view().live());
        }
    }

    @Property
    void whatLiesBelowAPromotionCanBePruned(@ForAll("someFacts") List<Fact> facts) {
        Facts all = Facts.of("t", facts);
        if (!all.liveRanks().isEmpty()) {
            Rank primary = all.liveRanks().get(0);
            Facts pruned = Facts.of(
                    "t",
                    facts.stream().filter(it -> !primary.isAbove(it.rank())).toList());
            assertThat(pruned.view().live()).isEqualTo(all.view().live());
        }
    }

    @Property
    void aFactSurvivesTheLedger(@ForAll("fact") Fact fact) {
        assertThat(Fact.of(fact.toLine())).isEqualTo(fact);
    }

    @Property
    void aDamagedFactIsNeverTakenForAnotherOrForNone(@ForAll("fact") Fact fact, @ForAll Random random) {
        Line line = fact.toLine();
        line.value()[random.nextInt(line.value().length)] ^= (byte) (1 + random.nextInt(255));
        assertThatThrownBy(() -> Fact.of(line)).isInstanceOf(Unavailable.class);
    }

    private static List<Object> meaning(Facts facts) {
        return List.of(
                facts.view(),
                facts.orders()
                        .map(it -> List.of(it.order(), it.step(), it.isHeld(), it.isPaused(), it.awaited(SITES)))
                        .toList());
    }
}
