package dev.decant.core.role;

import dev.decant.core.Limits;
import dev.decant.core.Settings;
import dev.decant.core.batch.Batches;
import dev.decant.core.catalog.Books;
import dev.decant.core.catalog.Catalog;
import dev.decant.core.catalog.View;
import dev.decant.core.documents.Documents;
import dev.decant.core.flow.Crowd;
import dev.decant.core.flow.Waves;
import dev.decant.core.lease.Lease;
import dev.decant.core.lease.Runs;
import dev.decant.core.lease.Stopwatch;
import dev.decant.core.lease.ViewCache;
import dev.decant.core.plan.Gauge;
import dev.decant.core.plan.Placements;
import dev.decant.core.plan.Plans;
import dev.decant.core.plan.RateCap;
import dev.decant.core.plan.Surveyor;
import dev.decant.core.plan.Usage;
import dev.decant.core.port.Ports;
import dev.decant.core.repair.Repairs;
import dev.decant.core.tables.Desk;
import dev.decant.core.tables.Moves;
import dev.decant.core.tables.Tables;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** One run of an API server. It keeps no state but a cache of the catalog, held under a lease. */
public final class ServerRole {
    private final ViewCache cache;
    private final Lease lease;
    private final Documents documents;
    private final Tables tables;
    private final Moves moves;
    private final Repairs repairs;
    private final Usage usage;
    private final Placements placements;
    private final Plans plans;
    private final Batches batches;

    public ServerRole(Ports ports, Settings settings) {
        Limits limits = settings.limits();
        String run = Runs.newRun(ports, settings.name());
        Crowd crowd = new Crowd(limits::serversWave);
        Books books = Books.open(Waves.over(ports, crowd), limits, run);
        // A catalog of its own, so that a client's request never queues behind an operator's listing.
        cache = new ViewCache(ports, new Catalog(ports, limits), limits);
        // The fact might be a promotion, so the view from before it must not be served.
        books.catalog().onUnreadable(cache::markStale);
        usage = new Usage(ports, limits, settings.site() + "/" + settings.name());
        Stopwatch stopwatch = new Stopwatch(ports.loop(), usage::count);
        lease = new Lease(
                ports,
                settings,
                run,
                cache,
                () -> stopwatch.latest(limits.heartbeat()).toBytes());
        documents = new Documents(ports, limits, books.catalog(), lease, cache, stopwatch);
        Desk desk = new Desk(ports.loop(), settings, books, crowd, cache::noticed);
        tables = new Tables(ports, settings, desk);
        moves = new Moves(ports, settings, books, desk);
        repairs = new Repairs(ports, settings, books.catalog());

        placements = settings.placements();
        Gauge gauge = new Gauge(ports, limits, placements);
        plans = new Plans(
                ports.loop(), new Surveyor(ports, settings, gauge, usage), placements, new RateCap(ports, limits));
        batches = new Batches(ports, settings, books.catalog(), gauge);
    }

    public void start() {
        placements.routine().start();
        usage.routine().start();
        cache.routine().start();
        lease.start();
    }

    public boolean isReady() {
        return lease.holds() && placements.isLoaded();
    }

    /** Gives up the lease, so that no handshake waits for this server. Requests still under way will fail. */
    public CompletableFuture<Void> stop() {
        placements.routine().stop();
        usage.routine().stop();
        cache.routine().stop();
        return lease.giveUp();
    }

    public int cachedTables() {
        return cache.size();
    }

    /** What this server would answer by, while it is ready. The simulator checks that after every event. */
    public void forEachCachedView(BiConsumer<String, View> visitor) {
        cache.forEach(visitor);
    }

    public Documents documents() {
        return documents;
    }

    public Tables tables() {
        return tables;
    }

    public Moves moves() {
        return moves;
    }

    public Plans plans() {
        return plans;
    }

    public Batches batches() {
        return batches;
    }

    public Repairs repairs() {
        return repairs;
    }
}
