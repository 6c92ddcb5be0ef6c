package dev.decant.store.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.TestLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SharedTripsTest {
    private static final Shard SHARD = new Shard(Group.FIRST_DRAWN, "a", HashRange.ALL);

    private final TestLoop loop = new TestLoop(1);
    private final List<List<Integer>> sent = new ArrayList<>();
    private final List<CompletableFuture<String>> answers = new ArrayList<>();
    private final SharedTrips<Integer, String> trips = new SharedTrips<>(loop.of(() -> true), 4, (shard, items) -> {
        CompletableFuture<String> answer = new CompletableFuture<>();
        sent.add(List.copyOf(items));
        answers.add(answer);
        return item -> answer.thenApply(it -> it + item);
    });

    @Test
    void aRequestIsAnsweredOnlyByACallThatLeftAfterIt() {
        trips.join(SHARD, 1);
        assertThat(sent).hasSize(1);
        trips.join(SHARD, 2);
        CompletableFuture<String> third = trips.join(SHARD, 3);
        loop.pass(Duration.ZERO);
        CompletableFuture<String> fourth = trips.join(SHARD, 4);
        loop.pass(Duration.ZERO);
        trips.join(SHARD, 5);
        answers.get(1).complete("b");

        assertThat(sent).containsExactly(List.of(1), List.of(2, 3), List.of(4, 5));
        assertThat(third).isCompletedWithValue("b3");
        assertThat(fourth).isNotDone();
    }

    @Test
    void stuckCallsHoldUpOthersOnlyBrieflyAndFailAlone() {
        List<CompletableFuture<String>> results =
                IntStream.range(0, 6).mapToObj(it -> trips.join(SHARD, it)).toList();
        loop.pass(SharedTrips.LONGEST_WAIT);
        answers.get(1).completeExceptionally(new Unavailable("no answer"));
        answers.get(2).complete("c");

        assertThat(sent).containsExactly(List.of(0), List.of(1, 2, 3, 4), List.of(5));
        assertThat(results.subList(1, 5)).allMatch(CompletableFuture::isCompletedExceptionally);
        assertThat(results.get(5)).isCompletedWithValue("c5");
    }
}
