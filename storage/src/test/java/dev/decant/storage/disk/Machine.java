package dev.decant.storage.disk;

import dev.decant.store.port.DiskFailure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** Real disks in a test's folder, with proofs of their own and no upkeep but what the test asks for. */
final class Machine implements CompactionBudget, DiskActivity, AutoCloseable {
    final Path data;
    final Path memory;
    final CompletableFuture<DiskFailure> failure = new CompletableFuture<>();
    final List<Boolean> ingestedAsFiles = new CopyOnWriteArrayList<>();
    final AtomicLong rowBlocks = new AtomicLong();
    final AtomicLong indexBlocks = new AtomicLong();
    RocksDisks disks;
    volatile boolean isHeld;
    volatile boolean isFilling;
    volatile boolean hasClients;
    final AtomicInteger diskTurns = new AtomicInteger();
    volatile double cores = Double.POSITIVE_INFINITY;

    private final ExecutorService loop = Executors.newSingleThreadExecutor();
    private final long memoryBytes;
    private int boots;

    Machine(Path folder, long memoryBytes) throws IOException {
        this.data = folder.resolve("data");
        // On a disk, a store into a mapped page that has been written back moves the file's time, and so voids its
        // proof.
        this.memory = Files.createTempDirectory(Path.of("/dev/shm"), "proofs");
        this.memoryBytes = memoryBytes;
        disks = disksOf("n1", data);
    }

    RocksDisks disksOf(String node, Path folder) throws IOException {
        return new RocksDisks(
                new RocksDisks.Setup(folder, node, "a", memoryBytes, 2),
                new Proofs(memory, "boot " + boots),
                loop,
                this,
                this);
    }

    /** Closing flushes nothing, so it leaves the files as a kill would. */
    void restart(boolean rebooted) {
        disks.close();
        boots += rebooted ? 1 : 0;
        try {
            disks = disksOf("n1", data);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    RocksDisk open() {
        return (RocksDisk) await(disks.open(DiskContract.CLUSTER, DiskContract.REPLICA, false, failure::complete));
    }

    Path replica() {
        return disks.folderOf(DiskContract.REPLICA);
    }

    /** The replica's files whose names match, in order. */
    List<Path> files(String pattern) throws IOException {
        return Folders.names(replica()).stream()
                .filter(it -> it.matches(pattern))
                .sorted()
                .map(replica()::resolve)
                .toList();
    }

    static <T> T await(CompletableFuture<T> future) {
        try {
            return future.join();
        } catch (CompletionException e) {
            throw (RuntimeException) e.getCause();
        }
    }

    /** Makes one folder of files the same as another. */
    static void copy(Path from, Path to) throws IOException {
        Folders.deleteAll(to);
        Files.createDirectories(to);
        for (String name : Folders.names(from)) {
            Files.copy(from.resolve(name), to.resolve(name));
        }
    }

    @Override
    public void ingested(long bytes, boolean asFiles) {
        ingestedAsFiles.add(asFiles);
    }

    @Override
    public void readBlocks(long ofRows, long ofIndexes) {
        rowBlocks.addAndGet(ofRows);
        indexBlocks.addAndGet(ofIndexes);
    }

    @Override
    public boolean isHeld() {
        return isHeld;
    }

    @Override
    public boolean isFilling() {
        return isFilling;
    }

    @Override
    public boolean hasClients() {
        return hasClients;
    }

    @Override
    public void awaitDiskTurn(long nanos) {
        diskTurns.incrementAndGet();
    }

    @Override
    public double cores() {
        return cores;
    }

    @Override
    public void charge(long cpuNanos) {}

    @Override
    public void close() {
        disks.close();
        loop.shutdown();
        try {
            Folders.deleteAll(memory);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
