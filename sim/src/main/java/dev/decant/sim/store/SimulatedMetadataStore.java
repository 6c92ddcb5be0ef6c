package dev.decant.sim.store;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.sim.store.Call.Verb;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

record SimulatedMetadataStore(StoreConnection session) implements MetadataStore {
    /** Sooner than the real store forgets, so that erased rows come back within a run. */
    private static final Duration ERASURES_LAST = Duration.ofMinutes(2);

    @Override
    public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
        Partition<String, MetadataRow> replicas = replicas(partition);
        long expiresAt = partition.keep().isZero()
                ? Partition.NEVER
                : in(session.store.clocksAreBehind ? Duration.ZERO : partition.keep());
        List<IntConsumer> parts = new ArrayList<>(rows.size());
        for (MetadataRow row : rows) {
            parts.add(replicas.writing(new Partition.Cell<>(row.key(), row, row.stamp(), expiresAt), session.site));
        }
        Call call = new Call(session.machine, Verb.WRITE, partition.name(), rows);
        return session.write(call, session.store.catalog(), replicas.home(), parts);
    }

    @Override
    public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
        Partition<String, MetadataRow> replicas = replicas(partition);
        Call call = new Call(session.machine, Verb.ERASE, partition.name(), List.of(first, last, stamp));
        IntConsumer erasure = replicas.erasing(first, last, stamp, in(ERASURES_LAST));
        return session.write(call, session.store.catalog(), replicas.home(), List.of(erasure));
    }

    @Override
    public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
        return read(Verb.READ, partition, from, limit);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
        return read(Verb.SETTLE, partition, from, limit);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> settleAmongMost(MetadataPartition partition, String from, int limit) {
        return read(Verb.MEND, partition, from, limit);
    }

    @Override
    public CompletableFuture<List<MetadataRow>> gather(MetadataPartition partition, String from, int limit) {
        return read(Verb.GATHER, partition, from, limit);
    }

    private CompletableFuture<List<MetadataRow>> read(Verb verb, MetadataPartition partition, String from, int limit) {
        return session.read(
                new Call(session.machine, verb, partition.name()),
                session.store.catalog(),
                replicas(partition),
                new StoreConnection.Range<>(from, null, limit),
                rows -> rows);
    }

    private Partition<String, MetadataRow> replicas(MetadataPartition partition) {
        return session.store.lines(partition, session.site);
    }

    private long in(Duration duration) {
        return session.store.timeline.now() + duration.toNanos();
    }
}
