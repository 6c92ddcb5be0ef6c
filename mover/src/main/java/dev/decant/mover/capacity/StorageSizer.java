package dev.decant.mover.capacity;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.port.BulkTransfer.Disk;
import dev.decant.protocol.port.BulkTransfer.Footprint;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.AdaptivePageSize;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Measures storages and disks, in this site. */
public final class StorageSizer {
    /** With a dozen rows from each, an estimate is about a tenth out. */
    private static final int SAMPLED_RANGES = 8;

    private final Ports ports;
    private final Limits limits;
    private final PlacementRegistry placements;
    private @Nullable CompletableFuture<Map<String, Disk>> disks;
    private long disksAskedAt;

    public StorageSizer(Ports ports, Limits limits, PlacementRegistry placements) {
        this.ports = ports;
        this.limits = limits;
        this.placements = placements;
    }

    /** The bytes of one copy, before compression. Only a ring that cannot say what it holds is sampled. */
    public CompletableFuture<Long> size(Storage storage) {
        if (ports.bulk().serves(storage.placement())) {
            return ports.bulk().footprint(storage).thenApply(Footprint::bytes);
        }
        List<HashRange> ranges = IntStream.range(0, SAMPLED_RANGES)
                .mapToObj(index -> HashRange.slice(index, SAMPLED_RANGES))
                .toList();
        return Async.map(ranges, range -> estimate(storage, range))
                .thenApply(sizes -> sizes.stream().mapToLong(Long::longValue).sum());
    }

    private CompletableFuture<Long> estimate(Storage storage, HashRange range) {
        return new AdaptivePageSize(limits, ports.events())
                .read(rows -> ports.rows().scan(storage, range, rows))
                .thenApply(first -> Math.round(first.bytes()
                        * range.fraction()
                        / range.endingAt(first.end()).fraction()));
    }

    /** By placement, for those that answered lately. It never fails. */
    public CompletableFuture<Map<String, Disk>> disks() {
        long now = ports.loop().nanos();
        if (disks == null
                || (disks.isDone() && now - disksAskedAt > limits.lately().toNanos())) {
            Map<String, Disk> answers = new HashMap<>();
            disksAskedAt = now;
            disks = Async.map(placements.all(), placement -> ask(placement.name(), answers))
                    .thenApply(asked -> answers);
        }
        return disks;
    }

    public CompletableFuture<DiskBudget> space() {
        return disks().thenApply(answers -> new DiskBudget(placements.all(), answers));
    }

    private CompletableFuture<Void> ask(String placement, Map<String, Disk> answers) {
        return ports.bulk().serves(placement)
                ? Async.bestEffort(ports.bulk().disk(placement).thenAccept(disk -> answers.put(placement, disk)))
                : Async.done();
    }
}
