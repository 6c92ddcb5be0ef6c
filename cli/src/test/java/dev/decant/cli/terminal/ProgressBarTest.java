package dev.decant.cli.terminal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProgressBarTest {
    private final ProgressBar progressBar = new ProgressBar();

    @Test
    void givesARateAndAnEtaOnceItHasSeenProgress() {
        assertThat(progressBar.read(0, 0, 0, null)).isEqualTo("[--------------------]   0%  0 B");
        assertThat(progressBar.read(10, 250_000_000, 0.25, null))
                .isEqualTo("[#####---------------]  25%  250.0 MB  25.0 MB/s  ETA 30s");
    }

    @Test
    void promisesNothingOfAJobThatHasStoodStill() {
        progressBar.read(0, 0, 0, null);
        progressBar.read(10, 500, 0.5, null);
        progressBar.read(30, 500, 0.5, null);

        assertThat(progressBar.read(40, 500, 0.5, null)).doesNotContain("ETA");
    }

    @Test
    void neverRoundsUpToDone() {
        assertThat(progressBar.read(0, 999_999, 0.9999, null)).endsWith("99%  1.0 MB");
    }
}
