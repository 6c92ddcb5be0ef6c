package dev.decant.operations.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.mover.catalog.CatalogAccess;
import dev.decant.mover.config.PlacementRegistry;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.move.FirstPromotion;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where one server takes orders: one at a time for each table, each on fresh facts. */
public final class TableCommandQueue {
    public static final int MAX_SHARDS = 65_536;

    private final ProtocolLoop loop;
    private final Settings settings;
    private final CatalogAccess catalogAccess;
    private final BatchingDelay batchingDelay;
    private final Consumer<TableFacts> onLook;
    private final Map<String, CompletableFuture<Void>> last = new HashMap<>();

    /** @param onLook is shown all facts that this queue reads or writes */
    public TableCommandQueue(
            ProtocolLoop loop,
            Settings settings,
            CatalogAccess catalogAccess,
            BatchingDelay batchingDelay,
            Consumer<TableFacts> onLook) {
        this.batchingDelay = batchingDelay;
        this.loop = loop;
        this.settings = settings;
        this.catalogAccess = catalogAccess;
        this.onLook = onLook;
    }

    CompletableFuture<TableFacts> look(String table) {
        return catalogAccess
                .catalog()
                .load(table)
                .thenCompose(this::withPrimary)
                .thenApply(this::noticed);
    }

    /** A table that this site has served must never show without a primary. In a retired site no creation ends. */
    private CompletableFuture<TableFacts> withPrimary(TableFacts facts) {
        return settings.siteRegistry().isRetiredHere()
                ? CompletableFuture.completedFuture(facts)
                : (facts.current().filter(it -> it.primary().isEmpty()).isPresent()
                                ? settings.ensureSites()
                                : Async.done())
                        .thenCompose(
                                sure -> new FirstPromotion(loop, settings, catalogAccess.factWriter()).makeUp(facts));
    }

    /** Only spares this server's own clients a race. Orders from other servers are settled by rank. */
    <T> CompletableFuture<T> change(String table, Function<TableFacts, CompletableFuture<T>> change) {
        long asked = loop.nanos();
        CompletableFuture<T> result = last.getOrDefault(table, Async.done())
                .thenCompose(free -> lookUnlessLate(table, asked))
                .thenCompose(change);
        CompletableFuture<Void> ended = batchingDelay.during(Async.ended(result));
        last.put(table, ended);
        Async.detach(ended.thenRun(() -> last.remove(table, ended)));
        return result;
    }

    /** For a change that is safe in any race, but that would undo a later one if it waited until its client had given up. */
    <T> CompletableFuture<T> changeAtOnce(String table, Function<TableFacts, CompletableFuture<T>> change) {
        return lookUnlessRetired(table).thenCompose(change);
    }

    /** This bounds the line. Whoever asked has given up by then, and would not expect the order to be placed. */
    private CompletableFuture<TableFacts> lookUnlessLate(String table, long asked) {
        if (loop.nanos() - asked > settings.limits().orderWait().toNanos()) {
            throw new Unavailable("earlier requests about table " + table + " took too long");
        }
        return lookUnlessRetired(table);
    }

    private CompletableFuture<TableFacts> lookUnlessRetired(String table) {
        return settings.siteRegistry()
                .ensureLoaded()
                .thenRun(settings.siteRegistry()::requireNotRetired)
                .thenCompose(serves -> look(table));
    }

    CompletableFuture<TableFacts> place(TableFacts facts, Order order, Step first) {
        // A collection could drop a marker before the file with the document that it deletes has been loaded.
        if (order.kind() == Order.Kind.MOVE
                && facts.incarnationOf(order.rank())
                        .filter(it -> facts.restoreOf(it).isOpen())
                        .isPresent()) {
            throw new RequestRefused(
                    RequestRefused.Kind.CONFLICT,
                    "table-restoring",
                    "table " + facts.table() + " can be moved once it has been restored in every site");
        }
        long floor = facts.incarnationOf(order.rank())
                .map(TableIncarnation::versionFloor)
                .orElse(order.versionFloor());
        long markerFloor = facts.incarnationOf(order.rank())
                .map(TableIncarnation::markerFloor)
                .orElse(0L);
        Fact.Reached fact = new Fact.Reached(order.withVersionFloor(floor).withMarkerFloor(markerFloor), first);
        // A site that got a creation without the deletion before it would not know how long to retain that table.
        List<Fact.Reached> deletions = facts.incarnations().stream()
                .limit(1)
                .filter(TableIncarnation::isDeleted)
                .map(it -> new Fact.Reached(it.top().order(), it.top().step()))
                .toList();
        return requireOpen(order)
                .thenCompose(open -> catalogAccess.factWriter().place(facts.table(), fact, deletions))
                .thenApply(placed -> noticed(facts.with(fact)));
    }

    /** The placement of a new storage may have been removed since this process last read the list. */
    private CompletableFuture<Void> requireOpen(Order order) {
        return order.target()
                .filter(order.rank()::made)
                .map(made -> settings.placements().lookAgain().thenRun(() -> requireStillMeant(made.placement())))
                .orElse(Async.done());
    }

    /** If its name has gone to another ring, a repeat will find that one. A refusal would be final. */
    private void requireStillMeant(String placement) {
        if (!resolve(PlacementName.shorten(placement)).equals(placement)) {
            throw new Unavailable("placement " + placement + " has just been replaced: try again");
        }
    }

    CompletableFuture<TableFacts> record(TableFacts facts, List<Fact> more) {
        return catalogAccess.factWriter().record(facts.table(), more).thenApply(recorded -> facts.with(more));
    }

    /**
     * An order among the facts, or among those that were filed and pruned. Of several, one that was promoted. Earlier releases
     * forgot what they had pruned, so the facts may hold an early part of an order that is filed whole.
     */
    CompletableFuture<Optional<OrderState>> find(TableFacts facts, String filedUnder, Predicate<Order> wanted) {
        Optional<OrderState> current = facts.orders()
                .filter(it -> wanted.test(it.order()))
                .reduce((higher, lower) ->
                        lower.reached(Step.PROMOTED) && !higher.reached(Step.PROMOTED) ? lower : higher);
        return current.filter(it -> !isPast(facts, it)).isPresent()
                ? CompletableFuture.completedFuture(current)
                : catalogAccess
                        .history()
                        .find(facts.table(), filedUnder)
                        .thenApply(filed -> filed.filter(it -> isPast(facts, it))
                                .filter(it -> current.isEmpty() || replaces(it, current.get()))
                                .or(() -> current));
    }

    private static boolean replaces(OrderState filed, OrderState known) {
        return filed.rank().equals(known.rank())
                ? filed.reached(known.step())
                : filed.reached(Step.PROMOTED) && !known.reached(Step.PROMOTED);
    }

    /** Afterwards every site knows what any did. */
    CompletableFuture<TableFacts> settle(String table) {
        return catalogAccess.catalog().settle(table);
    }

    /** What any site knows of an order. The facts come first, since they are filed before they are pruned. */
    CompletableFuture<List<OrderState>> inEverySite(String table, Order order) {
        return catalogAccess
                .catalog()
                .settle(table)
                .thenCompose(facts -> catalogAccess
                        .history()
                        .findInAnySite(table, order.moveId())
                        .thenApply(filed -> Stream.concat(facts.orders(), filed.stream())
                                .filter(it -> it.rank().equals(order.rank()))
                                .toList()));
    }

    /** An order's file may get here before its facts do, and then it is not over, only unknown. */
    static boolean isPast(TableFacts facts, OrderState filed) {
        return facts.orders().anyMatch(it -> it.rank().isAbove(filed.rank()));
    }

    /** A request's idempotency key as its order keeps it, or "" for none. Keys of different scopes never meet. */
    static String digest(String scope, Optional<String> idempotencyKey) {
        return idempotencyKey
                .map(key -> UUID.nameUUIDFromBytes((scope + " " + key).getBytes(UTF_8))
                        .toString())
                .orElse("");
    }

    /** The order that an earlier request with this digest gave. Refuses if that one asked for something else. */
    CompletableFuture<Optional<OrderState>> findRepeated(TableFacts facts, String digest, Predicate<Order> isSame) {
        if (digest.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return find(facts, digest, order -> order.origin().idempotencyKey().equals(digest))
                .thenApply(earlier -> {
                    if (earlier.isPresent() && !isSame.test(earlier.get().order())) {
                        throw new RequestRefused(
                                RequestRefused.Kind.CONFLICT,
                                "idempotency-key-reused",
                                "this idempotency key came with another request before; use a new key");
                    }
                    return earlier;
                });
    }

    KeyedAnswers answers() {
        return new KeyedAnswers(loop, catalogAccess.catalog(), catalogAccess.answers());
    }

    Order.Origin origin(String by, String idempotencyKey) {
        return new Order.Origin(settings.site(), by, loop.wallMicros(), idempotencyKey);
    }

    CompletableFuture<Void> lookForPlacement(Optional<String> placement) {
        return settings.placements().lookFor(placement);
    }

    /** The full name of an open placement. */
    String resolve(String placement) {
        PlacementRegistry placements = settings.placements();
        String name = placements
                .resolve(placement)
                .orElseThrow(() ->
                        new RequestRefused(RequestRefused.Kind.INVALID, "unknown-placement", placements.choices()));
        if (settings.sites().stream().noneMatch(site -> placements.isIn(name, site))) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-placement",
                    "all sites of placement " + placement + " are retired");
        }
        return name;
    }

    public static void checkShards(int shards) {
        if (shards < 1 || shards > MAX_SHARDS || Integer.bitCount(shards) != 1) {
            throw new RequestRefused(
                    RequestRefused.Kind.INVALID,
                    "invalid-shards",
                    "shards must be a power of two from 1 to " + MAX_SHARDS);
        }
    }

    private TableFacts noticed(TableFacts facts) {
        onLook.accept(facts);
        // A retired site's creation may have come without its index entries, and no mover would ever find it.
        facts.current()
                .filter(it -> it.primary().isEmpty())
                .map(TableIncarnation::top)
                .filter(top -> !settings.sites().contains(top.order().origin().site()))
                .ifPresent(top -> Async.detach(catalogAccess.factWriter().sendAgain(facts.table(), top)));
        return facts;
    }
}
