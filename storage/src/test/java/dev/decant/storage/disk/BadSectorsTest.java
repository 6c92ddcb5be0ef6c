package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.storage.disk.TrialReads.Outcome;
import dev.decant.store.port.DiskFailure.Kind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BadSectorsTest {
    private final AtomicLong nanos = new AtomicLong();
    private final BadSectors sectors = new BadSectors(nanos::get);

    @Test
    void aFileIsDamagedOnceItHasFailedToBeReadBothOftenAndForLong() {
        for (int i = 0; i < 10; i++) {
            assertThat(failToRead("7.sst")).isEqualTo(Kind.PASSING);
        }
        assertThat(failToRead("8.sst")).isEqualTo(Kind.PASSING);
        nanos.addAndGet(BadSectors.LEAST_TIME.toNanos());

        assertThat(failToRead("8.sst")).isEqualTo(Kind.PASSING);
        assertThat(failToRead("7.sst")).isEqualTo(Kind.UNREADABLE);
        assertThat(failToRead("7.sst"))
                .as("one of that name in the rebuilt folder")
                .isEqualTo(Kind.PASSING);
    }

    @Test
    void aDiskThatTakesNoWritesIsNeverDamaged() {
        for (int i = 0; i < 10; i++) {
            nanos.addAndGet(BadSectors.LEAST_TIME.toNanos());
            assertThat(judge("IOError: While appending to file: /data/9.log: Input/output error"))
                    .isEqualTo(Kind.PASSING);
        }
    }

    @Test
    void aDiskThatReadsNothingIsNeverDamaged() {
        assertThat(failAtThreeOpenings(Outcome.FAILED, Outcome.UNTRIED, Outcome.FAILED))
                .containsOnly(Kind.PASSING);
    }

    @Test
    void butAFileIsIfAnotherReadsOrNoOtherFails() {
        assertThat(failAtThreeOpenings(Outcome.FAILED, Outcome.FAILED, Outcome.READ))
                .endsWith(Kind.UNREADABLE);
        assertThat(failAtThreeOpenings(Outcome.FAILED, Outcome.UNTRIED)).endsWith(Kind.UNREADABLE);
    }

    private List<Kind> failAtThreeOpenings(Outcome... trials) {
        List<Kind> verdicts = new ArrayList<>();
        for (int i = 0; i < BadSectors.LEAST_FAILURES; i++) {
            nanos.addAndGet(BadSectors.LEAST_TIME.toNanos());
            sectors.excuseIfNothingReads(() -> List.of(trials));
            verdicts.add(failToRead("7.sst"));
        }
        return verdicts;
    }

    private Kind failToRead(String file) {
        return judge("IOError: While pread offset " + nanos.incrementAndGet() + " len 4096: /data/" + file
                + ": Input/output error");
    }

    private Kind judge(String message) {
        return sectors.judge(Failures.passing(message)).kind();
    }
}
