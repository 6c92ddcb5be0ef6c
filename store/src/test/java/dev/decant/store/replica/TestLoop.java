package dev.decant.store.replica;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** One thread and one clock for all nodes of a test. */
public final class TestLoop {
    private record Task(long at, long number, Runnable work) {}

    final Random random;
    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::at).thenComparingLong(Task::number));
    private long now;
    private long count;

    public TestLoop(long seed) {
        random = new Random(seed);
    }

    Duration now() {
        return Duration.ofNanos(now);
    }

    void after(Duration delay, Runnable work) {
        tasks.add(new Task(now + delay.toNanos(), count++, work));
    }

    /** As if a task took so long. */
    void stall(Duration time) {
        now += time.toNanos();
    }

    /** Under a millisecond. */
    Duration moment() {
        return Duration.ofNanos(random.nextInt(1_000_000));
    }

    public void pass(Duration time) {
        boolean[] isOver = {false};
        after(time, () -> isOver[0] = true);
        until(() -> isOver[0], time);
    }

    void until(BooleanSupplier condition, Duration most) {
        long deadline = now + most.toNanos();
        while (!condition.getAsBoolean()) {
            if (tasks.isEmpty() || tasks.element().at > deadline) {
                throw new AssertionError("not so within " + most);
            }
            Task task = tasks.remove();
            now = Math.max(now, task.at);
            task.work.run();
        }
    }

    <T> T await(CompletableFuture<T> future) {
        until(future::isDone, Duration.ofMinutes(1));
        return future.join();
    }

    /** The loop of a process, whose tasks die with it. */
    public ProtocolLoop of(BooleanSupplier isAlive) {
        return new ProtocolLoop() {
            @Override
            public long nanos() {
                return now;
            }

            @Override
            public long wallMicros() {
                return now / 1000;
            }

            @Override
            public void after(Duration delay, Runnable task) {
                TestLoop.this.after(delay, () -> {
                    if (isAlive.getAsBoolean()) {
                        task.run();
                    }
                });
            }

            @Override
            public void execute(Runnable task) {
                after(Duration.ZERO, task);
            }

            @Override
            public RandomGenerator random() {
                return random;
            }
        };
    }
}
