package dev.decant.mover.capacity;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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

    /** Empty if it cannot be had, as it is only advice. */
    public CompletableFuture<Optional<Seating>> seating(String placement) {
        return ports.capacity().seating(placement).handle((seating, failure) -> {
            if (failure != null) {
                PeriodicTask.reportIfBug(ports, placement, failure);
            }
            return Optional.ofNullable(seating);
        });
    }

    /** The new storage, on the groups that suit it now. It waits for no source that is dead, and never fails. */
    public CompletableFuture<Storage> seat(Storage made, Optional<Storage> source) {
        boolean isSplit = source.filter(
                        it -> it.shards() < made.shards() && it.placement().equals(made.placement()))
                .isPresent();
        return seating(made.placement())
                .thenCompose(found -> found.map(seating -> sizeIfPrompt(source.filter(it -> seating.isMeasured()))
                                .thenApply(bytes -> GroupChooser.seat(
                                        made,
                                        seating,
                                        bytesOnANode(made.placement(), bytes),
                                        isSplit,
                                        ports.loop().random())))
                        .orElse(CompletableFuture.completedFuture(made)));
    }

    private long bytesOnANode(String placement, long bytes) {
        return placements.all().stream()
                .filter(it -> it.name().equals(placement))
                .findFirst()
                .map(it -> it.bytesOnANode(bytes))
                .orElse(bytes);
    }

    private CompletableFuture<Long> sizeIfPrompt(Optional<Storage> storage) {
        return storage.map(it -> Async.call(() -> size(it))
                        .exceptionally(failure -> 0L)
                        .applyToEither(
                                Async.sleep(ports.loop(), limits.lately()).thenApply(late -> 0L), bytes -> bytes))
                .orElse(CompletableFuture.completedFuture(0L));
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
