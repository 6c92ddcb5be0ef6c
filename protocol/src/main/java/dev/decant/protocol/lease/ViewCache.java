package dev.decant.protocol.lease;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.EventListener;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A server's views of the tables that it has used. Worth nothing without the {@link ServerLease}. */
public final class ViewCache {
    /** One load of one table. It is entered when the load begins, so an announcement during the load makes it stale. */
    public static final class Entry {
        private final CompletableFuture<TableView> view = new CompletableFuture<>();
        private boolean stale;
        private OptionalLong usedAt = OptionalLong.empty();

        public CompletableFuture<TableView> view() {
            return view;
        }

        public boolean isStale() {
            return stale;
        }
    }

    private final ProtocolLoop loop;
    private final String site;
    private final Catalog catalog;
    private final MetadataStore metadata;
    private final ProtocolLimits limits;
    private final EventListener events;
    private final PeriodicTask reloading;
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    /** The tables that were cached until an announcement, and when that came, the earliest first. */
    private final Map<String, Long> announcedAt = new LinkedHashMap<>();

    /** The stale entries of tables that requests have used lately. */
    private final Map<String, Entry> inDemand = new LinkedHashMap<>();

    public ViewCache(Ports ports, String site, Catalog catalog, ProtocolLimits limits) {
        this.site = site;
        this.loop = ports.loop();
        this.catalog = catalog;
        this.metadata = ports.metadata();
        this.limits = limits;
        this.events = ports.events();
        this.reloading = new PeriodicTask(ports, limits::heartbeat, this::reloadSome);
    }

    public PeriodicTask routine() {
        return reloading;
    }

    public Entry entry(String table) {
        Entry entry = loaded(table);
        entry.usedAt = OptionalLong.of(loop.nanos());
        return entry;
    }

    private Entry loaded(String table) {
        Entry entry = entries.get(table);
        return entry != null ? entry : load(table);
    }

    public int size() {
        return entries.size();
    }

    /** Shows each table that a request could use without a load. It does not count as a use. */
    public void forEach(BiConsumer<String, TableView> visitor) {
        entries.forEach((table, entry) -> {
            if (entry.view.isDone()) {
                visitor.accept(table, entry.view.join());
            }
        });
    }

    /** Having shown a client newer facts, the server must not go on serving by older ones. */
    public void noticed(TableFacts facts) {
        Entry entry = entries.get(facts.table());
        if (entry != null) {
            // A load under way is judged when it ends, or a client that polls a table's status could starve its
            // requests.
            Async.detach(entry.view.thenAccept(view -> {
                if (!view.equals(facts.viewIn(site))) {
                    forget(facts.table(), entry);
                }
            }));
        }
    }

    /** The table is loaded again later, so that a batch of moves never holds up a lease. */
    public void markStale(String table) {
        Entry entry = entries.get(table);
        if (announcedAt.remove(table) != null || (entry != null && announcedAt.size() < limits.cachedTables())) {
            announcedAt.put(table, loop.nanos());
        }
        if (entry == null) {
            return;
        }
        if (!entry.view.isDone()) {
            events.record(Event.LOAD_OVERTAKEN, table, "");
            if (!Safeguard.STALE_LOAD.holds()) {
                return;
            }
        }
        forget(table, entry);
        if (entry.usedAt.isPresent()
                && loop.nanos() - entry.usedAt.getAsLong()
                        < limits.inDemandFor().toNanos()
                && inDemand.size() < limits.reloadsAtOnce()) {
            if (inDemand.isEmpty()) {
                loop.execute(() -> metadata.together(this::reloadThoseInDemand));
            }
            inDemand.put(table, entry);
        }
    }

    /** A move announces its table four times, and each would else keep a request waiting on every server. */
    private void reloadThoseInDemand() {
        inDemand.forEach((table, stale) -> {
            if (!entries.containsKey(table)) {
                load(table).usedAt = stale.usedAt;
            }
        });
        inDemand.clear();
    }

    void markAllStale(String why) {
        if (!entries.isEmpty()) {
            events.record(Event.CACHE_FLUSHED, "", why);
        }
        entries.values().forEach(entry -> entry.stale = true);
        entries.clear();
    }

    /** A table that is seldom used would otherwise cost its next request a load, on every server and after every move. */
    private CompletableFuture<?> reloadSome() {
        long before = loop.nanos() - limits.reloadAfter().toNanos();
        List<String> due = announcedAt.entrySet().stream()
                .takeWhile(announced -> announced.getValue() - before <= 0)
                .limit(limits.reloadsAtOnce())
                .map(Map.Entry::getKey)
                .toList();
        due.forEach(announcedAt::remove);
        List<CompletableFuture<TableView>> views = new ArrayList<>();
        metadata.together(() -> due.forEach(table -> views.add(loaded(table).view())));
        return Async.map(views, view -> view);
    }

    private Entry load(String table) {
        if (entries.size() >= limits.cachedTables()) {
            Map.Entry<String, Entry> oldest = entries.entrySet().iterator().next();
            forget(oldest.getKey(), oldest.getValue());
        }
        Entry entry = new Entry();
        entries.put(table, entry);
        Async.whenEnded(catalog.load(table).thenApply(facts -> viewOf(facts, entry)), (view, failure) -> {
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

    /** A switch that a catalog has lost and got back is not announced again, so a view from before one is not kept long. */
    private TableView viewOf(TableFacts facts, Entry entry) {
        TableView view = facts.viewIn(site);
        if (!view.live().equals(facts.view().live())) {
            loop.after(limits.reloadAfter(), () -> forget(facts.table(), entry));
        }
        return view;
    }

    /** An entry outside the map hears no announcement, so it has to be stale for the requests that still hold it. */
    private void forget(String table, Entry entry) {
        entries.remove(table, entry);
        entry.stale = true;
    }
}
