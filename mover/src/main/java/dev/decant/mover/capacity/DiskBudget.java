package dev.decant.mover.capacity;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.PlacementName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The disk space that each ring has left in this site, as moves are promised their share of it. A move's source counts
 * for nothing: it is retained. A ring that does not report its disks is taken to have room.
 */
public final class DiskBudget {

    private final Map<String, Long> used = new HashMap<>();
    private final Map<String, Long> free = new HashMap<>();
    private final Map<String, Integer> copies = new HashMap<>();
    private final Map<String, Long> promised = new HashMap<>();

    /** The placements that take nothing of this site's disks, though their rings have nodes here. */
    private final Set<String> elsewhere = new HashSet<>();

    private final Set<String> archives = new HashSet<>();

    /** Placements on one ring each have their own used bytes, and the same free ones. */
    public DiskBudget(List<Placement> placements, Map<String, Disk> disks) {
        for (Placement placement : placements) {
            if (placement.isArchive()) {
                archives.add(placement.name());
            }
            if (!placement.sites().isEmpty() && !disks.containsKey(placement.name())) {
                elsewhere.add(placement.name());
            }

            Optional.ofNullable(disks.get(placement.name())).ifPresent(disk -> {
                used.merge(placement.ring(), disk.usedBytes(), Long::sum);
                free.put(placement.ring(), disk.freeBytes());
                copies.put(placement.ring(), disk.copies());
            });
        }
    }

    /** All the disk of the placement's ring, used or free. */
    public Optional<Long> capacity(String placement) {
        String ring = PlacementName.parse(placement).ring();
        return Optional.ofNullable(free.get(ring))
                .filter(bytes -> !elsewhere.contains(placement))
                .map(bytes -> bytes + requireNonNull(used.get(ring)));
    }

    /** In bytes of one copy, with no hope of compression. */
    public long room(String placement) {
        String ring = PlacementName.parse(placement).ring();
        return capacity(placement)
                .map(all -> (requireNonNull(free.get(ring)) - (long) (Seating.Host.SPARE * all))
                        / requireNonNull(copies.get(ring)))
                .map(room -> Math.max(0, room - promised.getOrDefault(ring, 0L)) * bytesForOneKept(placement))
                .orElse(Long.MAX_VALUE);
    }

    /** Why a table of this size does not fit, if it does not. */
    public Optional<String> objection(String placement, long bytes) {
        long room = room(placement);
        return bytes <= room
                ? Optional.empty()
                : Optional.of("it would overfill %s: the table has %s, and ring %s has room for %s more"
                        .formatted(
                                placement,
                                HumanUnits.bytes(bytes),
                                PlacementName.parse(placement).ring(),
                                HumanUnits.bytes(room)));
    }

    public void promise(String placement, long bytes) {
        promised.merge(PlacementName.parse(placement).ring(), bytes / bytesForOneKept(placement), Long::sum);
    }

    private int bytesForOneKept(String placement) {
        return archives.contains(placement) ? Placement.ARCHIVED_FOR_ONE_KEPT : 1;
    }
}
