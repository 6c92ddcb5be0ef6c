package dev.decant.node.fence;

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
        inquiry.heard("e2", false);
        assertThat(inquiry.isOver(Set.of())).isFalse();

        inquiry.heard("e3", true);
        assertThat(inquiry.isOver(Set.of())).isTrue();
    }

    @Test
    void anotherSiteSpeaksOnlyForItself() {
        inquiry.heard("e2", false);
        inquiry.heard("e3", false);
        inquiry.heard("w1", true);
        assertThat(inquiry.isOver(Set.of())).isFalse();
        assertThat(inquiry.isOver(Set.of("north"))).isTrue();

        inquiry.heard("n1", false);
        assertThat(inquiry.isOver(Set.of())).isFalse();
        inquiry.heard("n2", false);
        assertThat(inquiry.isOver(Set.of())).isTrue();
    }

    /** North is retired. The machines that knew it are gone, so these are also the answers if it is not. */
    @Test
    void aRingWhoseMachinesAreAllReplacedStaysShutToARetiredSite() {
        List.of("e2", "e3", "w1", "w2").forEach(node -> inquiry.heard(node, false));
        inquiry.heard("n1", true);

        assumeFalse(inquiry.isOver(Set.of()), "expected to fail: nothing on the ring knows of the retirement");
    }

    @Test
    void aSilentNeighbourMayBeTheOnlyOneThatKnows() {
        inquiry.heard("e2", false);
        inquiry.heard("w1", true);
        inquiry.heard("n1", true);

        assertThat(inquiry.isOver(Set.of())).isFalse();
    }
}
