package dev.decant.bucket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchesTest {
    @Test
    void whileTheBucketIsSilentOnlyProbesReachItAndTheFirstAnswerEndsThat() {
        Fetches fetches = new Fetches(Duration.ofMillis(500));
        Function<Throwable, RuntimeException> refusal =
                failure -> new Unavailable(String.valueOf(failure.getMessage()));
        CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();
        assertThatThrownBy(fetches.begin(1, refusal, answer::join)::get)
                .isInstanceOf(Unavailable.class)
                .hasMessage("it does not answer");

        AtomicInteger sent = new AtomicInteger();
        List<Supplier<Optional<byte[]>>> later = IntStream.range(0, 1_000)
                .mapToObj(it -> fetches.begin(1, refusal, () -> {
                    sent.incrementAndGet();
                    return answer.join();
                }))
                .toList();
        later.forEach(it -> assertThatThrownBy(it::get).isInstanceOf(Unavailable.class));
        assertThat(sent.get()).isLessThan(Fetches.THREADS);

        answer.complete(Optional.of(new byte[1]));
        // A probe is due again by now, as the last one has been waited for.
        assertThat(fetches.begin(1, refusal, answer::join).get()).isPresent();
        assertThat(fetches.begin(1, refusal, answer::join).get()).isPresent();
    }
}
