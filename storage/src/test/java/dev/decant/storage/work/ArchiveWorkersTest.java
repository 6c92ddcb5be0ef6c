package dev.decant.storage.work;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.store.port.Workers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ArchiveWorkersTest {
    private static final long ROOM = 100;

    private final ExecutorService pool = Executors.newCachedThreadPool();
    private final Workers workers = new ArchiveWorkers(
            new Workers() {
                @Override
                public <T> CompletableFuture<T> now(Supplier<T> work) {
                    return CompletableFuture.supplyAsync(work, pool);
                }

                @Override
                public <T> CompletableFuture<T> paced(WorkPriority priority, Supplier<T> work) {
                    return now(work);
                }

                @Override
                public NodeLoad follow(BackgroundPolicy policy) {
                    return new NodeLoad("node", 0, 0, 0);
                }
            },
            8 * ROOM);

    @AfterEach
    void endThreads() {
        pool.shutdownNow();
    }

    @Test
    void sharesThatGrowAllEndAndExceedTheRoomByOneAtMost() {
        AtomicLong held = new AtomicLong();
        List<CompletableFuture<Long>> all = IntStream.range(0, 20)
                .mapToObj(it -> workers.now(() -> {
                    long most = 0;
                    for (int bytes = 20; bytes <= 60; bytes += 20) {
                        workers.hold(bytes);
                        most = Math.max(most, held.addAndGet(20));
                        LockSupport.parkNanos(500_000);
                    }
                    held.addAndGet(-60);
                    return most;
                }))
                .toList();

        assertThat(all).allSatisfy(it -> assertThat(it.join()).isLessThanOrEqualTo(ROOM + 60));
    }

    @Test
    void workThatAHoldHasStoppedKeepsNoRoomFromClientsOrHandovers() {
        CompletableFuture<Void> isHolding = new CompletableFuture<>();
        CompletableFuture<Void> release = new CompletableFuture<>();
        CompletableFuture<Void> stopped = workers.paced(WorkPriority.MOVE, () -> {
            workers.hold(10 * ROOM);
            isHolding.complete(null);
            return release.join();
        });
        isHolding.join();

        assertThat(workers.paced(WorkPriority.MOVE, () -> workers.tryToHold(1)).join())
                .isFalse();
        assertThat(workers.paced(WorkPriority.HANDOVER, () -> workers.tryToHold(1))
                        .join())
                .isTrue();
        assertThat(workers.now(() -> workers.tryToHold(ROOM)).join()).isTrue();
        release.complete(null);
        stopped.join();
        assertThat(workers.paced(WorkPriority.MOVE, () -> workers.tryToHold(1)).join())
                .isTrue();
    }
}
