package dev.decant.sim;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.sim.check.Violation;
import dev.decant.sim.machine.Answers;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SilentFailuresTest {
    @Test
    void aBugInWorkThatMayFailEndsTheRun() {
        World world = World.small(1, List.of("east"));
        Async.bestEffort(failedFuture(new Unavailable("a node")));
        world.runFor(Duration.ofSeconds(1));

        Async.bestEffort(failedFuture(new IllegalStateException("broken")));

        assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1)))
                .isInstanceOf(Violation.class)
                .hasMessageContainingAll("broken", "SilentFailuresTest.java");
    }

    @Test
    void aFailedCheckOfAnAnswerThatNobodyAwaitsEndsTheRun() {
        World world = World.small(1, List.of("east"));
        Answers.detach(failedFuture(TableRef.named("t").notFound()));
        world.runFor(Duration.ofSeconds(1));

        Answers.detach(Async.done().thenRun(() -> {
            throw new Violation("P1", "broken");
        }));

        assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("P1: broken");
    }

    @Test
    void whatTheEndOfAChainThrowsEndsTheRun() {
        World world = World.small(1, List.of("east"));
        CompletableFuture<Void> firstStep = new CompletableFuture<>();
        Async.repeatWhile(() -> true, () -> {
            if (firstStep.isDone()) {
                throw new AssertionError("broken");
            }
            return firstStep;
        });

        firstStep.complete(null);

        assertThatThrownBy(() -> world.runFor(Duration.ofSeconds(1)))
                .isInstanceOf(Violation.class)
                .hasMessageContaining("broken");
    }
}
