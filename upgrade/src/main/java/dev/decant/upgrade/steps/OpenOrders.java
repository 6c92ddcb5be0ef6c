package dev.decant.upgrade.steps;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The orders that may yet change which storages of a table are live. The new movers take over all others: a retention, an
 * expiry, a purge, and any order that no old mover has touched.
 */
record OpenOrders(Map<String, OrderState> byTable) {
    static OpenOrders of(Map<String, List<Fact>> facts, List<String> sites) {
        Map<String, OrderState> open = new TreeMap<>();
        facts.forEach((table, its) -> TableFacts.of(table, its)
                .current()
                .map(TableIncarnation::top)
                .filter(top -> !top.reached(Step.EXPIRED)
                        && !(top.reached(Step.PROMOTED) && top.awaited(sites).isEmpty()))
                .ifPresent(top -> open.put(table, top)));
        return new OpenOrders(open);
    }

    List<String> all() {
        return describe(order -> true);
    }

    /** Those that only the old movers can finish. */
    List<String> begun() {
        return describe(it -> !it.confirmations().isEmpty()
                || it.reached(it.order().kind() == Order.Kind.CREATION ? Step.COPIED : Step.MIRRORING));
    }

    private List<String> describe(Predicate<OrderState> which) {
        return byTable.entrySet().stream()
                .filter(it -> which.test(it.getValue()))
                .map(it -> "%s (%s%s)"
                        .formatted(
                                it.getKey(),
                                it.getValue().step(),
                                it.getValue().isPaused()
                                        ? ", paused"
                                        : it.getValue().isHeld() ? ", held" : ""))
                .toList();
    }
}
