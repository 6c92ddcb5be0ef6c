package dev.decant.node.internals;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StageExecutorTest {
    private final StageExecutor executor = new StageExecutor("test", 1, task -> false);
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private final List<Thread> threads = new CopyOnWriteArrayList<>();

    @Test
    void aCoordinatorDoesNotWaitForItsOwnReplica() throws Exception {
        executor.maybeExecuteImmediately(() -> threads.add(Thread.currentThread()));
        executor.submit(() -> {}).get(10, SECONDS);

        assertThat(threads).hasSize(1).doesNotContain(Thread.currentThread());
    }

    @Test
    void aCoordinatorWritesInPlaceForAsLongAsItsOwnReplicaIsTooManyBytesBehind() throws Exception {
        executor.executeOwn(released::join, StageExecutor.MAX_OWN_BYTES / 2 + 1);
        executor.executeOwn(() -> {}, StageExecutor.MAX_OWN_BYTES / 2);

        executor.executeOwn(() -> threads.add(Thread.currentThread()), 1);
        assertThat(threads).containsExactly(Thread.currentThread());

        released.complete(null);
        executor.submit(() -> {}).get(10, SECONDS);
        executor.executeOwn(() -> threads.add(Thread.currentThread()), 1);
        executor.submit(() -> {}).get(10, SECONDS);
        assertThat(threads).hasSize(2).containsOnlyOnce(Thread.currentThread());
    }

    @Test
    void pastTheBoundTheCallerRunsItsTaskAndAShutdownLosesNone() throws InterruptedException {
        AtomicInteger ran = new AtomicInteger();
        executor.execute(released::join);
        IntStream.range(0, StageExecutor.MAX_QUEUED).forEach(i -> executor.execute(ran::incrementAndGet));

        executor.execute(() -> threads.add(Thread.currentThread()));

        assertThat(threads).containsExactly(Thread.currentThread());
        assertThat(ran).hasValue(0);
        executor.shutdown();
        released.complete(null);
        assertThat(executor.awaitTermination(60, SECONDS)).isTrue();
        assertThat(ran).hasValue(StageExecutor.MAX_QUEUED);
    }
}
