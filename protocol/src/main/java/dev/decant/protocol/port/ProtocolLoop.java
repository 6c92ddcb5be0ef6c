package dev.decant.protocol.port;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** A process's one protocol thread, with its clocks. The process may pause for any time between two tasks. */
public interface ProtocolLoop extends Executor {
    /** Ticks at nearly the same rate on every machine, but may stand still while the machine is suspended. */
    long nanos();

    /** May show any time, and may step either way. But leases need one of the two clocks to count a suspension. */
    long wallMicros();

    /** Runs the task on the loop after at least this long. */
    void after(Duration delay, Runnable task);

    /** For routine work. It may run sooner, by up to two thirds of the delay, so that an idle process wakes once for many tasks. */
    default void within(Duration delay, Runnable task) {
        after(delay, task);
    }

    /** The same, at moments at which other processes wake too. For work among a few peers, as nothing spreads it out. */
    default void inStep(Duration delay, Runnable task) {
        within(delay, task);
    }

    /** Runs the task on the loop soon. Other threads may call only this and {@link #whenFree}. */
    @Override
    void execute(Runnable task);

    /**
     * The same for a short task that no client waits for. Such tasks keep their order among themselves, but all other work may go
     * before them, so that many of them in a row delay no request.
     */
    default void whenFree(Runnable task) {
        execute(task);
    }

    /** Says what the loop does from here on, for the metrics of its long turns. */
    default void beginTurn(String cause) {}

    /** Differs from run to run and from process to process: tags and ids come from it. */
    RandomGenerator random();
}
