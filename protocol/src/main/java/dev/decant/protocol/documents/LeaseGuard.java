package dev.decant.protocol.documents;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.lease.ServerLease;
import dev.decant.protocol.lease.ViewCache;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs storage calls by a table's view, again and again until the lease and the view still stand <em>after</em> the
 * calls have returned. A check before them proves nothing: the process may pause right after it, through a whole move.
 */
final class LeaseGuard {
    private final ServerLease lease;
    private final ViewCache cache;

    private final ProtocolLimits limits;
    private final EventListener events;

    LeaseGuard(ServerLease lease, ViewCache cache, ProtocolLimits limits, EventListener events) {
        this.lease = lease;
        this.cache = cache;

        this.limits = limits;
        this.events = events;
    }

    <T> CompletableFuture<T> run(TableRef table, Function<TableView, CompletableFuture<T>> calls) {
        return run(table, true, calls);
    }

    <T> CompletableFuture<T> run(TableRef table, boolean checked, Function<TableView, CompletableFuture<T>> calls) {
        Request<T> request = new Request<>(table, checked, calls);
        request.attempt();
        return request.answer;
    }

    /** The view that a request would use now. */
    CompletableFuture<TableViews.Held> hold(TableRef table) {
        Request<TableView> request = new Request<>(table, true, CompletableFuture::completedFuture);
        request.attempt();
        return request.answer.thenApply(view -> new TableViews.Held(
                view,
                () -> completedFuture(
                        lease.holds() && !requireNonNull(request.used).isStale())));
    }

    private final class Request<T> {
        final CompletableFuture<T> answer = new CompletableFuture<>();
        final TableRef table;
        final boolean checked;
        final Function<TableView, CompletableFuture<T>> calls;
        int attempts;
        boolean foundNoTable;
        ViewCache.@Nullable Entry used;

        Request(TableRef table, boolean checked, Function<TableView, CompletableFuture<T>> calls) {
            this.table = table;
            this.checked = checked;
            this.calls = calls;
        }

        void attempt() {
            if (++attempts > limits.requestAttempts()) {
                answer.completeExceptionally(new Unavailable("the facts of table " + table + " keep changing"));
            } else if (!lease.holds()) {
                then(lease.renewal(), renewed -> attempt());
            } else {
                ViewCache.Entry entry = cache.entry(table.name());
                then(entry.view(), view -> use(entry, view));
            }
        }

        void use(ViewCache.Entry entry, TableView view) {
            if (!view.live().isEmpty() && table.allows(view.incarnation())) {
                used = entry;
                Async.whenEnded(
                        Async.call(() -> calls.apply(view)), (result, failure) -> check(entry, result, failure));
            } else if (!foundNoTable) {
                // The load that this request joined may have begun before the request did. The next one has not.
                foundNoTable = true;
                attempt();
            } else if (!view.equals(TableView.NONE) && table.allows(view.incarnation())) {
                answer.completeExceptionally(table.notServedBy(view));
            } else {
                answer.completeExceptionally(table.notFound());
            }
        }

        void check(ViewCache.Entry entry, T result, Throwable failure) {
            boolean leaseStands = lease.holds() || !Safeguard.CHECK_LEASE_AFTER.holds();
            boolean viewStands = !entry.isStale() || !Safeguard.CHECK_VIEW_AFTER.holds();
            if (checked && !(leaseStands && viewStands)) {
                events.record(Event.REQUEST_REPEATED, table.name(), leaseStands ? "view" : "lease");
                attempt();
            } else if (failure != null) {
                answer.completeExceptionally(Async.cause(failure));
            } else {

                answer.complete(result);
            }
        }

        <V> void then(CompletableFuture<V> step, Consumer<V> next) {
            Async.detach(step.thenAccept(next).exceptionally(failure -> {
                answer.completeExceptionally(Async.cause(failure));
                return null;
            }));
        }
    }
}
