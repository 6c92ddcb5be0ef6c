package dev.decant.mover.schedule;

import static java.util.Objects.requireNonNull;

import dev.decant.mover.capacity.DiskBudget;
import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One mover's queue of the moves ordered in its site. Each destination ring has a
 * lane for large tables and one for the rest, each with so many under way, so that hours of copying never stand before
 * a move of seconds.
 */
final class AdmissionQueue {
    private record Ticket(
            String table, String placement, int priority, long orderedMicros, String moveId, long bytes) {}

    private record QueueKey(String ring, boolean large) {}

    private static final class Lane {
        final NavigableSet<Ticket> queued = new TreeSet<>(Comparator.comparingInt(Ticket::priority)
                .reversed()
                .thenComparingLong(Ticket::orderedMicros)
                .thenComparing(Ticket::moveId));
        final Set<Ticket> underWay = new HashSet<>();
        final int width;

        Lane(int width) {
            this.width = width;
        }
    }

    private record Place(Ticket ticket, Lane lane) {}

    private final Limits limits;

    private final StorageSizer sizer;
    private final Consumer<String> wake;
    private final Map<String, Place> places = new HashMap<>();
    private final Map<QueueKey, Lane> lanes = new HashMap<>();

    AdmissionQueue(Settings settings, StorageSizer sizer, Consumer<String> wake) {
        this.limits = settings.limits();

        this.sizer = sizer;
        this.wake = wake;
    }

    /**
     * Whether the order may begin. If not, its table is woken when it may. Fails, having given up its place, if the
     * table would overfill its destination.
     */
    CompletableFuture<Boolean> ask(String table, Order order) {
        return place(table, order).thenCompose(place -> {
            Lane lane = place.lane();
            if (!lane.underWay.contains(place.ticket()) && lane.underWay.size() >= lane.width) {
                lane.queued.add(place.ticket());
                return CompletableFuture.completedFuture(false);
            }
            letIn(place);
            return sizer.space().thenApply(space -> requireRoom(place.ticket(), space));
        });
    }

    /** Counts a move that has begun. One that another mover let in is of unknown size, and is counted as small. */
    void underWay(String table, Order order) {
        letIn(isPlaced(table, order) ? requireNonNull(places.get(table)) : newPlace(table, order, 0));
    }

    void leave(String table) {
        Place place = places.remove(table);
        if (place == null) {
            return;
        }
        Lane lane = place.lane();
        lane.queued.remove(place.ticket());
        lane.underWay.remove(place.ticket());
        while (lane.underWay.size() < lane.width && !lane.queued.isEmpty()) {
            Ticket next = lane.queued.pollFirst();
            lane.underWay.add(next);
            wake.accept(next.table());
        }
    }

    private static void letIn(Place place) {
        place.lane().queued.remove(place.ticket());
        place.lane().underWay.add(place.ticket());
    }

    /** What the others have copied so far is counted twice, which errs on the safe side. */
    private boolean requireRoom(Ticket ticket, DiskBudget space) {
        lanes.values().stream()
                .flatMap(lane -> lane.underWay.stream())
                .filter(other -> !other.equals(ticket))
                .forEach(other -> space.promise(other.placement(), other.bytes()));
        space.objection(ticket.placement(), ticket.bytes()).ifPresent(why -> {
            leave(ticket.table());
            throw new Unavailable("disk space, as " + why);
        });
        return true;
    }

    private CompletableFuture<Place> place(String table, Order order) {
        return isPlaced(table, order)
                ? CompletableFuture.completedFuture(places.get(table))
                : sizer.size(order.from().orElseThrow()).thenApply(bytes -> newPlace(table, order, bytes));
    }

    private boolean isPlaced(String table, Order order) {
        return places.containsKey(table) && places.get(table).ticket().moveId().equals(order.moveId());
    }

    private Place newPlace(String table, Order order, long bytes) {
        leave(table);
        String placement = order.target().orElseThrow().placement();
        QueueKey queueKey = new QueueKey(PlacementName.parse(placement).ring(), bytes >= limits.largeTableBytes());
        Lane lane = lanes.computeIfAbsent(
                queueKey, first -> new Lane(queueKey.large() ? limits.largeMovesAtOnce() : limits.movesAtOnce()));
        Place place = new Place(
                new Ticket(
                        table,
                        placement,
                        order.terms().priority(),
                        order.origin().micros(),
                        order.moveId(),
                        bytes),
                lane);
        places.put(table, place);
        return place;
    }
}
