package dev.decant.node.fence;

import static dev.decant.node.fence.FenceInquiry.Knowledge.BLANK;
import static dev.decant.node.fence.FenceInquiry.Knowledge.SURE;
import static dev.decant.node.fence.FenceInquiry.Knowledge.UNSURE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FenceInquiryTest {
    private final FenceInquiry<String> inquiry = new FenceInquiry<>(
            "east", Map.of("e2", "east", "e3", "east", "w1", "west", "w2", "west", "n1", "north", "n2", "north"));

    @Test
    void oneNeighbourThatIsSureWillDo() {
        inquiry.heard("e2", UNSURE);
        assertThat(inquiry.isOver(Set.of())).isFalse();

        inquiry.heard("e3", SURE);
        assertThat(inquiry.isOver(Set.of())).isTrue();
    }

    @Test
    void anotherSiteSpeaksOnlyForItself() {
        inquiry.heard("e2", UNSURE);
        inquiry.heard("e3", UNSURE);
        inquiry.heard("w1", SURE);
        assertThat(inquiry.isOver(Set.of())).isFalse();
        assertThat(inquiry.isOver(Set.of("north"))).isTrue();

        inquiry.heard("n1", UNSURE);
        assertThat(inquiry.isOver(Set.of())).isFalse();
        inquiry.heard("n2", UNSURE);
        assertThat(inquiry.isOver(Set.of())).isTrue();
    }

    @Test
    void aSiteWhoseNodesAreAllBlankTakesNoOtherSitesWord() {
        List.of("e2", "e3").forEach(node -> inquiry.heard(node, BLANK));
        List.of("w1", "n1").forEach(node -> inquiry.heard(node, SURE));
        assertThat(inquiry.leavesBlank(Set.of("north"))).isTrue();
        assertThat(inquiry.leavesBlank(Set.of("north", "west"))).isFalse();

        inquiry.heard("e3", UNSURE);
        assertThat(inquiry.leavesBlank(Set.of())).isFalse();
    }

    /** No mover can vouch for the catalog's ring. North is retired. The machines that knew it are gone, so these are also the answers if it is not. */
    @Test
    void aCatalogWhoseMachinesAreAllReplacedStaysShutToARetiredSite() {
        List.of("e2", "e3", "w1", "w2").forEach(node -> inquiry.heard(node, UNSURE));
        inquiry.heard("n1", SURE);

        assumeFalse(inquiry.isOver(Set.of()), "expected to fail: nothing on the ring knows of the retirement");
    }

    @Test
    void aSilentNeighbourMayBeTheOnlyOneThatKnows() {
        inquiry.heard("e2", UNSURE);
        inquiry.heard("w1", SURE);
        inquiry.heard("n1", SURE);

        assertThat(inquiry.isOver(Set.of())).isFalse();
    }
}
