package dev.decant.mover.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PortionsTest implements ProtocolLoop {
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private final Portions portions = new Portions(this, Runnable::run);
    private final List<Portions.Call> calls = new ArrayList<>();
    private long now;

    @Test
    void aLaterBatchWaitsBehindTheRestOfAnEarlierOne() {
        add(Portions.WEIGHT, 2);
        add(3, 1);
        assertThat(gone()).isEqualTo(Portions.WEIGHT / 2);
        timers.remove().run();
        assertThat(gone()).isEqualTo(Portions.WEIGHT);
        timers.remove().run();

        assertThat(gone()).isEqualTo(calls.size());
        assertThat(timers).isEmpty();
    }

    @Test
    void aProcessThatIsBehindSendsAllThatIsOverdue() {
        add(1000, 1);
        now += Portions.LONGEST_WAIT.toNanos();
        add(1, 1);
        timers.remove().run();

        assertThat(gone()).isEqualTo(1000);
    }

    private void add(int count, int weight) {
        List<Portions.Call> batch = Stream.generate(() -> new Portions.Call(weight, new CompletableFuture<>()))
                .limit(count)
                .toList();
        calls.addAll(batch);
        portions.add(batch);
    }

    private long gone() {
        return calls.stream().takeWhile(it -> it.turn().isDone()).count();
    }

    @Override
    public long nanos() {
        return now;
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
        timers.add(task);
    }

    @Override
    public RandomGenerator random() {
        return new SplittableRandom(1);
    }
}
