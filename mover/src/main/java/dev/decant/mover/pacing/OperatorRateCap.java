package dev.decant.mover.pacing;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The operator's cap on all copying and sweeping in each site, in logical bytes a second. */
public final class OperatorRateCap {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("pace");
    private static final String KEY = "cap";

    private final Ports ports;
    private final Limits limits;
    private Optional<Long> lastRead = Optional.empty();
    private long stamp;

    public OperatorRateCap(Ports ports, Limits limits) {
        this.ports = ports;
        this.limits = limits;
    }

    /** Keeps {@link #lastRead} fresh. It also fetches a change that was lost on its way from another site. */
    public List<PeriodicTask> routines() {
        return List.of(
                new PeriodicTask(ports, limits::placementPoll, this::read),
                new PeriodicTask(ports, limits::slowPoll, this::settle));
    }

    public Optional<Long> lastRead() {
        return lastRead;
    }

    public CompletableFuture<Optional<Long>> read() {
        return MetadataReads.line(ports, PARTITION, KEY).thenApply(row -> {
            stamp = row.map(MetadataRow::stamp).orElse(0L);
            lastRead = row.flatMap(it -> RecordCodec.read(it.value(), in -> in.optional(RecordCodec.In::number)));
            return lastRead;
        });
    }

    /**
     * Empty lifts it. It outranks every cap that any site has acknowledged, whatever their clocks show. In a site that is
     * cut off it works too, as that may be when an operator needs it most, and then the later clock wins.
     */
    public CompletableFuture<Void> set(Optional<Long> bytesPerSecond) {
        byte[] value = encode(bytesPerSecond);
        return Async.bestEffort(settle())
                .thenCompose(settled -> read())
                .thenCompose(before -> ports.metadata()
                        .write(
                                PARTITION,
                                List.of(new MetadataRow(
                                        KEY, Math.max(stamp + 1, ports.loop().wallMicros()), value))));
    }

    private static byte[] encode(Optional<Long> bytesPerSecond) {
        return RecordCodec.out()
                .optional(bytesPerSecond, RecordCodec.Out::number)
                .seal();
    }

    private CompletableFuture<?> settle() {
        return ports.metadata().settle(PARTITION, KEY, 1);
    }
}
