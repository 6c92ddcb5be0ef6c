package dev.decant.upgrade.cql;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.servererrors.ReadFailureException;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadMemoryBudgetTest {
    private static final Storage LARGE = new Storage("large", "hot", 1);
    private static final Storage SMALL = new Storage("small", "hot", 1);

    private final RequestHedgerTest.ManualLoop loop = new RequestHedgerTest.ManualLoop();
    private final ReadMemoryBudget room = new ReadMemoryBudget(loop);
    private final List<CompletableFuture<Optional<Row>>> sent = new ArrayList<>();

    @Test
    void onlyAFewLargeReadsAreUnderWayAndSmallOnesPassThem() {
        room.record(LARGE, 1 << 20);
        room.record(SMALL, 1 << 10);
        read(LARGE, 600);
        assertThat(sent).hasSize(8);

        answer(0, 1 << 20);
        assertThat(sent).hasSize(9);

        read(SMALL, 100);
        assertThat(sent).hasSize(109);
    }

    @Test
    void theFirstAnswerFromAnUnknownStorageFreesTheRest() {
        read(SMALL, 600);
        assertThat(sent).hasSize(16);

        answer(0, 100);
        assertThat(sent).hasSize(600);
    }

    @Test
    void aReadThatHasWaitedLongWithNoneAnsweredIsNotSent() {
        List<CompletableFuture<Optional<Row>>> reads = read(LARGE, 17);
        loop.runFor(Duration.ofSeconds(6));
        sent.get(0).completeExceptionally(new Unavailable("timed out"));

        assertThat(sent).hasSize(16);
        assertThat(reads.get(16)).isCompletedExceptionally();
    }

    @Test
    void aLineThatMovesIsWaitedInButNotForEver() {
        room.record(LARGE, 1 << 20);
        List<CompletableFuture<Optional<Row>>> reads = read(LARGE, 10);
        loop.runFor(Duration.ofSeconds(6));
        answer(0, 1 << 20);
        assertThat(sent).hasSize(9);

        loop.runFor(Duration.ofSeconds(25));
        answer(1, 1 << 20);
        assertThat(sent).hasSize(9);
        assertThat(reads.get(9)).isCompletedExceptionally();
    }

    @Test
    void anotherStorageDoesNotWaitBehindALongLine() {
        room.record(LARGE, 1 << 20);
        read(LARGE, 600);
        CompletableFuture<Optional<Row>> other = read(SMALL, 1).get(0);
        answer(0, 1 << 20);
        answer(1, 1 << 20);
        answer(9, 100);

        assertThat(other).isCompleted();
    }

    @Test
    void readsThatANodeRefusedGoAgainAFewAtATime() {
        room.record(SMALL, 100);
        List<CompletableFuture<Optional<Row>>> reads = read(SMALL, 64);

        var tooLarge = new ReadFailureException(
                null, ConsistencyLevel.LOCAL_QUORUM, 0, 2, 1, false, Map.of(InetAddress.getLoopbackAddress(), 4));
        List.copyOf(sent).forEach(read -> read.completeExceptionally(new Unavailable("refused", tooLarge)));
        loop.runFor(Duration.ofSeconds(1));

        assertThat(sent).hasSize(64 + 8);
        assertThat(reads).noneMatch(CompletableFuture::isDone);
    }

    private List<CompletableFuture<Optional<Row>>> read(Storage storage, int times) {
        return IntStream.range(0, times)
                .mapToObj(n -> room.admit(storage, () -> {
                    sent.add(new CompletableFuture<>());
                    return sent.get(sent.size() - 1);
                }))
                .toList();
    }

    private void answer(int read, int bytes) {
        sent.get(read).complete(Optional.of(new Row(Key.of("k"), 1, new byte[Row.HEADER_BYTES + bytes])));
    }
}
