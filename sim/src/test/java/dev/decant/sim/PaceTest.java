package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.pacing.Pace;
import dev.decant.protocol.port.BulkTransfer.Chunk;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MB = 1_000_000;

    private final World world = new World(1, List.of("a"), Map.of("hot", true));
    private final ProtocolLoop loop = world.ports(world.boot("mover", "a"), (event, subject, detail) -> {})
            .loop();
    private final Pace pace = new Pace(loop, 8, () -> 10 * MB);

    @Test
    void smallChunksPayForWhatTheyHeldAndNotForWhatTheyMightHave() {
        assertThat(secondsFor(chunks(1_000, true, 2 * MB, MB / 10))).isBetween(10.0, 13.0);
    }

    @Test
    void aSmallChunkPassesAQueueOfLargeOnesWhichKeepToTheRate() {
        CompletableFuture<?> large = chunks(10, false, 30 * MB, 30 * MB);

        assertThat(secondsFor(chunks(1, true, 2 * MB, MB))).isLessThan(0.2);
        assertThat(secondsFor(large)).isBetween(26.0, 28.0);
    }

    @Test
    void theSmallerOfTwoLargeTablesGoesFirst() {
        chunks(20, false, 10 * MB, 10 * MB);

        assertThat(secondsFor(chunks(3, false, 10 * MB, 10 * MB))).isLessThan(4.5);
    }

    @Test
    void noRunOfSmallerTablesHoldsUpALargerOneForEver() {
        CompletableFuture<?> larger = chunks(3, false, 100 * MB, 100 * MB);
        IntStream.range(0, 1_000).forEach(table -> chunks(1, false, 10 * MB, 10 * MB));

        assertThat(secondsFor(larger)).isLessThan(40.0);
    }

    @Test
    void anEndlessRunOfSmallChunksLeavesLargeOnesHalfTheRate() {
        chunks(10_000, true, MB, MB);

        assertThat(secondsFor(chunks(11, false, 10 * MB, 10 * MB))).isBetween(18.0, 23.0);
    }

    @Test
    void aChunkThatHeldFarMoreThanItPaidForHoldsUpItsOwnTableAndNoSmallerOne() {
        CompletableFuture<?> skewed = pace.runLarge(MB, MB, () -> slowly(new Chunk(1, 1, 600 * MB)));
        world.runFor(Duration.ofSeconds(1));

        assertThat(secondsFor(chunks(3, false, 10 * MB, 10 * MB))).isLessThan(6.0);
        assertThat(secondsFor(skewed)).isBetween(55.0, 60.0);
    }

    private CompletableFuture<?> chunks(int count, boolean small, long expectedBytes, long bytes) {
        return Async.map(
                Collections.nCopies(count, new Chunk(1, 1, bytes)),
                chunk -> small
                        ? pace.runSmall(expectedBytes, () -> slowly(chunk))
                        : pace.runLarge(count * bytes, expectedBytes, () -> slowly(chunk)));
    }

    private CompletableFuture<Chunk> slowly(Chunk chunk) {
        return Async.sleep(loop, Duration.ofMillis(100)).thenApply(slept -> chunk);
    }

    private double secondsFor(CompletableFuture<?> work) {
        long began = loop.nanos();
        world.await(work);
        return (loop.nanos() - began) / 1e9;
    }
}
