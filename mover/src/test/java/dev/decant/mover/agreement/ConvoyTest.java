package dev.decant.mover.agreement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

class ConvoyTest implements ProtocolLoop {
    private final List<Runnable> timers = new ArrayList<>();
    private final Convoy convoy = new Convoy(this, Duration.ofSeconds(1));
    private int steps;

    @Test
    void roundsShareAStepThatBeginsAfterTheLastHasAsked() {
        CompletableFuture<Void> slow = new CompletableFuture<>();
        CompletableFuture<Void> late = roundAfter(slow);
        CompletableFuture<Void> early = roundAfter(Async.done());
        assertThat(steps).isZero();

        slow.complete(null);

        assertThat(List.of(early, late)).allMatch(CompletableFuture::isDone);
        assertThat(steps).isOne();
    }

    @Test
    void aStuckRoundIsLeftBehindAndGetsAStepOfItsOwn() {
        CompletableFuture<Void> stuck = new CompletableFuture<>();
        CompletableFuture<Void> late = roundAfter(stuck);
        CompletableFuture<Void> early = roundAfter(Async.done());

        timers.forEach(Runnable::run);
        assertThat(early).isCompleted();

        stuck.complete(null);
        assertThat(late).isCompleted();
        assertThat(steps).isEqualTo(2);
    }

    private CompletableFuture<Void> roundAfter(CompletableFuture<Void> first) {
        return convoy.run(() -> first.thenCompose(done -> convoy.share("step", () -> {
            steps++;
            return Async.done();
        })));
    }

    @Override
    public long nanos() {
        return 0;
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
