package dev.decant.protocol.lease;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.CompactView;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ViewCache} that no request has used yet. A server that keeps missing its cache reads the views of all tables at
 * rest, hundreds to a call. Each is as fresh as a load of its own that began with the pass, and goes stale by the same rules. Journal 4440.
 */
final class BulkViews {
    /** All servers go through the slices in one order, so that the replicas work on only a few at a time. */
    private static final int SLICES_AT_ONCE = 8;
    /** A load of one table costs the catalog more than so many views of a pass do. */
    private static final int VIEWS_FOR_A_MISS = 16;

    /** The loads of a whole site would keep the catalog from the very passes that end them. */
    private static final int LOADS_BESIDE_A_PASS = 2;

    private static final class Pass {
        /** The tables that were announced or loaded since it began, of which it may bring an older view. */
        final Set<String> overtaken = new HashSet<>();

        int found;
    }

    private final Ports ports;
    private final ProtocolLimits limits;
    private final Predicate<String> isCached;
    private final BooleanSupplier isAllowed;
    private final Map<String, byte[]> unused = new HashMap<>();
    /** The loads that wait for the pass or for their turn, whichever comes first. The oldest is the first. */
    private final Map<String, CompletableFuture<Optional<byte[]>>> waiting = new LinkedHashMap<>();

    private @Nullable Pass pass;
    private int loading;
    private int missesUntilPass;

    BulkViews(Ports ports, ProtocolLimits limits, Predicate<String> isCached, BooleanSupplier isAllowed) {
        this.ports = ports;
        this.limits = limits;
        this.isCached = isCached;
        this.isAllowed = isAllowed;
        this.missesUntilPass = limits.missesWhenCold();
    }

    /** Gives the table's view from a pass, or else from that load. The caller answers for the table from now on. */
    CompletableFuture<TableView> take(String table, Supplier<CompletableFuture<TableView>> load) {
        byte[] known = unused.remove(table);
        if (known != null) {
            drop(table);
            return Async.call(() -> CompletableFuture.completedFuture(CompactView.decode(known)));
        }
        CompletableFuture<Optional<byte[]>> turn = new CompletableFuture<>();
        if (pass == null
                || loading < LOADS_BESIDE_A_PASS
                || pass.overtaken.contains(table)
                || waiting.containsKey(table)) {
            drop(table);
            turn.complete(Optional.empty());
        } else {
            waiting.put(table, turn);
        }
        return turn.thenCompose(brought -> brought.isPresent()
                ? CompletableFuture.completedFuture(CompactView.decode(brought.get()))
                : loadAlone(load));
    }

    private CompletableFuture<TableView> loadAlone(Supplier<CompletableFuture<TableView>> load) {
        loading++;
        return Async.call(load).whenComplete((view, failure) -> {
            loading--;
            if (loading < LOADS_BESIDE_A_PASS) {
                waiting.keySet().stream().findFirst().ifPresent(this::drop);
            }
        });
    }

    /** No pass that has begun gives a view of that table any more. */
    void drop(String table) {
        unused.remove(table);
        if (pass != null && Safeguard.STALE_BULK_LOAD.holds()) {
            pass.overtaken.add(table);
            if (pass.overtaken.size() > limits.cachedTables()) {
                abandon();
            }
        }
        release(table, Optional.empty());
    }

    private void release(String table, Optional<byte[]> view) {
        CompletableFuture<Optional<byte[]>> turn = waiting.remove(table);
        if (turn != null) {
            turn.complete(view);
        }
    }

    private void abandon() {
        pass = null;
        List.copyOf(waiting.keySet()).forEach(table -> release(table, Optional.empty()));
    }

    void markAllStale() {
        unused.clear();
        missesUntilPass = limits.missesWhenCold();
        abandon();
    }

    void forEach(BiConsumer<String, TableView> visitor) {
        unused.forEach((table, bytes) -> visitor.accept(table, CompactView.decode(bytes)));
    }

    int size() {
        return unused.size();
    }

    /** A table has been loaded by itself that a pass could have brought. */
    void countMiss() {
        missesUntilPass = Math.max(0, missesUntilPass - 1);
        beginIfDue();
    }

    void beginIfDue() {
        if (missesUntilPass > 0
                || pass != null
                || !ports.level().hasReached(FormatLevel.V6)
                || !isAllowed.getAsBoolean()) {
            return;
        }
        Pass own = new Pass();
        pass = own;
        long began = ports.loop().nanos();
        CompletableFuture<Void> all = Async.forEach(
                IntStream.range(0, limits.viewSlices()).boxed().toList(),
                SLICES_AT_ONCE,
                slice -> own.equals(pass) ? read(own, slice) : Async.done());
        Async.whenEnded(all, (done, failure) -> {
            if (own.equals(pass)) {
                end(own, failure == null, ports.loop().nanos() - began);
            }
        });
    }

    private CompletableFuture<Void> read(Pass own, int slice) {
        return ports.metadata()
                .readViews(slice, limits.viewSlices())
                .thenCompose(views -> Async.whenFree(ports.loop(), views))
                .thenAccept(views -> views.forEach((table, view) -> keep(own, table, view)));
    }

    private void keep(Pass own, String table, byte[] view) {
        own.found++;
        if (!own.equals(pass) || own.overtaken.contains(table)) {
            return;
        }
        if (waiting.containsKey(table)) {
            release(table, Optional.of(view));
        } else if (!isCached.test(table) && unused.size() < limits.cachedTables()) {
            unused.put(table, view);
        }
    }

    private void end(Pass own, boolean isWhole, long nanos) {
        if (isWhole) {
            missesUntilPass = Math.max(limits.missesWhenWarm(), own.found / VIEWS_FOR_A_MISS);
            ports.events().record(Event.VIEWS_LOADED, "", own.found + " tables in " + nanos / 1_000_000 + " ms");
        } else {
            missesUntilPass = limits.missesWhenCold();
        }
        abandon();
    }
}
