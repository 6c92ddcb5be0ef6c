package dev.decant.node.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutputSizeTest {
    @Test
    void aMergeOfFourVersionsAsksForTheRoomOfOne() {
        OutputSize size = planned(true);
        assertThat(size.remaining()).isZero();

        size.advance(400, 50);
        assertThat(size.remaining()).isEqualTo(450);

        size.nextOutput();
        size.advance(1600, 200);
        assertThat(size.remaining()).isEqualTo(250);
    }

    @Test
    void aMergeOfDifferentKeysAsksForAllItsRoomOnceItHasItsSample() {
        OutputSize size = planned(true);

        size.advance(400, 200);

        assertThat(size.remaining()).isEqualTo(1800);
    }

    @Test
    void aRewriteOfOneFileAsksForAllItsRoomAtOnce() {
        assertThat(planned(false).remaining()).isEqualTo(2000);
    }

    private static OutputSize planned(boolean inputsOverlap) {
        OutputSize size = new OutputSize(inputsOverlap);
        size.plan(4000, 0.5);
        return size;
    }
}
