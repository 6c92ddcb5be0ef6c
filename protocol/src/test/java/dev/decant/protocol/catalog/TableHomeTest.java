package dev.decant.protocol.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.catalog.Fact.OfHome.Stage;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class TableHomeTest {
    private static Fact.OfHome fact(int number, String site, Stage stage, String... sites) {
        return new Fact.OfHome(1, new HomeClaim(number, site), stage, List.of(sites));
    }

    @Test
    void aLateRivalStopsTheHomeThatIsShownAndNeedsYieldsOfItsOwn() {
        TableHome home = new TableHome(
                "",
                List.of(
                        fact(1, "a", Stage.YIELDED, "b"),
                        fact(1, "a", Stage.OPENED),
                        fact(1, "b", Stage.YIELDED, "a")));

        assertThat(home.shown()).isEqualTo("a");
        assertThat(home.latest().site()).isEqualTo("b");
        assertThat(home.isDeciding()).isFalse();
        assertThat(home.awaited(List.of("a", "b"))).containsExactly("b");
    }

    @Test
    void onlyAVeryFirstHomeDecidesBeforeItIsOpen() {
        List<Fact.OfHome> made = List.of(fact(1, "b", Stage.MADE));

        assertThat(new TableHome("", made).isDeciding()).isTrue();
        assertThat(new TableHome("a", made).isDeciding()).isFalse();
    }

    @Test
    void theFactsOfACreationThatHasLostCountForNothing() {
        TableHome home = new TableHome("a", List.of(fact(0, "b", Stage.OPENED, "c")));

        assertThat(home.shown()).isEqualTo("a");
        assertThat(home.hasOutlived(List.of("c"))).isFalse();
    }

    @Test
    void aHomeOutlastsTheStoreAndEveryPruneOfOrders() {
        Storage storage =
                new Storage("0".repeat(32), "hot", 4).withSeparator("/").withFirstHome("a");
        Fact.OfHome opened = fact(2, "b", Stage.OPENED, "a", "c");

        assertThat(RecordCodec.read(RecordCodec.out().storage(storage).seal(), RecordCodec.In::storage))
                .isEqualTo(storage);
        assertThat(Fact.of(opened.toRow())).isEqualTo(opened);
        assertThat(opened.toRow().key())
                .isGreaterThan(OrderRank.of(1, OrderRank.FINAL, "e".repeat(24)).key() + '~')
                .isLessThan(OrderRank.incarnationKey(2));
    }
}
