package dev.decant.storage.disk;

import dev.decant.store.port.Disks;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

class RocksContractTest extends DiskContract {
    private Machine machine;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        machine = new Machine(folder, 32 << 20);
    }

    @AfterEach
    void stop() {
        machine.close();
    }

    @Override
    Disks disks() {
        return machine.disks;
    }

    @Override
    <T> T await(CompletableFuture<T> future) {
        return Machine.await(future);
    }

    @Override
    <T> T offLoop(Supplier<T> work) {
        return work.get();
    }

    @Override
    void restart(boolean rebooted) {
        machine.restart(rebooted);
    }
}
