package dev.decant.store.replica;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The timers of one run. A loop cannot cancel one, and some last for hours, so they reach their tasks only through this. A disk
 * that fails again and again would otherwise fill the memory with runs that have ended.
 */
final class Timers {
    private final ProtocolLoop loop;
    private final Map<Long, Runnable> tasks = new HashMap<>();
    private long count;
    private boolean hasEnded;

    Timers(ProtocolLoop loop) {
        this.loop = loop;
    }

    void after(Duration delay, Runnable task) {
        set(loop::after, delay, task);
    }

    void within(Duration delay, Runnable task) {
        set(loop::inStep, delay, task);
    }

    private void set(BiConsumer<Duration, Runnable> timer, Duration delay, Runnable task) {
        if (!hasEnded) {
            long number = count++;
            tasks.put(number, task);
            timer.accept(delay, () -> Optional.ofNullable(tasks.remove(number)).ifPresent(Runnable::run));
        }
    }

    void end() {
        hasEnded = true;
        tasks.clear();
    }
}
