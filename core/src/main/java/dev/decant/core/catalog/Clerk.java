package dev.decant.core.catalog;

import dev.decant.core.Event;
import dev.decant.core.Safeguard;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Witness;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes facts so that movers will find them, and files them away when they no longer matter. */
public final class Clerk implements FactRecorder {
    private final Catalog catalog;
    private final Indexes indexes;
    private final History history;
    private final News news;
    private final Witness witness;

    Clerk(Catalog catalog, Indexes indexes, History history, News news, Witness witness) {
        this.catalog = catalog;
        this.indexes = indexes;
        this.history = history;
        this.news = news;
        this.witness = witness;
    }

    /** The agenda comes first: were this process to die in between, nobody would know to drive the order. */
    @Override
    public CompletableFuture<Void> place(String table, Fact.Reached first) {
        Order order = first.order();
        CompletableFuture<Void> indexed =
                Safeguard.INDEX_BEFORE_ORDER.holds() ? indexes.enter(table, order) : indexes.list(table, order);
        // Told only once it can be read: a mover that looked in vain for a new order would not look again.
        return indexed.thenCompose(entered -> catalog.record(table, List.of(first)))
                .thenRun(() -> news.tell(table))
                .thenRun(() -> witness.saw(
                        Event.ORDERED,
                        table + " " + order.moveId(),
                        order.kind()
                                + order.target().map(target -> " to " + target).orElse("")))
                // An order that lands below a prune under way is erased unseen, and must still be found by its id.
                .thenCompose(ordered -> history.file(table, List.of(new Standing(order, first.step(), List.of(first)))))
                .thenApply(filed -> null);
    }

    /** A site that takes writes to a table must list it too, or a backup would miss it. Its line may have been lost. */
    @Override
    public CompletableFuture<Void> confirm(String table, Order order, Fact.Confirmed fact) {
        boolean opens = order.kind() == Order.Kind.CREATION && fact.step() == Step.MIRRORING;
        return (opens ? indexes.list(table, order) : Async.done()).thenCompose(listed -> record(table, fact));
    }

    @Override
    public CompletableFuture<Void> record(String table, Fact fact) {
        return record(table, List.of(fact));
    }

    /** News that gets ahead of its facts is a look in vain, and the table's mover looks again by itself. */
    private CompletableFuture<Void> record(String table, List<Fact> facts) {
        CompletableFuture<Void> recorded = catalog.record(table, facts);
        news.tell(table);
        return recorded;
    }

    /** Files and forgets the orders below a finished one, and earlier lives too unless one is still being deleted. */
    public CompletableFuture<Void> prune(Facts facts, Order finished, List<String> sites) {
        Rank rank = finished.rank();
        // Only a purge answers for what lies below it. A creation ends without one.
        if (facts.orders().noneMatch(it -> it.rank().equals(rank) && it.isPurgedIn(sites))) {
            return Async.done();
        }
        // An expiry leaves the move that it follows, which is still the table's latest.
        Rank kept = finished.kind() == Order.Kind.EXPIRY ? rank.firstAttempt() : rank;
        boolean earlierLivesEnded = facts.lives().stream()
                .noneMatch(life -> life.number() < rank.life()
                        && life.isDeleted()
                        && !life.top().isPurgedIn(sites));
        int fromLife = earlierLivesEnded ? 0 : rank.life();
        List<Standing> older = facts.orders()
                .filter(it -> kept.isAbove(it.rank()) && it.rank().life() >= fromLife)
                .toList();
        if (older.isEmpty()) {
            return Async.done();
        }
        return history.file(facts.table(), older)
                // A site that got the erasure and not the files would take a repeated request for a new one.
                .thenCompose(filed -> history.settle(facts.table(), older))
                .thenCompose(settled -> catalog.prune(facts.table(), fromLife, kept))
                .thenRun(() -> witness.saw(Event.FACTS_PRUNED, facts.table(), older.size() + " orders"));
    }

    /** A write to another site may be lost for good, with the node that held its hint. */
    public CompletableFuture<Void> sendAgain(String table, Standing standing) {
        witness.saw(
                Event.FACTS_SENT_AGAIN,
                table + " " + standing.order().moveId(),
                standing.step().toString());
        List<Fact> current = standing.facts().stream()
                .filter(fact -> !(fact instanceof Fact.Reached it && it.step() != standing.step()))
                .filter(fact -> !(fact instanceof Fact.Confirmed it && it.step() != standing.step()))
                .toList();
        return indexes.enter(table, standing.order()).thenCompose(entered -> record(table, current));
    }
}
