package dev.decant.node.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.WorkPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** It demands only least times, and the thread's own work costs nothing here. So a machine's speed can neither fail it nor pass it. */
class PacedWritesTest {
    private static final int ROWS_PER_WRITE = 8;
    private static final int MOST_ROWS_A_SECOND = 400;

    @Test
    void theRepairAfterACutBeginsWithNoBurst() throws InterruptedException {
        BackgroundBudget budget = new BackgroundBudget(() -> 2, () -> 0);
        budget.follow(new BackgroundPolicy(1, 1, 0, 0), "node");
        budget.sample();
        // A rest must earn no credit.
        TimeUnit.SECONDS.sleep(1);

        PacedWrites writes = new PacedWrites(budget, WorkPriority.REPAIR);
        List<Long> sentAt = new ArrayList<>();
        for (int rows = 0; rows < 3 * MOST_ROWS_A_SECOND; rows += ROWS_PER_WRITE) {
            writes.send(ROWS_PER_WRITE, 100 * ROWS_PER_WRITE, () -> {
                sentAt.add(System.nanoTime());
                return () -> {};
            });
        }

        // In every second, and not only on average. The write at either end of one may be early or late.
        int writesASecond = MOST_ROWS_A_SECOND / ROWS_PER_WRITE + 2;
        for (int first = 0; first + writesASecond < sentAt.size(); first++) {
            assertThat(sentAt.get(first + writesASecond) - sentAt.get(first))
                    .as("nanoseconds from write %d", first)
                    .isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(1));
        }
    }

    /** Beside an import, each turn waits for one of the import's large pieces. */
    @Test
    void singleRowsOfManyTablesShareTheirTurns() {
        assertThat(turnsFor(1_600, 1, 100)).isEqualTo(100);
    }

    @Test
    void noTurnSendsMoreThanAFullWrite() {
        assertThat(turnsFor(100, 1, 20 << 10)).isEqualTo(100);
        assertThat(turnsFor(100, 1, 1 << 20)).isEqualTo(100);
        assertThat(turnsFor(100, 64, 6_400)).isEqualTo(100);
    }

    /** Or it would not wait out a hold. */
    @Test
    void evenOneSmallWriteTakesATurn() {
        assertThat(turnsFor(1, 1, 100)).isEqualTo(1);
    }

    private static int turnsFor(int count, int rows, int bytes) {
        // The budget reads the thread's CPU time once in each turn.
        AtomicInteger turns = new AtomicInteger();
        PacedWrites writes =
                new PacedWrites(new BackgroundBudget(() -> 2, turns::incrementAndGet), WorkPriority.REPAIR);
        for (int sent = 0; sent < count; sent++) {
            writes.send(rows, bytes, () -> () -> {});
        }
        writes.awaitAll();
        return turns.get();
    }
}
