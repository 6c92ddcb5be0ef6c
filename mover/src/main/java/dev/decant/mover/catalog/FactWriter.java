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
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.support.Async;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Writes facts so that movers will find them, and files them away when they no longer matter. */
public final class FactWriter implements FactRecorder {
    private final Catalog catalog;
    private final CatalogIndexes indexes;
    private final OrderArchive history;
    private final AnswerArchive answers;
    private final MoverNotifications notifications;
    private final EventListener events;

    FactWriter(
            Catalog catalog,
            CatalogIndexes indexes,
            OrderArchive history,
            AnswerArchive answers,
            MoverNotifications notifications,
            EventListener events) {
        this.catalog = catalog;
        this.indexes = indexes;
        this.history = history;
        this.answers = answers;
        this.notifications = notifications;
        this.events = events;
    }

    @Override
    public CompletableFuture<Void> place(String table, Fact.Reached first) {
        return place(table, first, List.of());
    }

    /**
     * The index comes first: were this process to die in between, nobody would know to drive the order.
     *
     * @param beside earlier facts that every site should get in the same write
     */
    public CompletableFuture<Void> place(String table, Fact.Reached first, List<? extends Fact> beside) {
        List<Fact> facts =
                Stream.<Fact>concat(beside.stream(), Stream.of(first)).toList();
        Order order = first.order();
        CompletableFuture<Void> indexed =
                Safeguard.INDEX_BEFORE_ORDER.holds() ? indexes.enter(table, order) : indexes.list(table, order);
        // Told only once it can be read: a mover that looked in vain for a new order would not look again.
        return indexed.thenCompose(entered -> catalog.record(table, facts))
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

    /**
     * A site that takes writes to a table must list it too, or a backup would miss it. Its row may have been lost. And no
     * site may serve the table before it knows of the calls that found none here, or a repeat there would delete it.
     */
    @Override
    public CompletableFuture<Void> confirm(String table, Order order, Fact.Confirmed fact) {
        boolean opens = order.kind() == Order.Kind.CREATION && fact.step() == Step.MIRRORING;
        return (opens ? CompletableFuture.allOf(indexes.list(table, order), answers.spread(table)) : Async.done())
                .thenCompose(listed -> record(table, fact));
    }

    @Override
    public CompletableFuture<Void> record(String table, Fact fact) {
        return record(table, List.of(fact));
    }

    /** A notification that gets ahead of its facts is a look in vain, and the table's mover looks again by itself. */
    @Override
    public CompletableFuture<Void> record(String table, List<Fact> facts) {
        CompletableFuture<Void> recorded = catalog.record(table, facts);
        notifications.tell(table);
        return recorded;
    }

    /**
     * Files and forgets what a finished order has made obsolete, and earlier incarnations too once all are purged.
     *
     * @param facts what any site knows
     */
    public CompletableFuture<Void> prune(TableFacts facts, Order finished, List<String> sites) {
        OrderRank rank = finished.rank();
        // If an order has followed, it will do the pruning.
        Optional<TableIncarnation> own =
                facts.incarnationOf(rank).filter(it -> it.top().rank().equals(rank));
        if (own.isEmpty()) {
            return Async.done();
        }
        if (!own.get().top().isPurgedIn(sites)) {
            return prune(facts, own.get().idleRollbacks(sites), sites);
        }
        return own.get()
                .prunableBelow(sites)
                .map(kept -> file(facts, own.get().below(kept).stream(), sites)
                        .thenCompose(filed -> catalog.prune(facts.table(), kept)))
                .orElse(Async.done())
                .thenCompose(pruned -> pruneAboveCollection(facts, own.get(), sites))
                .thenCompose(pruned -> forgetBefore(rank.incarnation(), facts, sites));
    }

    private CompletableFuture<Void> pruneAboveCollection(TableFacts facts, TableIncarnation own, List<String> sites) {
        List<OrderState> past = own.prunableAboveCollection(sites);
        return past.isEmpty()
                ? Async.done()
                : file(facts, Stream.of(new TableIncarnation(past)), sites)
                        .thenCompose(filed -> catalog.pruneAbove(
                                facts.table(),
                                own.keptCollection().orElseThrow(),
                                past.get(0).rank()));
    }

    private CompletableFuture<Void> prune(TableFacts facts, List<OrderState> idle, List<String> sites) {
        return idle.isEmpty()
                ? Async.done()
                : file(facts, Stream.of(new TableIncarnation(idle)), sites)
                        .thenCompose(filed -> catalog.prune(
                                facts.table(),
                                idle.get(idle.size() - 1).rank(),
                                idle.get(0).rank()));
    }

    private CompletableFuture<Void> forgetBefore(int incarnation, TableFacts facts, List<String> sites) {
        List<TableIncarnation> earlier = facts.incarnations().stream()
                .filter(it -> it.number() < incarnation)
                .toList();
        return !earlier.isEmpty() && earlier.stream().allMatch(it -> it.isGoneFrom(sites))
                ? file(facts, earlier.stream(), sites).thenCompose(filed -> catalog.forget(facts.table(), incarnation))
                : Async.done();
    }

    private CompletableFuture<Void> file(TableFacts facts, Stream<TableIncarnation> past, List<String> sites) {
        String table = facts.table();
        List<OrderState> orders = past.flatMap(it -> it.orders().stream())
                .map(it -> facts.asShown(it, sites))
                .toList();
        return history.file(table, orders)
                // A site that got the erasure and not the files would take a repeated request for a new one.
                .thenCompose(filed -> history.settle(table, orders))
                .thenCompose(settled -> indexes.close(table, orders))
                .thenRun(() -> events.record(Event.FACTS_PRUNED, table, orders.size() + " orders"));
    }

    /** A write to another site may be lost for good, with the disks that held it. */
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
