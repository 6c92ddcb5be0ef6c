package dev.decant.store.call;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.store.format.Tagged;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RefusalsTest {
    @Test
    void theCodeCountsAndNotTheWords() {
        assertThat(heard(new AnswerHead("other words", Optional.empty(), 0, Reason.NOT_FILLED.code(), 0)))
                .isEqualTo(Reason.NOT_FILLED);
        assertThat(heard(new AnswerHead("key \"nearly full\"", Optional.empty(), 0, Reason.OTHER.code(), 0)))
                .isEqualTo(Reason.OTHER);
        assertThat(heard(new AnswerHead("of a later release", Optional.empty(), 0, 99, 0)))
                .isEqualTo(Reason.OTHER);
    }

    private static Reason heard(Record head) {
        return new Peers(
                        (address, isFar, lane, request, timeout) -> completedFuture(Tagged.encode(head, Call.NOTHING)),
                        "east",
                        Optional::empty)
                .greet("node:1", Duration.ofSeconds(1))
                .handle((answer, failure) -> Reason.of(failure))
                .join();
    }
}
