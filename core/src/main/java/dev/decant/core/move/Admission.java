package dev.decant.core.move;

import dev.decant.core.Limits;
import dev.decant.core.catalog.Order;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One mover's queue of the moves ordered in its site, with so many under way toward each placement. */
final class Admission {
    private record Ticket(String table, String placement, int priority, String moveId) {
        static Ticket of(String table, Order order) {
            return new Ticket(
                    table,
                    order.target().orElseThrow().placement(),
                    order.terms().priority(),
                    order.moveId());
        }
    }

    private static final class Lane {
        final NavigableSet<Ticket> queued = new TreeSet<>(
                Comparator.comparingInt(Ticket::priority).reversed().thenComparing(Ticket::moveId));
        final Set<Ticket> underWay = new HashSet<>();
    }

    private final Limits limits;
    private final Consumer<String> wake;
    private final Map<String, Ticket> tickets = new HashMap<>();
    private final Map<String, Lane> lanes = new HashMap<>();

    Admission(Limits limits, Consumer<String> wake) {
        this.limits = limits;
        this.wake = wake;
    }

    /** Whether the order may begin. If not, its table is woken when it may. */
    boolean ask(String table, Order order) {
        Ticket ticket = hold(table, order);
        Lane lane = laneOf(ticket);
        if (!lane.underWay.contains(ticket) && lane.underWay.size() >= limits.movesAtOnce()) {
            lane.queued.add(ticket);
            return false;
        }
        underWay(table, order);
        return true;
    }

    /** Counts a move that has begun, also one that another mover let in. */
    void underWay(String table, Order order) {
        Ticket ticket = hold(table, order);
        laneOf(ticket).queued.remove(ticket);
        laneOf(ticket).underWay.add(ticket);
    }

    void leave(String table) {
        Ticket ticket = tickets.remove(table);
        if (ticket == null) {
            return;
        }
        Lane lane = laneOf(ticket);
        lane.queued.remove(ticket);
        lane.underWay.remove(ticket);
        while (lane.underWay.size() < limits.movesAtOnce() && !lane.queued.isEmpty()) {
            Ticket next = lane.queued.pollFirst();
            lane.underWay.add(next);
            wake.accept(next.table());
        }
    }

    private Ticket hold(String table, Order order) {
        Ticket ticket = Ticket.of(table, order);
        if (!ticket.equals(tickets.get(table))) {
            leave(table);
            tickets.put(table, ticket);
        }
        return ticket;
    }

    private Lane laneOf(Ticket ticket) {
        return lanes.computeIfAbsent(ticket.placement(), placement -> new Lane());
    }
}
