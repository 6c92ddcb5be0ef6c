package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpeculationDelayTest {
    private final SpeculationDelay patience = new SpeculationDelay();
    private long reads;
    private long spares;

    @Test
    void onARingThatIsBehindFewReadsAskASpare() {
        for (int n = 0; n < 200; n++) {
            look(100, slowerThanPatience(100, 300_000));
        }
        assertThat(spares).isLessThan(reads / 5);
    }

    @Test
    void itIsAsUsualWithinSecondsOfTheRingCatchingUp() {
        for (int n = 0; n < 100; n++) {
            look(100, 100);
        }
        assertThat(patience.micros()).isEqualTo(1_000_000);
        for (int n = 0; n < 25; n++) {
            look(100, 0);
        }
        assertThat(patience.isDrawnOut()).isFalse();
    }

    @Test
    void aFewSparesChangeNothing() {
        look(8, 8);
        look(1000, 100);
        assertThat(patience.isDrawnOut()).isFalse();
    }

    /** Of reads whose times are spread evenly up to the slowest. */
    private long slowerThanPatience(int count, long slowestMicros) {
        return count * Math.max(0, slowestMicros - patience.micros()) / slowestMicros;
    }

    private void look(long moreReads, long moreSpares) {
        reads += moreReads;
        spares += moreSpares;
        patience.record(reads, spares);
    }
}
