package dev.decant.store.call;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.store.format.Tag;
import dev.decant.store.format.Tagged;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RefusalsTest {
    /** As 0.5.0 has it, less the voice. */
    public record EarlierHead(@Tag(1) String refusal) {}

    @Test
    void theCodeCountsAndNotTheWords() {
        assertThat(heard(new AnswerHead("other words", Optional.empty(), 0, Reason.NOT_FILLED.code(), 0)))
                .isEqualTo(Reason.NOT_FILLED);
        assertThat(heard(new AnswerHead("key \"nearly full\"", Optional.empty(), 0, Reason.OTHER.code(), 0)))
                .isEqualTo(Reason.OTHER);
        assertThat(heard(new AnswerHead("of a later release", Optional.empty(), 0, 99, 0)))
                .isEqualTo(Reason.OTHER);
    }

    @Test
    void theLastReleaseUnderstandsAndIsUnderstood() {
        assertThat(heard(new EarlierHead("storage s is not here: its shard is not filled")))
                .isEqualTo(Reason.NOT_FILLED);
        assertThat(heard(new EarlierHead("it has no room on its disk, which is nearly full: 9 MiB are free")))
                .isEqualTo(Reason.NEARLY_FULL);

        byte[] sent =
                Tagged.encode(new AnswerHead("why", Optional.empty(), 0, Reason.NOT_FILLED.code(), 0), Call.NOTHING);
        assertThat(Tagged.decodeHead(EarlierHead.class, ByteBuffer.wrap(sent)).refusal())
                .isEqualTo("why");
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
