package dev.decant.store.replica;

import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.ReplicaId;
import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.DiskSnapshot;
import dev.decant.store.port.Disks;
import dev.decant.store.port.Remains;
import dev.decant.store.port.Workers;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A node with one folder, in memory, and its workers. */
final class MemoryDisk implements Disks, Disk, Workers {
    private record File(List<Entry> entries) implements StagedFile {
        @Override
        public void discard() {}
    }

    Map<Column, NavigableMap<byte[], byte[]>> columns = new EnumMap<>(Column.class);
    Optional<byte[]> vouched = Optional.empty();
    Optional<DiskFailure.Kind> fault = Optional.empty();
    CompletableFuture<Void> hold = Async.done();
    List<Remains> remains = List.of();
    boolean isStalled;
    long bytes = 1L << 40;
    long freeBytes = bytes;
    int syncs;
    int ingests;
    int setAside;
    long rowBytesRead;
    long mostRowBytesReadForASync;
    Duration syncTakes = Duration.ZERO;
    int rowScans;
    int working;
    int mostWorking;
    ProtocolLoop process;
    Consumer<DiskFailure> onFailure;

    private final TestLoop loop;
    private long rowBytesReadAtLastSync;

    MemoryDisk(TestLoop loop) {
        this.loop = loop;
    }

    Map<Column, NavigableMap<byte[], byte[]>> copy() {
        Map<Column, NavigableMap<byte[], byte[]>> copy = new EnumMap<>(Column.class);
        Stream.of(Column.values()).forEach(it -> copy.put(it, new TreeMap<>(column(it))));
        return copy;
    }

    NavigableMap<byte[], byte[]> column(Column column) {
        return columns.computeIfAbsent(column, it -> new TreeMap<>(Arrays::compareUnsigned));
    }

    private <T> CompletableFuture<T> unlessFaulty(Supplier<T> work) {
        return now(() -> {
            if (fault.isPresent()) {
                throw new DiskFailure(fault.get(), "a test's fault", null);
            }
            return work.get();
        });
    }

    private byte[] counted(Column column, byte[] value) {
        rowBytesRead += column == Column.ROWS && value != null ? value.length : 0;
        return value;
    }

    @Override
    public CompletableFuture<Disk> open(
            long cluster, ReplicaId replica, boolean cold, Consumer<DiskFailure> onFailure) {
        this.onFailure = onFailure;
        return unlessFaulty(() -> this);
    }

    @Override
    public CompletableFuture<Void> setAside(ReplicaId replica) {
        setAside++;
        return delete(replica);
    }

    @Override
    public CompletableFuture<List<Remains>> remainsOf(long cluster, ReplicaId replica) {
        return CompletableFuture.completedFuture(remains);
    }

    @Override
    public CompletableFuture<Void> delete(ReplicaId replica) {
        columns.clear();
        vouched = Optional.empty();
        fault = Optional.empty();
        return Async.done();
    }

    @Override
    public Optional<byte[]> note() {
        return Optional.empty();
    }

    @Override
    public CompletableFuture<Void> keepNote(byte[] note) {
        return Async.done();
    }

    @Override
    public CompletableFuture<List<String>> doubted() {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public Optional<byte[]> witnessed() {
        return Optional.empty();
    }

    @Override
    public CompletableFuture<Void> keepWitnessed(byte[] heard) {
        return Async.done();
    }

    @Override
    public CompletableFuture<BooleanSupplier> keepAside(ReplicaId replica) {
        throw new UnsupportedOperationException("no table collects here");
    }

    @Override
    public Space space() {
        return new Space(bytes - freeBytes, freeBytes);
    }

    @Override
    public CompletableFuture<List<Optional<byte[]>>> get(Column column, List<byte[]> keys) {
        Supplier<List<Optional<byte[]>>> read = () -> keys.stream()
                .map(it -> Optional.ofNullable(counted(column, column(column).get(it))))
                .toList();
        return switch (loop.random.nextInt(4)) {
            case 0 -> now(read);
            case 1 -> CompletableFuture.completedFuture(read.get()).thenCompose(early -> now(() -> early));
            default -> CompletableFuture.completedFuture(read.get());
        };
    }

    @Override
    public CompletableFuture<Void> write(DiskBatch batch) {
        if (isStalled) {
            return new CompletableFuture<>();
        }
        return unlessFaulty(() -> {
                    syncs++;
                    mostRowBytesReadForASync =
                            Math.max(mostRowBytesReadForASync, rowBytesRead - rowBytesReadAtLastSync);
                    rowBytesReadAtLastSync = rowBytesRead;
                    for (DiskBatch.Change change : batch.changes()) {
                        if (change instanceof DiskBatch.Put it) {
                            column(it.column()).put(it.key(), it.value());
                        } else if (change instanceof DiskBatch.Delete it) {
                            column(it.column()).remove(it.key());
                        } else if (change instanceof DiskBatch.DeleteRange it) {
                            column(it.column()).subMap(it.from(), it.to()).clear();
                        }
                    }
                    return batch;
                })
                .thenCompose(shown -> Async.sleep(process, loop.moment().plus(syncTakes)));
    }

    @Override
    public DiskSnapshot snapshot() {
        Map<Column, NavigableMap<byte[], byte[]>> copy = copy();
        return new DiskSnapshot() {
            @Override
            public Optional<byte[]> get(Column column, byte[] key) {
                return Optional.ofNullable(counted(column, copy.get(column).get(key)));
            }

            @Override
            public void scan(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                visit(column, copy.get(column).subMap(from, to), visitor);
            }

            @Override
            public void scanDown(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
                visit(column, copy.get(column).subMap(from, true, to, false).descendingMap(), visitor);
            }

            private void visit(Column column, Map<byte[], byte[]> entries, BiPredicate<byte[], byte[]> visitor) {
                rowScans += column == Column.ROWS ? 1 : 0;
                for (Map.Entry<byte[], byte[]> it : entries.entrySet()) {
                    if (!visitor.test(it.getKey(), counted(column, it.getValue()))) {
                        return;
                    }
                }
            }

            @Override
            public void close() {
                copy.clear();
            }
        };
    }

    @Override
    public StagedFile stage(List<Entry> entries) {
        return new File(entries);
    }

    @Override
    public CompletableFuture<Void> ingest(List<StagedFile> files) {
        ingests++;
        DiskBatch batch = new DiskBatch();
        files.forEach(file -> ((File) file).entries.forEach(it -> batch.put(Column.ROWS, it.key(), it.value())));
        return write(batch);
    }

    @Override
    public CompletableFuture<Void> erase(List<Disk.Range> ranges) {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void reclaim(Column column, byte[] from, byte[] to) {}

    @Override
    public long sizeOf(Column column, byte[] from, byte[] to) {
        rowScans += from.length > 0 ? 1 : 0;
        return column(column).subMap(from, to).values().stream()
                .mapToLong(it -> it.length)
                .sum();
    }

    @Override
    public long usedBytes() {
        return sizeOf(Column.ROWS, Layout.FIRST, Layout.END);
    }

    @Override
    public void vouch(byte[] note) {
        vouched = Optional.of(note);
    }

    @Override
    public Optional<byte[]> proof() {
        return vouched;
    }

    @Override
    public CompletableFuture<Void> close() {
        return isStalled ? new CompletableFuture<>() : Async.sleep(process, Duration.ofMillis(2));
    }

    @Override
    public <T> CompletableFuture<T> now(Supplier<T> work) {
        mostWorking = Math.max(mostWorking, ++working);
        return Async.sleep(process, loop.moment()).thenApply(slept -> {
            working--;
            return work.get();
        });
    }

    @Override
    public <T> CompletableFuture<T> paced(WorkPriority priority, Supplier<T> work) {
        return hold.thenCompose(ended -> now(work));
    }

    @Override
    public NodeLoad follow(BackgroundPolicy policy) {
        throw new UnsupportedOperationException();
    }
}
