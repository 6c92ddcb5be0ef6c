package dev.decant.mover.schedule;

import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.support.Async;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Lets moves begin one after another, at the rate that clients bear. A small move has hardly any bytes to pace, and
 * its steps cost as much as a large one's. And a rate keeps the flow up where a window would not: when a paused server
 * makes every move take longer, more of them are under way.
 */
final class MoveStartLimiter {
    private record Caller(String table, int priority, long orderedMicros, String moveId) {}

    private final Supplier<CompletableFuture<?>> opening;
    private final Consumer<String> wake;
    private final Map<String, Caller> callers = new HashMap<>();
    private final NavigableSet<Caller> outside = new TreeSet<>(Comparator.comparingInt(Caller::priority)
            .reversed()
            .thenComparingLong(Caller::orderedMicros)
            .thenComparing(Caller::moveId));
    private boolean attended;

    /** @param opening is done when the next may come in */
    MoveStartLimiter(Supplier<CompletableFuture<?>> opening, Consumer<String> wake) {
        this.opening = opening;
        this.wake = wake;
    }

    /** Whether the order is through. If not, its table is woken when it is. */
    boolean tryStart(String table, Order order) {
        Caller caller =
                new Caller(table, order.terms().priority(), order.origin().micros(), order.moveId());
        if (!caller.equals(callers.get(table))) {
            leave(table);
            outside.add(caller);
            attend();
            callers.put(table, caller);
        }
        return !outside.contains(caller);
    }

    void leave(String table) {
        Caller caller = callers.remove(table);
        if (caller != null) {
            outside.remove(caller);
        }
    }

    private void attend() {
        if (!attended) {
            attended = true;
            Async.repeatWhile(() -> !outside.isEmpty(), () -> opening.get().thenRun(this::letOneIn))
                    .whenComplete((ended, failure) -> attended = false);
        }
    }

    /** One that is let in as it knocks is not on the list yet, and needs no waking. */
    private void letOneIn() {
        Caller next = outside.pollFirst();
        if (next != null && callers.containsKey(next.table())) {
            wake.accept(next.table());
        }
    }
}
