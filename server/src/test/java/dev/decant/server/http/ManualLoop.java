package dev.decant.server.http;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** A loop whose time passes only when a test says so. Every timer is then due. */
final class ManualLoop implements ProtocolLoop {
    private final List<Runnable> timers = new ArrayList<>();
    private long nanos;

    /** As work on the loop does, so no timer runs. */
    void spend(Duration time) {
        nanos += time.toNanos();
    }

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
