package dev.decant.suite;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.suite.Admission.Claim;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private static final Resources LARGE = new Resources(32, 128, 80, 32_768);
    private static final Resources JOB = new Resources(4, 8, 2, 2000);
    private static final Claim GROWN = new Claim(JOB, JOB);

    @Test
    void aSmallMachineRunsOneJobAtATimeHoweverLargeOrSmall() {
        Resources small = new Resources(2, 24, 20, 32_768);
        Resources tiny = JOB.times(0.01);
        assertThat(new Admission(small, small).admits(LARGE, List.of())).isTrue();
        assertThat(new Admission(small, small).admits(tiny, List.of(new Claim(tiny, tiny))))
                .isFalse();
    }

    @Test
    void aFifthOfEachResourceIsLeftUnclaimed() {
        for (Resources quarter : List.of(
                new Resources(8, 0, 0, 0),
                new Resources(0, 32, 0, 0),
                new Resources(0, 0, 20, 0),
                new Resources(0, 0, 0, 8192))) {
            Claim claim = new Claim(quarter, quarter);
            assertThat(new Admission(LARGE, LARGE).admits(quarter, nCopies(2, claim)))
                    .isTrue();
            assertThat(new Admission(LARGE, LARGE).admits(quarter, nCopies(3, claim)))
                    .isFalse();
        }
    }

    @Test
    void aJobThatOutgrewItsCostCountsWithWhatItUses() {
        Claim swollen = new Claim(JOB, new Resources(0, 100, 0, 0));
        assertThat(new Admission(LARGE, LARGE).admits(JOB, List.of(swollen))).isFalse();
    }

    @Test
    void aJobsClaimOnCoresMovesFromItsCostToWhatItUses() {
        RecentCores recent = new RecentCores(4);
        recent.observe(Duration.ofSeconds(2), 2);
        assertThat(recent.average()).isBetween(3.8, 4.0);
        recent.observe(Duration.ofSeconds(200), 200);
        assertThat(recent.average()).isBetween(1.0, 1.1);
        recent.observe(Duration.ofSeconds(400), 1400);
        assertThat(recent.average()).isBetween(5.9, 6.0);
    }

    @Test
    void freeMemoryIsKeptForJobsThatHaveYetToGrow() {
        Admission crowded = new Admission(LARGE, new Resources(32, 25, 80, 32_768));
        assertThat(crowded.admits(JOB, List.of(GROWN))).isTrue();
        assertThat(crowded.admits(JOB, List.of(new Claim(JOB, Resources.NONE)))).isFalse();
    }

    @Test
    void onABusyMachineTheRunKeepsHalfOfTheCores() {
        Admission busy = new Admission(LARGE, LARGE.withCores(0));
        assertThat(busy.admits(JOB, nCopies(3, GROWN))).isTrue();
        assertThat(busy.admits(JOB, nCopies(4, GROWN))).isFalse();
    }
}
