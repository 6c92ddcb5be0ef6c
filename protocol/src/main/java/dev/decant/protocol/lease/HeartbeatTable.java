package dev.decant.protocol.lease;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * A partition with one row for each run of a process. The run is the row's only writer, and its counter is the stamp, so
 * there is no clock in it and no TTL. A reader tells by its own clock how long a row has stood still.
 */
public final class HeartbeatTable {
    /** A row, and a time for which it has certainly not been written. */
    public record Seen(MetadataRow row, Duration still) {}

    private record Since(long counter, long nanos) {}

    private final Ports ports;
    private final ProtocolLimits limits;
    private final MetadataPartition partition;
    private Map<String, Since> since = new HashMap<>();

    public HeartbeatTable(Ports ports, ProtocolLimits limits, MetadataPartition partition) {
        this.ports = ports;
        this.limits = limits;
        this.partition = partition;
    }

    public static String nameOf(String run) {
        return run.substring(0, Math.max(0, run.lastIndexOf('@')));
    }

    public CompletableFuture<Void> write(String run, long counter, byte[] value) {
        return ports.metadata().write(partition, List.of(new MetadataRow(run, counter, value)));
    }

    /** Stillness runs from the end of one read to the start of another, so that a pause here never adds to it. */
    public CompletableFuture<List<Seen>> read() {
        long began = ports.loop().nanos();
        return MetadataReads.all(ports, partition, limits.partitionPageLines()).thenApply(rows -> {
            long ended = ports.loop().nanos();
            Map<String, Since> next = new HashMap<>();
            for (MetadataRow row : rows) {
                Since before = since.get(row.key());
                boolean same = before != null && before.counter() == row.stamp();
                next.put(row.key(), same ? before : new Since(row.stamp(), ended));
            }
            since = next;
            return rows.stream()
                    .map(row -> new Seen(
                            row,
                            Duration.ofNanos(Math.max(
                                    0,
                                    began - requireNonNull(next.get(row.key())).nanos()))))
                    .toList();
        });
    }

    /** Only up to that counter: should the run wake and write again, it must show again. */
    public CompletableFuture<Void> erase(String run, long counter) {
        return ports.metadata()
                .erase(partition, run, run, Safeguard.ERASE_AT_LAST_COUNTER.holds() ? counter : 1L << 60);
    }

    /** Erases the rows that have stood still for as long as logs are kept, and gives them. */
    public CompletableFuture<List<MetadataRow>> eraseDead(List<Seen> seen) {
        List<MetadataRow> dead = seen.stream()
                .filter(it -> it.still().compareTo(limits.logKeep()) > 0)
                .map(Seen::row)
                .toList();
        return Async.forEach(
                        dead,
                        1,
                        row -> erase(row.key(), row.stamp())
                                .thenRun(() ->
                                        ports.events().record(Event.DEAD_RUN_ERASED, row.key(), partition.name())))
                .thenApply(erased -> dead);
    }
}
