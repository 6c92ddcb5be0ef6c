package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceBudgetTest {
    private final ManualLoop loop = new ManualLoop();
    private final ResourceBudget budget = new ResourceBudget(loop, "batches", 1, Duration.ofSeconds(10));

    @Test
    void aBurstWaitsForItsTurn() {
        List<CompletableFuture<Void>> calls = take(50);
        loop.pass(Duration.ofSeconds(5));
        assertThat(calls).noneMatch(CompletableFuture::isCompletedExceptionally);
    }

    /** Otherwise an overload's calls would still be ahead of new ones, and be refused, ten seconds after it ended. */
    @Test
    void aLongLineIsCutSoon() {
        List<CompletableFuture<Void>> calls = take(1000);
        loop.pass(Duration.ofSeconds(2));
        assertThat(calls.stream().filter(call -> !call.isDone())).hasSizeBetween(50, 128);
    }

    private List<CompletableFuture<Void>> take(int count) {
        return Stream.generate(() -> budget.take("token", 1)).limit(count).toList();
    }

    private static final class ManualLoop implements ProtocolLoop {
        private final List<Runnable> timers = new ArrayList<>();
        private long nanos;

        void pass(Duration time) {
            nanos += time.toNanos();
            List<Runnable> due = List.copyOf(timers);
            timers.clear();
            due.forEach(Runnable::run);
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long wallMicros() {
            return 0;
        }

        @Override
        public void after(Duration delay, Runnable task) {
            timers.add(task);
        }

        @Override
        public void execute(Runnable task) {
            task.run();
        }

        @Override
        public RandomGenerator random() {
            return new Random(1);
        }
    }
}
