package dev.decant.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.machine.EventQueue;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.machine.Trace;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.SimulatedWorkers;
import dev.decant.store.port.Disks;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;

/** What the simulator finds holds for real nodes only if its disks keep the same promises. */
class SimulatedContractTest extends DiskContract {
    private final EventQueue timeline = new EventQueue();
    private final SimulatedStore store = new SimulatedStore(
            timeline,
            new SeededRandom(1),
            new Trace(timeline),
            List.of("a"),
            new SimulatedStore.Shape(Map.of("catalog", 0), Duration.ofSeconds(10), StoreLimits.STANDARD),
            machine -> (event, subject, detail) -> {});
    private final Drive drive = new Drive(store, "disk", new Drive.Watcher() {});
    private SimulatedWorkers workers;
    private Disks disks;

    @BeforeEach
    void start() {
        workers = new SimulatedWorkers(
                store, new dev.decant.sim.machine.Machine("node", 0, timeline, store.random(), store.trace()));
        disks = drive.mount(workers);
    }

    @Override
    Disks disks() {
        return disks;
    }

    @Override
    <T> T await(CompletableFuture<T> future) {
        while (!future.isDone()) {
            assertThat(timeline.step(Long.MAX_VALUE)).isTrue();
        }
        return Machine.await(future);
    }

    @Override
    <T> T offLoop(Supplier<T> work) {
        return await(workers.now(work));
    }

    @Override
    void restart(boolean rebooted) {
        drive.crash();
        if (rebooted) {
            drive.loseProofs();
        }
        start();
    }
}
