package dev.decant.operations.plan;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Capacity.Disk;
import dev.decant.protocol.port.Seating;
import dev.decant.protocol.row.Storage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.stream.Collectors;

/**
 * Every table and placement, as measured from one site.
 *
 * @param disks by placement, for those that report them
 * @param storages how many copies each placement holds: primaries, targets, and those kept for a rollback
 * @param seatings by placement, for those whose machines can differ
 * @param lost the placements whose sites are all retired
 * @param silentSites those whose servers are not heard from, and may be using any table
 * @param retainedDeleted by placement, the names of the deleted tables that it still holds
 */
public record TableSurvey(
        List<Table> tables,
        List<Placement> placements,
        Map<String, Disk> disks,
        Map<String, Integer> storages,
        Map<String, Seating> seatings,
        List<String> lost,
        List<String> silentSites,
        Map<String, SortedSet<String>> retainedDeleted) {
    private static final int NAMES_SHOWN = 10;

    public TableSurvey(
            List<Table> tables,
            List<Placement> placements,
            Map<String, Disk> disks,
            Map<String, Integer> storages,
            Map<String, Seating> seatings,
            List<String> lost) {
        this(tables, placements, disks, storages, seatings, lost, List.of(), Map.of());
    }

    /**
     * @param movingTo the target of its move, if it has one that is not yet promoted
     * @param sinceMove the time since its last move or cancel was ordered, if it has had one
     */
    public record Table(
            TableRef ref,
            Storage primary,
            Optional<Storage> movingTo,
            long bytes,
            double requestsPerSecond,
            Duration idle,
            Optional<Duration> sinceMove,
            boolean isPinned,
            KeyLoads keys) {
        public Table(
                TableRef ref,
                Storage primary,
                Optional<Storage> movingTo,
                long bytes,
                double requestsPerSecond,
                Duration idle) {
            this(ref, primary, movingTo, bytes, requestsPerSecond, idle, Optional.empty(), false, KeyLoads.NONE);
        }

        public String name() {
            return ref.name();
        }
    }

    public List<Table> tablesIn(String placement) {
        return tables.stream()
                .filter(table -> table.primary().placement().equals(placement))
                .toList();
    }

    /** For an operator who wants to remove the placement. No listing of tables shows these, and no move takes them away. */
    Optional<String> deletedTablesIn(String placement) {
        return Optional.ofNullable(retainedDeleted.get(placement))
                .map(names -> "it keeps the deleted "
                        + (names.size() == 1 ? "table " : "tables ")
                        + names.stream().limit(NAMES_SHOWN).collect(Collectors.joining(", "))
                        + (names.size() > NAMES_SHOWN ? " and " + (names.size() - NAMES_SHOWN) + " more" : "")
                        + " until the retention ends, which `decant table deleted NAME` shows");
    }

    public long bytesIn(String placement) {
        return tablesIn(placement).stream().mapToLong(Table::bytes).sum();
    }

    List<Table> largestFirst() {
        return tables.stream()
                .sorted(Comparator.comparingLong(Table::bytes).reversed().thenComparing(Table::name))
                .toList();
    }

    /** By its full name. One that is not known counts as hot, and closed. */
    Placement placement(String name) {
        return placements.stream()
                .filter(it -> it.name().equals(name))
                .findFirst()
                .orElse(new Placement(name, false, true));
    }
}
