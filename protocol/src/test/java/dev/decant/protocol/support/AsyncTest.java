package dev.decant.protocol.support;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AsyncTest {
    private final List<CompletableFuture<Void>> started = new ArrayList<>();

    @Test
    void stepsThatEndAtOnceDoNotGrowTheStack() {
        List<Integer> many = IntStream.range(0, 1_000_000).boxed().toList();
        assertThat(Async.forEach(many, 4, item -> Async.done())).isCompleted();
    }

    @Test
    void afterAFailureNothingMoreStartsButWhatRunsIsAwaited() {
        CompletableFuture<Void> all = Async.forEach(List.of(1, 2, 3, 4), 2, item -> start());
        started.get(0).completeExceptionally(new Unavailable("down"));
        assertThat(all).isNotDone();

        started.get(1).complete(null);
        assertThat(started).hasSize(2);
        assertThat(all).isCompletedExceptionally();
    }

    @Test
    void aGateOpensAgainAfterAFailure() {
        ConcurrencyLimiter gate = new ConcurrencyLimiter(() -> 1);
        CompletableFuture<Void> first = gate.pass(this::start);
        gate.pass(this::start);
        assertThat(started).hasSize(1);

        started.get(0).completeExceptionally(new Unavailable("down"));
        assertThat(first).isCompletedExceptionally();
        assertThat(started).hasSize(2);
    }

    private CompletableFuture<Void> start() {
        started.add(new CompletableFuture<>());
        return started.get(started.size() - 1);
    }
}
