package dev.decant.protocol.catalog;

import static dev.decant.protocol.catalog.Orders.*;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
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
@SuppressWarnings("EnumOrdinal") // as an arbitrary number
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
                        Arbitraries.integers().between(0, 12))
                .as((order, step, kind) -> switch (kind) {
                    case 0 -> confirmed(order, step, "a");
                    case 1 -> new Fact.Released(order.rank());
                    case 2 -> new Fact.Toggled(order.rank(), step.ordinal());
                    case 3 -> new Fact.Waived(order.rank());
                    case 4 -> new Fact.Paused(order.rank(), step.toString());
                    case 5 -> new Fact.Resumed(order.rank(), step.toString());
                    case 6 -> new Fact.SteeredByBatch(order.rank(), step.ordinal(), step.ordinal() % 2 == 1);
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
        assertThat(meaning(TableFacts.of("t", again))).isEqualTo(meaning(TableFacts.of("t", facts)));
    }

    @Property
    void thePrimarysRankNeverFalls(@ForAll("someFacts") List<Fact> facts, @ForAll("fact") Fact more) {
        TableFacts before = TableFacts.of("t", facts);
        if (!before.liveRanks().isEmpty()) {
            assertThat(before.with(more).liveRanks().get(0))
                    .isGreaterThanOrEqualTo(before.liveRanks().get(0));
        }
    }

    @Property
    void onlyAPromotionTakesAStorageOutOfTheLiveSet(@ForAll("someFacts") List<Fact> facts, @ForAll("fact") Fact more) {
        TableFacts before = TableFacts.of("t", facts);
        if (!(more instanceof Fact.Reached reached && reached.step().isAtLeast(Step.PROMOTED))) {
            assertThat(before.with(more).view().live())
                    .containsAll(before.view().live());
        }
    }

    @Property
    void whatLiesBelowAPromotionCanBePruned(@ForAll("someFacts") List<Fact> facts) {
        TableFacts all = TableFacts.of("t", facts);
        if (!all.liveRanks().isEmpty()) {
            OrderRank primary = all.liveRanks().get(0);
            TableFacts pruned = TableFacts.of(
                    "t",
                    facts.stream().filter(it -> !primary.isAbove(it.rank())).toList());
            assertThat(pruned.view().live()).isEqualTo(all.view().live());
        }
    }

    @Property
    void aFactSurvivesTheMetadata(@ForAll("fact") Fact fact) {
        assertThat(Fact.of(fact.toRow())).isEqualTo(fact);
    }

    @Property
    void aDamagedFactIsNeverTakenForAnotherOrForNone(@ForAll("fact") Fact fact, @ForAll Random random) {
        MetadataRow row = fact.toRow();
        row.value()[random.nextInt(row.value().length)] ^= (byte) (1 + random.nextInt(255));
        assertThatThrownBy(() -> Fact.of(row)).isInstanceOf(Unavailable.class);
    }

    private static List<Object> meaning(TableFacts facts) {
        return List.of(
                facts.view(),
                facts.orders()
                        .map(it -> List.of(it.order(), it.step(), it.isHeld(), it.isPaused(), it.awaited(SITES)))
                        .toList());
    }
}
