package dev.decant.mover.capacity;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Measures storages and disks, in this site. */
public final class StorageSizer {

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

    /** The bytes of one copy, before compression. */
    public CompletableFuture<Long> size(Storage storage) {
        return ports.capacity().size(storage);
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
        return Async.bestEffort(ports.capacity().disk(placement).thenAccept(disk -> answers.put(placement, disk)));
    }
}
