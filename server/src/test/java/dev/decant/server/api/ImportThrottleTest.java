package dev.decant.server.api;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.support.Async;
import dev.decant.server.http.ManualLoop;
import dev.decant.server.http.Problem;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ImportThrottleTest {
    private final ManualLoop loop = new ManualLoop();
    private boolean hasBacklog = true;
    private final ImportThrottle throttle = new ImportThrottle(loop, () -> completedFuture(hasBacklog));

    /** How many batches of each token were let through. */
    private final Map<String, Integer> passed = new HashMap<>();

    @Test
    void behindABacklogAnImportIsSpacedOutAndThenRefusedButOtherWritesAreNot() {
        List<CompletableFuture<Long>> turns =
                Stream.generate(() -> millisOfTurn("import", 1_000, 0)).limit(9).toList();

        assertThatThrownBy(() -> throttle.admit("import", 100, 0))
                .isInstanceOfSatisfying(
                        Problem.class, it -> assertThat(it.status()).isEqualTo(429));
        assertThat(throttle.admit("import", 99, 0)).isDone();
        pass(8_000);
        assertThat(turns)
                .extracting(it -> it.getNow(-1L))
                .containsExactly(0L, 1000L, 2000L, 3000L, 4000L, 5000L, 6000L, 7000L, 8000L);
    }

    @Test
    void anotherTokenWaitsForOneTurnOfAnImportThatFillsItsLine() {
        IntStream.range(0, 24).forEach(worker -> keepLoading("import"));
        pass(5_500);

        CompletableFuture<Long> turn = millisOfTurn("shop", 100, 0);
        pass(1_500);

        assertThat(turn).isCompletedWithValue(7_000L);
    }

    @Test
    void tokensTooManyForTheLongestWaitKeepTheirPlacesAndShareOnePace() {
        IntStream.range(0, 60).forEach(worker -> keepLoading("import" + worker % 20));
        pass(40_000);
        passed.clear();

        pass(100_000);

        assertThat(passed)
                .hasSize(20)
                .allSatisfy((token, turns) -> assertThat(turns).isBetween(4, 6));
        assertThat(passed.values().stream().mapToInt(it -> it).sum()).isEqualTo(100);
    }

    @Test
    void smallBatchesAreSlowedOnlyForTheTokenThatWritesMuch() {
        IntStream.range(0, 11)
                .forEach(batch -> assertThat(throttle.admit("import", 99, 0)).isDone());

        assertThat(throttle.admit("import", 99, 0)).isNotDone();
        assertThat(throttle.admit("shop", 99, 0)).isDone();
        assertThat(throttle.admit("import", 0, 1 << 20)).isDone();
    }

    @Test
    void aFewLargeDocumentsCountByTheirBytes() {
        assertThat(throttle.admit("import", 8, 8 << 20)).isDone();

        CompletableFuture<Long> turn = millisOfTurn("import", 8, 8 << 20);
        pass(2_000);

        assertThat(turn).isCompletedWithValue(1_048L);
    }

    @Test
    void anImportIsFreeAgainOnceTheBacklogHasGone() {
        assertThat(throttle.admit("import", 1_000, 16 << 20)).isDone();
        assertThat(throttle.admit("import", 1_000, 0)).isNotDone();

        hasBacklog = false;
        pass(2_000);

        assertThat(throttle.admit("import", 1_000, 0)).isDone();
    }

    private CompletableFuture<Long> millisOfTurn(String token, long writes, long bytes) {
        return throttle.admit(token, writes, bytes).thenApply(turn -> loop.nanos() / 1_000_000);
    }

    /** It sends its next batch at once, and rests for a second after a refusal. */
    private void keepLoading(String token) {
        Async.whenEnded(Async.call(() -> throttle.admit(token, 1_000, 0)), (turn, refusal) -> {
            if (refusal == null) {
                passed.merge(token, 1, Integer::sum);
            }
            loop.after(Duration.ofMillis(refusal == null ? 1 : 1_000), () -> keepLoading(token));
        });
    }

    private void pass(int millis) {
        IntStream.range(0, millis).forEach(tick -> loop.tick());
    }
}
