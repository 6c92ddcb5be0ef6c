package dev.decant.core.plan;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.port.Bulk.Disk;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Page;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Measures storages and disks, in this site. */
public final class Gauge {
    /** Below this, being a third out matters to nobody. */
    private static final long WORTH_A_SECOND_LOOK = 16 << 20;

    private final Ports ports;
    private final Limits limits;
    private final Placements placements;
    private CompletableFuture<Map<String, Disk>> disks;
    private long disksAskedAt;

    public Gauge(Ports ports, Limits limits, Placements placements) {
        this.ports = ports;
        this.limits = limits;
        this.placements = placements;
    }

    /** Logical bytes. Rows lie in hash order, so the first page is a fair sample, however large the storage. */
    public CompletableFuture<Long> size(Storage storage) {
        return ports.rows().scan(storage, Span.ALL, limits.firstPageRows()).thenCompose(glimpse -> {
            if (extrapolate(glimpse) < WORTH_A_SECOND_LOOK) {
                return CompletableFuture.completedFuture(extrapolate(glimpse));
            }
            long rows = limits.pageBytes() * glimpse.rows().size() / glimpse.bytes();
            int limit = (int) Math.max(limits.firstPageRows(), Math.min(rows, limits.pageRows() / 4));
            return ports.rows().scan(storage, Span.ALL, limit).thenApply(Gauge::extrapolate);
        });
    }

    private static long extrapolate(Page first) {
        return Math.round(first.bytes() / Span.ALL.endingAt(first.end()).fraction());
    }

    /** By placement, for those that answered lately. It never fails. */
    public CompletableFuture<Map<String, Disk>> disks() {
        long now = ports.loop().nanos();
        if (disks == null || (disks.isDone() && now - disksAskedAt > limits.lately().toNanos())) {
            Map<String, Disk> answers = new HashMap<>();
            disksAskedAt = now;
            disks = Async.map(placements.all(), placement -> ask(placement.name(), answers))
                    .thenApply(asked -> answers);
        }
        return disks;
    }

    public CompletableFuture<Space> space() {
        return disks().thenApply(answers -> new Space(placements.all(), answers));
    }

    private CompletableFuture<Void> ask(String placement, Map<String, Disk> answers) {
        return ports.bulk().serves(placement)
                ? Async.bestEffort(ports.bulk().disk(placement).thenAccept(disk -> answers.put(placement, disk)))
                : Async.done();
    }
}
