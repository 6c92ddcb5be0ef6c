package dev.decant.store.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.TestLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LargeReadsTest {
    private static final int MIB = 1 << 20;

    private final TestLoop loop = new TestLoop(1);
    private final LargeReads reads = new LargeReads(loop.of(() -> true), StoreLimits.STANDARD);
    private final List<String> sent = new ArrayList<>();
    private final List<CompletableFuture<Void>> answers = new ArrayList<>();

    @Test
    void eightMebibytesAreAskedForAtOnceAndStoragesTakeTurns() {
        read("busy", 20);
        read("other", 1);
        assertThat(sent).hasSize(8).containsOnly("busy");

        answers.get(0).complete(null);
        answers.get(1).completeExceptionally(new Unavailable("no answer"));

        assertThat(sent.subList(8, sent.size())).containsExactly("busy", "other");
    }

    @Test
    void aReadWaitsWhileOthersAreAnsweredButNotForEver() {
        List<CompletableFuture<Void>> results = read("busy", 100);

        for (int answered = 0; answered < 8; answered++) {
            loop.pass(Duration.ofSeconds(4));
            assertThat(results).noneMatch(CompletableFuture::isCompletedExceptionally);
            answers.get(answered).complete(null);
        }

        assertThat(sent).hasSize(15);
        assertThat(results.subList(15, 100)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void whileNoneIsAnsweredTheQueueFailsWithTheFirstTimeout() {
        List<CompletableFuture<Void>> results = read("busy", 20);

        loop.pass(Duration.ofSeconds(6));
        answers.get(0).completeExceptionally(new Unavailable("timed out"));

        assertThat(results.subList(8, 20)).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    private List<CompletableFuture<Void>> read(String storage, int count) {
        return IntStream.range(0, count)
                .mapToObj(n -> reads.inTurn(storage, MIB, () -> {
                    sent.add(storage);
                    answers.add(new CompletableFuture<>());
                    return answers.get(answers.size() - 1);
                }))
                .toList();
    }
}
