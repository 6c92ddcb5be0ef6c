package dev.decant.operations.tables;

import dev.decant.mover.capacity.StorageSizer;
import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Settings;
import dev.decant.operations.plan.Policy;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Pauses;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.LatestVersion;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Orders, shows and steers moves. {@code by} names the operator, for the record. */
public final class MoveCommands {
    /** How many moves one page of a filtered listing looks at. */
    private static final int LISTING_SCAN = 1000;

    /**
     * A move, and the latest of its table, which may be the same.
     *
     * @param undoneBy the rollback for whose sake the move's target is still retained, if there is one
     */
    public record Started(MoveStatus move, MoveStatus latest, Optional<MoveStatus> undoneBy) {}

    /** It is given once the command's turn at its table is over. A refusal may wait for other sites, and must hold up no cancel. */
    private interface Reply {
        CompletableFuture<MoveStatus> give();
    }

    private final Ports ports;
    private final CatalogAccess catalogAccess;
    private final TableCommandQueue commandQueue;
    private final StatusReporter statuses;
    private final StorageSizer sizer;
    private final Settings settings;

    public MoveCommands(Ports ports, Settings settings, CatalogAccess catalogAccess, TableCommandQueue commandQueue) {
        this.ports = ports;
        this.catalogAccess = catalogAccess;
        this.commandQueue = commandQueue;
        this.statuses = new StatusReporter(ports, settings);
        this.sizer = new StorageSizer(ports, settings.limits(), settings.placements());
        this.settings = settings;
    }

    public CompletableFuture<MoveStatus> start(TableRef table, MoveRequest request, String by) {
        return start(table, request, by, true);
    }

    /** @param detailed whether a repeat's answer is worth two more reads, for the movers' notes and checkpoints */
    public CompletableFuture<MoveStatus> start(TableRef table, MoveRequest request, String by, boolean detailed) {
        // Before the look, so that after a pause this order loses to those that were given meanwhile, and that it has
        // not seen.
        String id = OrderRank.newId(ports.loop());
        // A batch keeps its lines' refusals itself.
        String answerKey =
                request.terms().batch().isEmpty() ? TableCommandQueue.digest("move", request.idempotencyKey()) : "";
        return commandQueue
                .change(
                        table.name(),
                        facts -> findRepeat(facts, table, request)
                                .thenCompose(same -> same.isPresent()
                                        ? CompletableFuture.<Reply>completedFuture(
                                                () -> describe(facts, same.get(), detailed))
                                        : order(facts, table, request, id, answerKey, by)))
                .thenCompose(Reply::give);
    }

    private CompletableFuture<Optional<OrderState>> findRepeat(TableFacts facts, TableRef table, MoveRequest request) {
        return commandQueue.findRepeated(facts, keyOf(facts, table, request), request::gave);
    }

    private CompletableFuture<Reply> order(
            TableFacts facts, TableRef table, MoveRequest request, String id, String answerKey, String by) {
        KeyedAnswers answers = commandQueue.answers();
        Supplier<CompletableFuture<MoveStatus>> call = () -> enqueue(
                facts,
                newMove(
                        table.name(),
                        table.in(facts).orElseThrow(table::notFound),
                        request,
                        id,
                        commandQueue.origin(by, keyOf(facts, table, request))),
                request.runs());
        return answers.inReach(table.name(), answerKey)
                .thenCompose(earlier -> requireUnusedBefore(facts, table, request)
                        .thenCompose(unused -> commandQueue.lookForPlacement(request.placement()
                                .or(() -> table.in(facts)
                                        .flatMap(TableIncarnation::primary)
                                        .map(Storage::placement))))
                        .thenCompose(looked -> answers.unlessRefused(facts, answerKey, earlier, call)
                                .<Reply>handle((move, failure) -> () -> failure == null
                                        ? CompletableFuture.completedFuture(move)
                                        : answerFailure(table, request, answerKey, failure))));
    }

    private CompletableFuture<MoveStatus> answerFailure(
            TableRef table, MoveRequest request, String answerKey, Throwable failure) {
        if (!(Async.cause(failure) instanceof RequestRefused refusal) || !KeyedAnswers.isFinal(answerKey, refusal)) {
            return CompletableFuture.failedFuture(failure);
        }
        return commandQueue
                .answers()
                .spread(table.name(), answerKey, refusal)
                .thenCompose(facts -> findRepeat(facts, table, request)
                        .thenCompose(same -> statuses.ofMove(facts, same.orElseThrow(() -> refusal))));
    }

    /** @param runs the groups that a plan has chosen, or none */
    private CompletableFuture<MoveStatus> enqueue(TableFacts facts, Order move, List<Storage.Run> runs) {
        Storage made = move.target().orElseThrow();
        return (runs.isEmpty() ? sizer.seat(made, move.from()) : requireGroups(made.withRuns(runs)))
                .thenCompose(seated -> withMarkerFloor(move.withTarget(seated)))
                .thenCompose(whole -> place(facts, whole, Step.QUEUED));
    }

    /** By the time that a write would get, so that no single wrong clock collects young markers, or spares old ones. */
    private CompletableFuture<Order> withMarkerFloor(Order move) {
        Storage from = move.from().orElseThrow();
        return move.terms()
                .collect()
                .map(age -> ports.rows().latest(from, Key.of(move.moveId())).thenApply(latest -> {
                    long now = LatestVersion.time(latest.clocks(), ports.loop().wallMicros());
                    return move.withMarkerFloor(Math.max(1, now - Math.min(now / 1000, age.toMillis()) * 1000));
                }))
                .orElseGet(() -> CompletableFuture.completedFuture(move));
    }

    /** The table may have gone to another placement since its plan was checked. */
    private CompletableFuture<Storage> requireGroups(Storage made) {
        return ports.capacity().seating(made.placement()).thenApply(seating -> {
            if (!seating.hasAll(made.runs())) {
                throw new RequestRefused(
                        RequestRefused.Kind.INVALID,
                        "invalid-placement",
                        "the groups are not all those of placement " + made.placement());
            }
            return made;
        });
    }

    /** A repeat must not move the next table of the name. A key's digest depends on the incarnation, so each is asked. */
    private CompletableFuture<Void> requireUnusedBefore(TableFacts facts, TableRef table, MoveRequest request) {
        List<String> earlier = IntStream.range(
                        1, table.in(facts).map(TableIncarnation::number).orElse(0))
                .mapToObj(number -> keyOf(number, request))
                .toList();
        return Async.map(earlier, key -> commandQueue.findRepeated(facts, key, any -> true))
                .thenAccept(found -> {
                    if (found.stream().anyMatch(Optional::isPresent)) {
                        throw conflict(
                                "table-deleted",
                                "the table that this idempotency key moved has been deleted; use a new key");
                    }
                });
    }

    /** The move that a request with this one's idempotency key has ordered, if any. */
    public CompletableFuture<Optional<Started>> findStarted(TableRef table, MoveRequest request) {
        return commandQueue
                .look(table.name())
                .thenCompose(facts -> table.in(facts)
                        .map(incarnation -> commandQueue
                                .findRepeated(facts, keyOf(incarnation.number(), request), any -> true)
                                .thenApply(found -> found.map(move -> new Started(
                                        brief(facts, move),
                                        brief(facts, incarnation.latestMove(settings.sites())),
                                        rollbackOf(facts, incarnation, move)))))
                        .orElse(CompletableFuture.completedFuture(Optional.empty())));
    }

    private Optional<MoveStatus> rollbackOf(TableFacts facts, TableIncarnation incarnation, OrderState move) {
        return incarnation.stillRetained(settings.sites()).stream()
                .filter(spared -> move.order().targets(spared.storage()))
                .flatMap(spared -> incarnation.find(spared.by()).stream())
                .filter(keeper -> keeper.order().target().equals(StatusReporter.from(facts, move)))
                .findFirst()
                .map(keeper -> brief(facts, keeper));
    }

    private static String keyOf(TableFacts facts, TableRef table, MoveRequest request) {
        return table.in(facts).map(it -> keyOf(it.number(), request)).orElse("");
    }

    private static String keyOf(int incarnation, MoveRequest request) {
        return TableCommandQueue.digest(String.valueOf(incarnation), request.idempotencyKey());
    }

    /** A move that is unknown here may have been ordered in another site a moment ago, so they are asked too. */
    public CompletableFuture<MoveStatus> status(String table, String id) {
        return commandQueue.look(table).thenCompose(facts -> withMove(facts, id, statuses::ofMove));
    }

    /** From the facts alone. */
    public MoveStatus brief(TableFacts facts, OrderState move) {
        return statuses.brief(facts, move);
    }

    /**
     * A new move, back to the storage that was primary before that one. It skips the queue.
     *
     * @param onlyOnce refuses even if only rollbacks have followed an earlier undoing of the move
     */
    public CompletableFuture<MoveStatus> cancel(String table, String id, boolean onlyOnce, String by) {
        // Before the look, as for a move.
        String ownId = OrderRank.newId(ports.loop());
        return commandQueue.change(
                table,
                known -> withMove(known, id, (facts, move) -> {
                    Storage back = statuses.wayBack(facts, move)
                            .orElseThrow(() -> conflict("old-copy-expired", "all sites of the old copy are retired"));
                    TableIncarnation incarnation = facts.current().orElseThrow(() -> RequestRefused.noTable(table));
                    if (StatusReporter.undoes(incarnation.top(), move, back)) {
                        return statuses.ofMove(facts, incarnation.latestMove(settings.sites()));
                    }
                    if (!StatusReporter.isUndoable(facts, move, back)) {
                        throw conflict("old-copy-expired", "the old copy has expired; start a new move instead");
                    }
                    if (StatusReporter.mayBeLateRepeat(incarnation, move, back, onlyOnce)) {
                        throw conflict(
                                "already-cancelled", "move " + id + " has been undone; cancel the latest move instead");
                    }
                    boolean rollback = !primaryOf(table, incarnation).equals(back);
                    Order order = new Order(
                            incarnation.top().rank().next(ownId),
                            rollback ? Order.Kind.ROLLBACK : Order.Kind.CANCEL,
                            incarnation.primary(),
                            Optional.of(back),
                            Order.Terms.retaining(rollback ? retentionOf(incarnation, move, back) : Duration.ZERO),
                            commandQueue.origin(by, ""),
                            incarnation.stillRetained(settings.sites()));
                    return place(facts, order, Step.CREATED);
                }));
    }

    /** A cancel retains nothing. If it has crossed a promotion, its rollback goes by the order that it undid. */
    private static Duration retentionOf(TableIncarnation incarnation, OrderState move, Storage back) {
        Stream<OrderState> undone = incarnation.orders().stream()
                .filter(it -> move.rank().isAbove(it.rank()) && it.order().targets(back));
        return Stream.concat(Stream.of(move), undone)
                .map(OrderState::order)
                .filter(it -> it.kind() != Order.Kind.CANCEL)
                .findFirst()
                .map(it -> it.terms().retain())
                .orElse(Duration.ZERO);
    }

    /**
     * A batch's cancel, which may be written or land at any later time. It does nothing unless the move is the table's latest and
     * is not promoted, it ranks below the orders that outrank the move, and it is void if this site confirms a promotion first.
     */
    public CompletableFuture<Void> cancelForBatch(String table, Order move, String by) {
        return commandQueue.change(
                table,
                facts -> facts.current()
                        .filter(it ->
                                it.top().rank().equals(move.rank()) && !it.top().reached(Step.PROMOTED))
                        .map(incarnation -> new Order(
                                move.rank().adjacent(ports.loop()),
                                Order.Kind.CANCEL,
                                incarnation.primary(),
                                Optional.of(primaryOf(table, incarnation)),
                                Order.Terms.retaining(Duration.ZERO),
                                commandQueue.origin(by, move.keyOfCancelByBatch()),
                                incarnation.stillRetained(settings.sites())))
                        .map(cancel ->
                                commandQueue.place(facts, cancel, Step.CREATED).thenAccept(placed -> {}))
                        .orElse(Async.done()));
    }

    /** Whether a batch's cancel of the move has been promoted, even if it has been pruned since. */
    public CompletableFuture<Boolean> isCancelledByBatch(TableFacts facts, Order move) {
        String key = move.keyOfCancelByBatch();
        return commandQueue
                .find(facts, key, order -> order.origin().idempotencyKey().equals(key))
                .thenApply(
                        cancel -> cancel.filter(it -> it.reached(Step.PROMOTED)).isPresent());
    }

    /** Lets a held move go on, now or when it becomes consistent. */
    public CompletableFuture<MoveStatus> promote(String table, String id) {
        return steer(table, id, move -> move.isHeld() ? List.of(new Fact.Released(move.rank())) : List.of());
    }

    /** Ends the wait for a rollback, and no more: the expiry still takes every site's confirmation. */
    public CompletableFuture<MoveStatus> expire(String table, String id) {
        return commandQueue.change(table, steering(id, this::isRetaining, move -> {
            if (!move.reached(Step.PROMOTED)) {
                throw notPromoted(move);
            }
            return move.retains() && !move.reached(Step.EXPIRED) ? List.of(new Fact.Waived(move.rank())) : List.of();
        }));
    }

    public CompletableFuture<MoveStatus> pause(String table, String id) {
        return steerAtOnce(table, id, move -> {
            int standing = move.pauses().standing().size();
            if (standing >= settings.limits().pausesPerMove()) {
                throw conflict("too-many-pauses", "move %s is paused already, by %d calls".formatted(id, standing));
            }
            return move.step() == Step.PURGED
                    ? List.of()
                    : move.pauses().pauseByHand(ports.loop().random().nextLong());
        });
    }

    public CompletableFuture<MoveStatus> resume(String table, String id) {
        return steerAtOnce(table, id, move -> move.pauses().resumeByHand());
    }

    public CompletableFuture<MoveStatus> changePauses(String table, String id, Function<Pauses, List<Fact>> change) {
        return steer(table, id, move -> change.apply(move.pauses()));
    }

    /** The latest first: those in that state and batch, of tables with that prefix, from an earlier page's {@code next} or "". */
    public CompletableFuture<ResultPage<MoveStatus>> list(
            Optional<String> state, Optional<String> batch, String prefix, String from, int limit) {
        int scan = state.isEmpty() && batch.isEmpty() && prefix.isEmpty() ? limit : Math.max(limit, LISTING_SCAN);
        return ports.metadata().read(CatalogIndexes.MOVES, from, scan + 1).thenCompose(lines -> {
            List<MetadataRow> page = lines.stream().limit(scan).toList();
            Predicate<MoveStatus> wanted = it -> state.map(it.state()::equals).orElse(true)
                    && batch.map(it.order().terms().batch()::equals).orElse(true);
            return Async.map(page, line -> listed(line, prefix, wanted)).thenApply(found -> {
                List<MoveStatus> moves = new ArrayList<>();
                int next = 0;
                while (next < page.size() && moves.size() < limit) {
                    found.get(next++).ifPresent(moves::add);
                }
                return new ResultPage<>(
                        moves, lines.stream().skip(next).findFirst().map(MetadataRow::key));
            });
        });
    }

    private Order newMove(
            String table, TableIncarnation incarnation, MoveRequest request, String id, Order.Origin origin) {
        Storage primary = primaryOf(table, incarnation);
        String placement = commandQueue.resolve(request.placement().orElse(primary.placement()));
        int shards = request.shards().orElse(primary.shards());
        TableCommandQueue.checkShards(shards);
        if (!incarnation.top().reached(Step.PROMOTED)
                && (Policy.authorOf(origin).isPresent() || !overtakes(request.terms(), incarnation.top()))) {
            throw notPromoted(incarnation.top());
        }
        if (request.terms().collect().isEmpty()
                && primary.hasShape(placement, shards)
                && (request.runs().isEmpty() || request.runs().equals(primary.runs()))) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "same-shape",
                    "table %s is on %s/%d already; give another placement or shard count"
                            .formatted(table, placement, shards));
        }
        int copies = incarnation.storages(settings.sites()).size();
        if (copies >= settings.limits().copiesPerTable()) {
            throw conflict(
                    "too-many-copies",
                    "table %s has %d copies that are not purged yet; wait, or expire some of its earlier moves"
                            .formatted(table, copies));
        }
        OrderRank rank =
                OrderRank.of(incarnation.number(), incarnation.top().rank().number() + 1, id);
        Optional<Storage> target = Optional.of(
                settings.placements().newStorage(rank, placement, shards).like(primary));
        return new Order(
                rank,
                Order.Kind.MOVE,
                Optional.of(primary),
                target,
                request.terms(),
                origin,
                incarnation.stillRetained(settings.sites()));
    }

    /**
     * Whether an order on these terms takes the table from a batch's move, on which no client depends yet. The batch's move may be
     * further on in another site. The two orders then race, as any two do that are given at once.
     */
    public static boolean overtakes(Order.Terms terms, OrderState open) {
        Order other = open.order();
        return isMoreUrgent(terms, other.terms())
                && !other.terms().batch().isEmpty()
                && !open.reached(Step.MIRRORING)
                && !other.collects()
                && terms.collect().isEmpty();
    }

    public static boolean isMoreUrgent(Order.Terms one, Order.Terms other) {
        return one.priority() > Math.max(0, other.priority());
    }

    /** A site may hear of a table's move before it hears that the table's creation was promoted. */
    static Storage primaryOf(String table, TableIncarnation incarnation) {
        return incarnation
                .primary()
                .orElseThrow(() ->
                        conflict("table-not-ready", "table " + table + " is still being created; try again shortly"));
    }

    private CompletableFuture<MoveStatus> place(TableFacts facts, Order order, Step first) {
        return commandQueue.place(facts, order, first).thenApply(after -> plainStatus(after, order.rank()));
    }

    private CompletableFuture<MoveStatus> steer(String table, String id, Function<OrderState, List<Fact>> change) {
        return commandQueue.change(table, steering(id, (facts, move) -> false, change));
    }

    private CompletableFuture<MoveStatus> steerAtOnce(
            String table, String id, Function<OrderState, List<Fact>> change) {
        return commandQueue.changeAtOnce(table, steering(id, (facts, move) -> false, change));
    }

    private Function<TableFacts, CompletableFuture<MoveStatus>> steering(
            String id, BiPredicate<TableFacts, OrderState> evenIfSuperseded, Function<OrderState, List<Fact>> change) {
        return known -> withMove(known, id, (facts, move) -> {
            if (!facts.isLatest(move.rank(), settings.sites()) && !evenIfSuperseded.test(facts, move)) {
                throw conflict("move-superseded", "a later order has taken over from move " + id);
            }
            List<Fact> more = change.apply(facts.asShown(move, settings.sites()));
            if (more.isEmpty()) {
                return statuses.ofMove(facts, move);
            }
            return commandQueue.record(facts, more).thenApply(after -> plainStatus(after, move.rank()));
        });
    }

    /** A move that a later one has followed can still be told to give up its old copy. */
    private boolean isRetaining(TableFacts facts, OrderState move) {
        return facts.current().stream()
                .flatMap(incarnation -> incarnation.stillRetained(settings.sites()).stream())
                .anyMatch(spared -> spared.by().equals(move.rank()));
    }

    private CompletableFuture<MoveStatus> describe(TableFacts facts, OrderState move, boolean detailed) {
        return detailed ? statuses.ofMove(facts, move) : CompletableFuture.completedFuture(statuses.brief(facts, move));
    }

    private MoveStatus plainStatus(TableFacts facts, OrderRank rank) {
        OrderState move =
                facts.orders().filter(it -> it.rank().equals(rank)).findFirst().orElseThrow();
        return statuses.brief(facts, move);
    }

    private CompletableFuture<Optional<MoveStatus>> listed(
            MetadataRow line, String prefix, Predicate<MoveStatus> wanted) {
        String table = CatalogIndexes.tableOfMove(line);
        if (!table.startsWith(prefix)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return commandQueue
                .look(table)
                .thenCompose(facts -> findMove(facts, CatalogIndexes.idOfMove(line))
                        .thenCompose(found -> found.filter(move -> wanted.test(statuses.brief(facts, move)))
                                .map(move -> statuses.ofMove(facts, move).thenApply(Optional::of))
                                .orElse(CompletableFuture.completedFuture(Optional.empty()))));
    }

    private <T> CompletableFuture<T> withMove(
            TableFacts facts, String id, BiFunction<TableFacts, OrderState, CompletableFuture<T>> use) {
        RequestRefused unknown = facts.incarnations().isEmpty()
                ? RequestRefused.noTable(facts.table())
                : new RequestRefused(
                        RequestRefused.Kind.NOT_FOUND,
                        "move-not-found",
                        "table " + facts.table() + " has no move " + id);
        if (!OrderRank.isId(id)) {
            throw unknown;
        }
        return findMove(facts, id)
                .thenCompose(here -> here.isPresent()
                        ? use.apply(facts, here.get())
                        : askOtherSites(facts.table(), id)
                                .thenCompose(after -> findMove(after, id)
                                        .thenCompose(found -> use.apply(after, found.orElseThrow(() -> unknown)))));
    }

    private CompletableFuture<TableFacts> askOtherSites(String table, String id) {
        return Async.bestEffort(CompletableFuture.allOf(
                        catalogAccess.catalog().settle(table),
                        catalogAccess.history().findInAnySite(table, id)))
                .thenCompose(asked -> commandQueue.look(table));
    }

    private CompletableFuture<Optional<OrderState>> findMove(TableFacts facts, String id) {
        return commandQueue
                .find(facts, id, order -> order.moveId().equals(id))
                .thenApply(found ->
                        found.filter(move -> StatusReporter.from(facts, move).isPresent()));
    }

    private static RequestRefused notPromoted(OrderState move) {
        return conflict(
                "move-in-progress",
                "move " + move.order().moveId() + " is not promoted yet; wait for it, or cancel it");
    }

    private static RequestRefused conflict(String code, String message) {
        return new RequestRefused(RequestRefused.Kind.CONFLICT, code, message);
    }
}
