package dev.decant.mover.catalog;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.FactRecorder;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes facts so that movers will find them, and files them away when they no longer matter. */
public final class FactWriter implements FactRecorder {
    private final Catalog catalog;
    private final CatalogIndexes indexes;
    private final OrderArchive history;
    private final MoverNotifications notifications;
    private final EventListener events;

    FactWriter(
            Catalog catalog,
            CatalogIndexes indexes,
            OrderArchive history,
            MoverNotifications notifications,
            EventListener events) {
        this.catalog = catalog;
        this.indexes = indexes;
        this.history = history;
        this.notifications = notifications;
        this.events = events;
    }

    /** The index comes first: were this process to die in between, nobody would know to drive the order. */
    @Override
    public CompletableFuture<Void> place(String table, Fact.Reached first) {
        Order order = first.order();
        CompletableFuture<Void> indexed =
                Safeguard.INDEX_BEFORE_ORDER.holds() ? indexes.enter(table, order) : indexes.list(table, order);
        // Told only once it can be read: a mover that looked in vain for a new order would not look again.
        return indexed.thenCompose(entered -> catalog.record(table, List.of(first)))
                .thenRun(() -> notifications.tell(table))
                .thenRun(() -> events.record(
                        Event.ORDERED,
                        table + " " + order.moveId(),
                        order.kind()
                                + order.target().map(target -> " to " + target).orElse("")))
                // An order that lands below a prune under way is erased unseen, and must still be found by its id.
                .thenCompose(
                        ordered -> history.file(table, List.of(new OrderState(order, first.step(), List.of(first)))))
                .thenApply(filed -> null);
    }

    /** A site that takes writes to a table must list it too, or a backup would miss it. Its row may have been lost. */
    @Override
    public CompletableFuture<Void> confirm(String table, Order order, Fact.Confirmed fact) {
        boolean opens = order.kind() == Order.Kind.CREATION && fact.step() == Step.MIRRORING;
        return (opens ? indexes.list(table, order) : Async.done()).thenCompose(listed -> record(table, fact));
    }

    @Override
    public CompletableFuture<Void> record(String table, Fact fact) {
        return record(table, List.of(fact));
    }

    /** A notification that gets ahead of its facts is a look in vain, and the table's mover looks again by itself. */
    private CompletableFuture<Void> record(String table, List<Fact> facts) {
        CompletableFuture<Void> recorded = catalog.record(table, facts);
        notifications.tell(table);
        return recorded;
    }

    /** Files and forgets the orders below a finished one, and earlier incarnations too unless one is still being deleted. */
    public CompletableFuture<Void> prune(TableFacts facts, Order finished, List<String> sites) {
        OrderRank rank = finished.rank();
        // Only a purge answers for what lies below it. A creation ends without one.
        if (facts.orders().noneMatch(it -> it.rank().equals(rank) && it.isPurgedIn(sites))) {
            return Async.done();
        }
        // An expiry leaves the move that it follows, which is still the table's latest.
        OrderRank kept = finished.kind() == Order.Kind.EXPIRY ? rank.firstAttempt() : rank;
        boolean earlierIncarnationsEnded = facts.incarnations().stream()
                .noneMatch(incarnation -> incarnation.number() < rank.incarnation()
                        && incarnation.isDeleted()
                        && !incarnation.top().isPurgedIn(sites));
        int fromIncarnation = earlierIncarnationsEnded ? 0 : rank.incarnation();
        List<OrderState> older = facts.orders()
                .filter(it -> kept.isAbove(it.rank()) && it.rank().incarnation() >= fromIncarnation)
                .toList();
        if (older.isEmpty()) {
            return Async.done();
        }
        return history.file(facts.table(), older)
                // A site that got the erasure and not the files would take a repeated request for a new one.
                .thenCompose(filed -> history.settle(facts.table(), older))
                .thenCompose(settled -> catalog.prune(facts.table(), fromIncarnation, kept))
                .thenRun(() -> events.record(Event.FACTS_PRUNED, facts.table(), older.size() + " orders"));
    }

    /** A write to another site may be lost for good, with the node that held its hint. */
    public CompletableFuture<Void> sendAgain(String table, OrderState orderState) {
        events.record(
                Event.FACTS_SENT_AGAIN,
                table + " " + orderState.order().moveId(),
                orderState.step().toString());
        List<Fact> current = orderState.facts().stream()
                .filter(fact -> !(fact instanceof Fact.Reached it && it.step() != orderState.step()))
                .filter(fact -> !(fact instanceof Fact.Confirmed it && it.step() != orderState.step()))
                .toList();
        return indexes.enter(table, orderState.order()).thenCompose(entered -> record(table, current));
    }
}
