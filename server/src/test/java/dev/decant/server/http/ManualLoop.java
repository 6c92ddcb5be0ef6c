package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A loop whose time passes only when a test says so. Every timer is then due. */
public final class ManualLoop implements ProtocolLoop {
    private record Timer(long dueAt, Runnable task) {}

    private final List<Timer> timers = new ArrayList<>();
    private long nanos;

    /** As work on the loop does, so no timer runs. */
    void spend(Duration time) {
        nanos += time.toNanos();
    }

    void pass(Duration time) {
        nanos += time.toNanos();
        runTimers(timer -> true);
    }

    /** Unlike {@link #pass}, it runs only the timers that are due. */
    public void tick() {
        nanos += Duration.ofMillis(1).toNanos();
        runTimers(timer -> timer.dueAt <= nanos);
    }

    private void runTimers(Predicate<Timer> isDue) {
        List<Timer> due = timers.stream().filter(isDue).toList();
        timers.removeIf(isDue);
        due.forEach(timer -> timer.task.run());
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
        timers.add(new Timer(nanos + delay.toNanos(), task));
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
