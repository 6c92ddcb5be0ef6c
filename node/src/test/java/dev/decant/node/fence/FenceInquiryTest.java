package dev.decant.node.fence;

import static org.assertj.core.api.Assertions.assertThat;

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

    @Test
    void aSilentNeighbourMayBeTheOnlyOneThatKnows() {
        inquiry.heard("e2", false);
        inquiry.heard("w1", true);
        inquiry.heard("n1", true);

        assertThat(inquiry.isOver(Set.of())).isFalse();
    }
}
