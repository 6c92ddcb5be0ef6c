package dev.decant.core.lease;

import dev.decant.core.Event;
import dev.decant.core.Limits;
import dev.decant.core.Safeguard;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.Facts;
import dev.decant.core.catalog.View;
import dev.decant.core.port.Witness;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A server's views of the tables that it has used. Worth nothing without the {@link Lease}. */
public final class ViewCache {
    /** One load of one table. It is entered when the load begins, so an announcement during the load makes it stale. */
    public static final class Entry {
        private final CompletableFuture<View> view = new CompletableFuture<>();
        private boolean stale;

        public CompletableFuture<View> view() {
            return view;
        }

        public boolean isStale() {
            return stale;
        }
    }

    private final Catalog catalog;
    private final Limits limits;
    private final Witness witness;
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    public ViewCache(Catalog catalog, Limits limits, Witness witness) {
        this.catalog = catalog;
        this.limits = limits;
        this.witness = witness;
    }

    public Entry entry(String table) {
        Entry entry = entries.get(table);
        return entry != null ? entry : load(table);
    }

    public int size() {
        return entries.size();
    }

    /** Shows each table that a request could use without a load. It does not count as a use. */
    public void forEach(BiConsumer<String, View> visitor) {
        entries.forEach((table, entry) -> {
            if (entry.view.isDone()) {
                visitor.accept(table, entry.view.join());
            }
        });
    }

    /** Having shown a client newer facts, the server must not go on serving by older ones. */
    public void noticed(Facts facts) {
        Entry entry = entries.get(facts.table());
        if (entry != null) {
            // A load under way is judged when it ends, or a client that polls a table's status could starve its
            // requests.
            entry.view.thenAccept(view -> {
                if (!view.equals(facts.view())) {
                    forget(facts.table(), entry);
                }
            });
        }
    }

    /** The table is loaded again when it is next used, so that a batch of moves never holds up a lease. */
    void markStale(String table) {
        Entry entry = entries.get(table);
        if (entry == null) {
            return;
        }
        if (!entry.view.isDone()) {
            witness.saw(Event.LOAD_OVERTAKEN, table, "");
            if (!Safeguard.STALE_LOAD.holds()) {
                return;
            }
        }
        forget(table, entry);
    }

    void markAllStale(String why) {
        if (!entries.isEmpty()) {
            witness.saw(Event.CACHE_FLUSHED, "", why);
        }
        entries.values().forEach(entry -> entry.stale = true);
        entries.clear();
    }

    private Entry load(String table) {
        if (entries.size() >= limits.cachedTables()) {
            Map.Entry<String, Entry> oldest = entries.entrySet().iterator().next();
            forget(oldest.getKey(), oldest.getValue());
        }
        Entry entry = new Entry();
        entries.put(table, entry);
        catalog.load(table).thenApply(Facts::view).whenComplete((view, failure) -> {
            // That a table is not there is never kept: it is usable as soon as its promotion can be read.
            if (failure != null || view.live().isEmpty()) {
                forget(table, entry);
            }
            if (failure != null) {
                entry.view.completeExceptionally(failure);
            } else {
                entry.view.complete(view);
            }
        });
        return entry;
    }

    /** An entry outside the map hears no announcement, so it has to be stale for the requests that still hold it. */
    private void forget(String table, Entry entry) {
        entries.remove(table, entry);
        entry.stale = true;
    }
}
