package dev.decant.core.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.core.Refusal;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Standing;
import dev.decant.core.catalog.Step;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Crowd;
import dev.decant.core.plan.Placements;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Unavailable;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Where one server takes orders: one at a time for each table, each on fresh facts. */
public final class Desk {
    public static final int MAX_SHARDS = 65_536;

    private final Loop loop;
    private final Settings settings;
    private final Books books;
    private final Crowd crowd;
    private final Consumer<Facts> onLook;
    private final Map<String, CompletableFuture<Void>> last = new HashMap<>();

    /** @param onLook is shown all facts that the desk reads or writes */
    public Desk(Loop loop, Settings settings, Books books, Crowd crowd, Consumer<Facts> onLook) {
        this.crowd = crowd;
        this.loop = loop;
        this.settings = settings;
        this.books = books;
        this.onLook = onLook;
    }

    CompletableFuture<Facts> look(String table) {
        return books.catalog().load(table).thenApply(this::noticed);
    }

    /** Only spares this server's own clients a race. Orders from other servers are settled by rank. */
    <T> CompletableFuture<T> change(String table, Function<Facts, CompletableFuture<T>> change) {
        long asked = loop.nanos();
        CompletableFuture<T> result = last.getOrDefault(table, Async.done())
                .thenCompose(free -> lookUnlessLate(table, asked))
                .thenCompose(change);
        CompletableFuture<Void> ended = crowd.during(Async.bestEffort(result));
        last.put(table, ended);
        ended.thenRun(() -> last.remove(table, ended));
        return result;
    }

    /** This bounds the line. Whoever asked has given up by then, and would not expect the order to be placed. */
    private CompletableFuture<Facts> lookUnlessLate(String table, long asked) {
        if (loop.nanos() - asked > settings.limits().orderWait().toNanos()) {
            throw new Unavailable("earlier requests about table " + table + " took too long");
        }
        return look(table);
    }

    CompletableFuture<Facts> place(Facts facts, Order order, Step first) {
        Fact.Reached fact = new Fact.Reached(order, first);
        return books.clerk().place(facts.table(), fact).thenApply(placed -> noticed(facts.with(fact)));
    }

    CompletableFuture<Facts> record(Facts facts, Fact fact) {
        return books.clerk().record(facts.table(), fact).thenApply(recorded -> facts.with(fact));
    }

    /** An order among the facts, or else among those that were filed and pruned. */
    CompletableFuture<Optional<Standing>> find(Facts facts, String filedUnder, Predicate<Order> wanted) {
        Optional<Standing> current =
                facts.orders().filter(it -> wanted.test(it.order())).findFirst();
        return current.isPresent()
                ? CompletableFuture.completedFuture(current)
                : books.history()
                        .find(facts.table(), filedUnder)
                        .thenApply(filed -> filed.filter(it -> isPast(facts, it)));
    }

    /** An order's file may get here before its facts do, and then it is not over, only unknown. */
    private static boolean isPast(Facts facts, Standing filed) {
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
    CompletableFuture<Optional<Standing>> findRepeated(Facts facts, String digest, Predicate<Order> isSame) {
        if (digest.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return find(facts, digest, order -> order.origin().idempotencyKey().equals(digest))
                .thenApply(earlier -> {
                    if (earlier.isPresent() && !isSame.test(earlier.get().order())) {
                        throw new Refusal(
                                Refusal.Kind.CONFLICT,
                                "idempotency-key-reused",
                                "this idempotency key came with another request before; use a new key");
                    }
                    return earlier;
                });
    }

    Order.Origin origin(String by, String idempotencyKey) {
        return new Order.Origin(settings.site(), by, loop.wallMicros(), idempotencyKey);
    }

    /** The full name of an open placement. */
    String resolve(String placement) {
        Placements placements = settings.placements();
        return placements
                .resolve(placement)
                .orElseThrow(() -> new Refusal(Refusal.Kind.INVALID, "unknown-placement", placements.choices()));
    }

    static void checkShards(int shards) {
        if (shards < 1 || shards > MAX_SHARDS || Integer.bitCount(shards) != 1) {
            throw new Refusal(
                    Refusal.Kind.INVALID, "invalid-shards", "shards must be a power of two from 1 to " + MAX_SHARDS);
        }
    }

    private Facts noticed(Facts facts) {
        onLook.accept(facts);
        return facts;
    }
}
