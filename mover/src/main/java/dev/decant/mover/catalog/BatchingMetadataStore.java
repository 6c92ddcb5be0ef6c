package dev.decant.mover.catalog;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A metadata store that holds calls back for the {@link BatchingDelay} and lets them go together, so that they can share requests. */
public final class BatchingMetadataStore implements MetadataStore {
    private static final int WRITE_WEIGHT = 1;
    private static final int READ_WEIGHT = 2;

    private final ProtocolLoop loop;
    private final MetadataStore metadata;
    private final BatchingDelay batchingDelay;
    private final Portions portions;
    private final List<Portions.Call> nextBatch = new ArrayList<>();

    public BatchingMetadataStore(ProtocolLoop loop, MetadataStore metadata, BatchingDelay batchingDelay) {
        this.loop = loop;
        this.metadata = metadata;
        this.batchingDelay = batchingDelay;
        this.portions = new Portions(loop, metadata::together);
    }

    /** Not for leases, nor for anything else that a client's request waits for. */
    public static Ports over(Ports ports, BatchingDelay batchingDelay) {
        MetadataStore batching = new BatchingMetadataStore(ports.loop(), ports.metadata(), batchingDelay);
        return new Ports(ports.loop(), batching, ports.rows(), ports.capacity(), ports.wakeup(), ports.events());
    }

    @Override
    public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
        return send(WRITE_WEIGHT, () -> metadata.write(partition, rows));
    }

    @Override
    public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
        return send(WRITE_WEIGHT, () -> metadata.erase(partition, first, last, stamp));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        return send(READ_WEIGHT, () -> metadata.read(partition, from, limit));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> poll(MetadataPartition partition, String from, int limit) {
        return send(READ_WEIGHT, () -> metadata.poll(partition, from, limit));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
        return send(READ_WEIGHT, () -> metadata.settle(partition, from, limit));
    }

    private <T> CompletableFuture<T> send(int weight, Supplier<CompletableFuture<T>> call) {
        if (nextBatch.isEmpty()) {
            Duration gather = batchingDelay.gather();
            if (gather.isZero()) {
                return call.get();
            }
            loop.after(gather, this::letBatchGo);
        }
        CompletableFuture<Void> turn = new CompletableFuture<>();
        nextBatch.add(new Portions.Call(batchingDelay.sparesClients() ? weight : 0, turn));
        return turn.thenCompose(due -> call.get());
    }

    /** Sorted, so that most portions are one call. */
    private void letBatchGo() {
        List<Portions.Call> batch = nextBatch.stream()
                .sorted(Comparator.comparingInt(Portions.Call::weight))
                .toList();
        nextBatch.clear();
        portions.add(batch);
    }
}
