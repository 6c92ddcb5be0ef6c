package dev.decant.core.tables;

import dev.decant.core.Refusal;
import dev.decant.core.Settings;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Step;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.Crowd;
import dev.decant.core.port.Loop;
import dev.decant.core.port.Unavailable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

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

    Order.Origin origin(String by, String idempotencyKey) {
        return new Order.Origin(settings.site(), by, loop.wallMicros(), idempotencyKey);
    }

    void checkShape(String placement, int shards) {
        List<String> placements = settings.placements().open();
        if (!placements.contains(placement)) {
            throw new Refusal(
                    Refusal.Kind.INVALID,
                    "unknown-placement",
                    "placement must be one of: " + String.join(", ", placements));
        }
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
