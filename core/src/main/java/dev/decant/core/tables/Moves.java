package dev.decant.core.tables;

import dev.decant.core.Refusal;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Indexes;
import dev.decant.core.catalog.Life;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Rank;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.catalog.TableRef;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Line;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Orders, shows and steers moves. {@code by} names the operator, for the record. */
public final class Moves {
    /** How many moves one page of a filtered listing looks at. */
    private static final int LISTING_SCAN = 1000;

    private final Ports ports;
    private final Books books;
    private final Desk desk;
    private final Statuses statuses;
    private final List<String> sites;

    public Moves(Ports ports, Settings settings, Books books, Desk desk) {
        this.ports = ports;
        this.books = books;
        this.desk = desk;
        this.statuses = new Statuses(ports, settings);
        this.sites = settings.sites();
    }

    public CompletableFuture<MoveStatus> start(TableRef table, MoveRequest request, String by) {
        return desk.change(table.name(), facts -> {
            Life life = table.in(facts).orElseThrow(table::notFound);
            String key = Desk.digest(String.valueOf(life.number()), request.idempotencyKey());
            return desk.findRepeated(facts, key, request::gave)
                    .thenCompose(same -> same.isPresent()
                            ? statuses.ofMove(facts, same.get())
                            : place(facts, newMove(table.name(), life, request, desk.origin(by, key)), Step.QUEUED));
        });
    }

    /** A move that is unknown here may have been ordered in another site a moment ago, so they are asked too. */
    public CompletableFuture<MoveStatus> status(String table, String id) {
        return desk.look(table).thenCompose(facts -> withMove(facts, id, statuses::ofMove));
    }

    /** A new move, back to the storage that was primary before that one. It skips the queue. */
    public CompletableFuture<MoveStatus> cancel(String table, String id, String by) {
        return desk.change(
                table,
                known -> withMove(known, id, (facts, move) -> {
                    Storage back = Statuses.from(facts, move).orElseThrow();
                    Life life = facts.current().orElseThrow(() -> Refusal.noTable(table));
                    if (life.top().order().targets(back)) {
                        return statuses.ofMove(facts, life.latestMove(sites));
                    }
                    if (!Statuses.isUndoable(facts, move, back)) {
                        throw conflict("old-copy-expired", "the old copy has expired; start a new move instead");
                    }
                    // A repeat that comes late must not undo a move that was ordered after the first cancel.
                    if (life.orders().stream()
                            .anyMatch(it ->
                                    it.rank().isAbove(move.rank()) && it.order().targets(back))) {
                        throw conflict(
                                "already-cancelled", "move " + id + " has been undone; cancel the latest move instead");
                    }
                    boolean rollback = !primaryOf(table, life).equals(back);
                    Order order = new Order(
                            life.top().rank().next(ports.loop()),
                            rollback ? Order.Kind.ROLLBACK : Order.Kind.CANCEL,
                            life.primary(),
                            Optional.of(back),
                            Order.Terms.retaining(
                                    rollback ? move.order().terms().retain() : Duration.ZERO),
                            desk.origin(by, ""),
                            life.stillRetained(sites));
                    return place(facts, order, Step.CREATED);
                }));
    }

    /** Lets a held move go on, now or when it becomes consistent. */
    public CompletableFuture<MoveStatus> promote(String table, String id) {
        return steer(
                table,
                id,
                move -> Optional.<Fact>of(new Fact.Released(move.rank())).filter(it -> move.isHeld()));
    }

    /** Ends the wait for a rollback, and no more: the expiry still takes every site's confirmation. */
    public CompletableFuture<MoveStatus> expire(String table, String id) {
        return steer(table, id, move -> {
            if (!move.reached(Step.PROMOTED)) {
                throw notPromoted(move);
            }
            return Optional.<Fact>of(new Fact.Waived(move.rank()))
                    .filter(it -> move.retains() && !move.reached(Step.EXPIRED));
        });
    }

    public CompletableFuture<MoveStatus> pause(String table, String id) {
        return steer(table, id, move -> toggle(move).filter(it -> !move.isPaused() && move.step() != Step.PURGED));
    }

    public CompletableFuture<MoveStatus> resume(String table, String id) {
        return steer(table, id, move -> toggle(move).filter(it -> move.isPaused()));
    }

    /** The latest first: those in that state, of tables with that prefix, from an earlier page's {@code next} or "". */
    public CompletableFuture<Listing<MoveStatus>> list(Optional<String> state, String prefix, String from, int limit) {
        int scan = state.isEmpty() && prefix.isEmpty() ? limit : Math.max(limit, LISTING_SCAN);
        return ports.ledger().read(Indexes.MOVES, from, scan + 1).thenCompose(lines -> {
            List<Line> page = lines.stream().limit(scan).toList();
            return Async.map(page, line -> listed(line, prefix)).thenApply(found -> {
                List<MoveStatus> moves = new ArrayList<>();
                int next = 0;
                while (next < page.size() && moves.size() < limit) {
                    found.get(next++)
                            .filter(it -> state.map(it.state()::equals).orElse(true))
                            .ifPresent(moves::add);
                }
                return new Listing<>(
                        moves, lines.stream().skip(next).findFirst().map(Line::key));
            });
        });
    }

    private Order newMove(String table, Life life, MoveRequest request, Order.Origin origin) {
        Storage primary = primaryOf(table, life);
        String placement = desk.resolve(request.placement().orElse(primary.placement()));
        int shards = request.shards().orElse(primary.shards());
        Desk.checkShards(shards);
        if (!life.top().reached(Step.PROMOTED)) {
            throw notPromoted(life.top());
        }
        if (primary.hasShape(placement, shards)) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "same-shape",
                    "table %s is on %s/%d already; give another placement or shard count"
                            .formatted(table, placement, shards));
        }
        Rank rank = life.top().rank().next(ports.loop());
        Optional<Storage> target = Optional.of(rank.newStorage(placement, shards));
        return new Order(
                rank,
                Order.Kind.MOVE,
                Optional.of(primary),
                target,
                request.terms(),
                origin,
                life.stillRetained(sites));
    }

    /** A site may hear of a table's move before it hears that the table's creation was promoted. */
    private static Storage primaryOf(String table, Life life) {
        return life.primary()
                .orElseThrow(() ->
                        conflict("table-not-ready", "table " + table + " is still being created; try again shortly"));
    }

    private CompletableFuture<MoveStatus> place(Facts facts, Order order, Step first) {
        return desk.place(facts, order, first).thenApply(after -> plainStatus(after, order.rank()));
    }

    private CompletableFuture<MoveStatus> steer(String table, String id, Function<Standing, Optional<Fact>> change) {
        return desk.change(
                table,
                known -> withMove(known, id, (facts, move) -> {
                    if (!facts.isDriven(move.rank()) && !isRetaining(facts, move)) {
                        throw conflict("move-superseded", "a later order has taken over from move " + id);
                    }
                    return change.apply(move)
                            .map(fact -> desk.record(facts, fact).thenApply(after -> plainStatus(after, move.rank())))
                            .orElseGet(() -> statuses.ofMove(facts, move));
                }));
    }

    /** A move that a later one has followed can still be told to give up its old copy. */
    private boolean isRetaining(Facts facts, Standing move) {
        return facts.current().stream()
                .flatMap(life -> life.stillRetained(sites).stream())
                .anyMatch(spared -> spared.by().equals(move.rank()));
    }

    private static Optional<Fact> toggle(Standing move) {
        return Optional.of(new Fact.Toggled(move.rank(), move.toggles() + 1));
    }

    private MoveStatus plainStatus(Facts facts, Rank rank) {
        Standing move =
                facts.orders().filter(it -> it.rank().equals(rank)).findFirst().orElseThrow();
        return statuses.ofMove(facts, move, List.of(), List.of());
    }

    private CompletableFuture<Optional<MoveStatus>> listed(Line line, String prefix) {
        String table = Indexes.tableOfMove(line);
        if (!table.startsWith(prefix)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return desk.look(table)
                .thenCompose(facts -> findMove(facts, Indexes.idOfMove(line))
                        .thenCompose(found -> found.map(
                                        move -> statuses.ofMove(facts, move).thenApply(Optional::of))
                                .orElse(CompletableFuture.completedFuture(Optional.empty()))));
    }

    private <T> CompletableFuture<T> withMove(
            Facts facts, String id, BiFunction<Facts, Standing, CompletableFuture<T>> use) {
        Refusal unknown = facts.lives().isEmpty()
                ? Refusal.noTable(facts.table())
                : new Refusal(
                        Refusal.Kind.NOT_FOUND, "move-not-found", "table " + facts.table() + " has no move " + id);
        if (!Rank.isId(id)) {
            throw unknown;
        }
        return findMove(facts, id)
                .thenCompose(here -> here.isPresent()
                        ? use.apply(facts, here.get())
                        : askOtherSites(facts.table(), id)
                                .thenCompose(after -> findMove(after, id)
                                        .thenCompose(found -> use.apply(after, found.orElseThrow(() -> unknown)))));
    }

    private CompletableFuture<Facts> askOtherSites(String table, String id) {
        return Async.bestEffort(CompletableFuture.allOf(
                        books.catalog().settle(table), books.history().findInAnySite(table, id)))
                .thenCompose(asked -> desk.look(table));
    }

    private CompletableFuture<Optional<Standing>> findMove(Facts facts, String id) {
        return desk.find(facts, id, order -> order.moveId().equals(id))
                .thenApply(
                        found -> found.filter(move -> Statuses.from(facts, move).isPresent()));
    }

    private static Refusal notPromoted(Standing move) {
        return conflict(
                "move-in-progress",
                "move " + move.order().moveId() + " is not promoted yet; wait for it, or cancel it");
    }

    private static Refusal conflict(String code, String message) {
        return new Refusal(Refusal.Kind.CONFLICT, code, message);
    }
}
