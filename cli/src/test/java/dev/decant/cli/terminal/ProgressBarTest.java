package dev.decant.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final ProgressBar gauge = new ProgressBar();

    @Test
    void givesARateAndAnEtaOnceItHasSeenProgress() {
        assertThat(gauge.read(0, 0, 0, null)).isEqualTo("[--------------------]   0%  0 B");
        assertThat(gauge.read(10, 250_000_000, 0.25, null))
                .isEqualTo("[#####---------------]  25%  250.0 MB  25.0 MB/s  ETA 30s");
    }

    @Test
    void promisesNothingOfAJobThatHasStoodStill() {
        gauge.read(0, 0, 0, null);
        gauge.read(10, 500, 0.5, null);
        gauge.read(30, 500, 0.5, null);

        assertThat(gauge.read(40, 500, 0.5, null)).doesNotContain("ETA");
    }

    @Test
    void neverRoundsUpToDone() {
        assertThat(gauge.read(0, 999_999, 0.9999, null)).endsWith("99%  1.0 MB");
    }
}
