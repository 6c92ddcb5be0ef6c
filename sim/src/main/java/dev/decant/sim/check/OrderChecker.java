package dev.decant.sim.check;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.row.Storage;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** Every order of one table that was ever sent to the store, and whether the table ended as its operators asked. */
public final class OrderChecker {
    private final String table;
    private final NavigableMap<OrderRank, Order> sent = new TreeMap<>();
    private final Set<String> accepted = new HashSet<>();
    private final Set<String> voided = new HashSet<>();
    private final Set<String> promotionsSent = new HashSet<>();
    private final Set<String> promotionsKnown = new HashSet<>();

    public OrderChecker(String table) {
        this.table = table;
    }

    public void sent(Fact.Reached fact) {
        sent.putIfAbsent(fact.rank(), fact.order());
        if (fact.step() == Step.PROMOTED) {
            promotionsSent.add(fact.order().moveId());
        }
    }

    public void accepted(String id) {
        accepted.add(id);
    }

    /** The operator has been told that this cancel came too late. */
    public void voided(String id) {
        voided.add(id);
    }

    /** Whether this is the first that is heard of a promotion that moved the table. */
    public boolean promoted(String id) {
        return promotionsKnown.add(id)
                && sent.descendingMap().values().stream()
                        .filter(order -> order.moveId().equals(id))
                        .findFirst()
                        .filter(order ->
                                order.from().isPresent() && order.target().isPresent())
                        .filter(order -> !order.from().equals(order.target()))
                        .isPresent();
    }

    /** Whether the storage can be the primary only by a promotion that failed, and that a later order passed over. */
    public boolean isGhost(Storage primary) {
        List<String> ids = sent.values().stream()
                .filter(order -> order.targets(primary))
                .map(Order::moveId)
                .filter(promotionsSent::contains)
                .toList();
        return !ids.isEmpty()
                && ids.stream().noneMatch(promotionsKnown::contains)
                && !sent.lastEntry().getValue().targets(primary);
    }

    /**
     * The table must be where the highest accepted order put it, unless that came too late. An order that was sent but
     * not answered may have landed, so any of those above it will do as well. So will a retired site's.
     */
    public void expectOutcome(Optional<Storage> primary, List<String> sites) {
        sent.values().stream()
                .filter(order -> !sites.contains(order.origin().site()))
                .forEach(order -> accepted.remove(order.moveId()));
        for (Order order : sent.descendingMap().values()) {
            if (order.kind() == Order.Kind.REPLACEMENT || order.kind() == Order.Kind.EXPIRY) {
                continue;
            }
            if (order.target().equals(primary) || voided.contains(order.moveId())) {
                expectDeletionsHeld(order, primary);
                return;
            }
            if (accepted.contains(order.moveId())) {
                throw new Violation(
                        "P3",
                        "the last order of %s was %s %s to %s, but it ended on %s",
                        table,
                        order.kind(),
                        order.moveId(),
                        nameOf(order.target()),
                        nameOf(primary));
            }
        }
        if (primary.isPresent()) {
            throw new Violation("P3", "%s ended on %s, which no order asked for", table, primary.get());
        }
    }

    boolean isMadeOutside(List<String> sites, Storage storage) {
        return sent.values().stream()
                .anyMatch(order -> order.rank().made(storage)
                        && !sites.contains(order.origin().site()));
    }

    /** The answers to two requests with one idempotency key. A key means nothing to a later incarnation of the name. */
    public static void expectSameMove(Order first, Order again) {
        if (first.rank().incarnation() == again.rank().incarnation() && !first.equals(again)) {
            throw new Violation("idempotency", "one key gave move %s, and then %s", first.moveId(), again.moveId());
        }
    }

    private void expectDeletionsHeld(Order last, Optional<Storage> primary) {
        for (Order order : sent.values()) {
            boolean endsItsIncarnation = order.isDeletion()
                    && order.rank().incarnation() == last.rank().incarnation();
            if (primary.isPresent() && endsItsIncarnation && accepted.contains(order.moveId())) {
                throw new Violation("P3", "%s was deleted, but lives on in %s", table, primary.get());
            }
        }
    }

    private static String nameOf(Optional<Storage> storage) {
        return storage.map(Storage::toString).orElse("nothing");
    }
}
