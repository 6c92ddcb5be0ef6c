package dev.decant.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatcherTest {
    private static final int MAX_ITEMS = 128;

    private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
    private final List<List<Integer>> batches = new CopyOnWriteArrayList<>();

    @Test
    void everyItemThatWasTakenIsHandedOverOnceInABoundedBatch() throws InterruptedException {
        Batcher<Integer> batcher = new Batcher<>(executor, Duration.ofMillis(1), MAX_ITEMS, batches::add);
        CompletableFuture<Void> allOffered = new CompletableFuture<>();
        executor.execute(allOffered::join);
        List<Integer> items = IntStream.range(0, 2 * MAX_ITEMS + 1).boxed().toList();

        assertThat(items).allMatch(batcher::offer);
        batcher.close();
        assertThat(batcher.offer(-1)).isFalse();
        allOffered.complete(null);
        executor.shutdown();

        assertThat(executor.awaitTermination(60, TimeUnit.SECONDS)).isTrue();
        assertThat(batches).map(List::size).containsExactlyInAnyOrder(MAX_ITEMS, MAX_ITEMS, 1);
        assertThat(batches.stream().flatMap(List::stream)).containsExactlyInAnyOrderElementsOf(items);
    }
}
