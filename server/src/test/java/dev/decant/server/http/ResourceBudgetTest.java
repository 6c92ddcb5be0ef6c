package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ResourceBudgetTest {
    private final ManualLoop loop = new ManualLoop();
    private final ResourceBudget budget = new ResourceBudget(loop, "batches", 1, Duration.ofSeconds(10), full -> {});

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

    @Test
    void aFullLineRefusesOnlySoManyAtOnceAndTheOthersAfterASecond() {
        List<CompletableFuture<Void>> calls = take(5_000);
        assertThat(calls)
                .filteredOn(CompletableFuture::isCompletedExceptionally)
                .hasSize(ResourceBudget.REFUSALS_A_LOOK);

        loop.pass(Duration.ofMillis(100));
        assertThat(take(1)).allMatch(CompletableFuture::isCompletedExceptionally);
        loop.pass(Duration.ofMillis(1_100));
        assertThat(calls.stream().filter(call -> !call.isDone())).hasSizeLessThanOrEqualTo(128);
    }

    @Test
    void aTokenWaitsForOneTurnOfEachOther() {
        take(50);
        CompletableFuture<Void> newcomer = budget.take("other", 1);

        budget.giveBack("token", 1);
        budget.giveBack("token", 1);
        loop.pass(Duration.ZERO);

        assertThat(newcomer).isCompleted();
    }

    @Test
    void smallTakesOfOtherTokensDoNotKeepALargeOneOut() {
        ResourceBudget room = new ResourceBudget(loop, "work", 100, Duration.ofSeconds(10), full -> {});
        assertThat(Stream.generate(() -> room.take("busy", 10)).limit(100).filter(CompletableFuture::isDone))
                .hasSize(10);
        CompletableFuture<Void> large = room.take("large", 100);

        for (int turns = 0; turns < 30; turns++) {
            room.giveBack("busy", 10);
            loop.pass(Duration.ofMillis(100));
        }

        assertThat(large).isCompleted();
        room.giveBack("large", 100);
        assertThat(room.heldBy("busy")).isEqualTo(100);
    }

    private List<CompletableFuture<Void>> take(int count) {
        return Stream.generate(() -> budget.take("token", 1)).limit(count).toList();
    }
}
