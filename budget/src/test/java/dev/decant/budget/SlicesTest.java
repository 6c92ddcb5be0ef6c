package dev.decant.budget;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.WorkPriority;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class SlicesTest {
    private final AtomicLong cost = new AtomicLong();

    /** Under the least budget, building a file takes that long. */
    @Test
    void aPieceStillPaysAsItGoesAfterASecond() {
        long paid = Slices.run(new WorkBudget(() -> 1), WorkPriority.MOVE, cost::get, () -> {}, () -> false, () -> {
            slice(Duration.ofSeconds(1));
            slice(Duration.ofMillis(2));
        });

        assertThat(paid).isEqualTo(cost.get());
    }

    private void slice(Duration lasts) {
        for (long until = System.nanoTime() + lasts.toNanos(); until - System.nanoTime() > 0; ) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
        cost.addAndGet(1000);
        Slices.pause();
    }
}
