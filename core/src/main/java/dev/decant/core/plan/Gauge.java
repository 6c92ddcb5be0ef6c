package dev.decant.core.plan;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.PageSize;
import dev.decant.core.port.Bulk.Disk;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Page;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Measures storages and disks, in this site. */
public final class Gauge {
    /** Below this, being a third out matters to nobody. A second page is larger, and a tenth out. */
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
        PageSize pages = new PageSize(limits, ports.witness());
        Supplier<CompletableFuture<Long>> look = () ->
                pages.read(rows -> ports.rows().scan(storage, Span.ALL, rows)).thenApply(Gauge::extrapolate);
        return look.get()
                .thenCompose(
                        rough -> rough < WORTH_A_SECOND_LOOK ? CompletableFuture.completedFuture(rough) : look.get());
    }

    private static long extrapolate(Page first) {
        return Math.round(first.bytes() / Span.ALL.endingAt(first.end()).fraction());
    }

    /** By placement, for those that answered lately. It never fails. */
    public CompletableFuture<Map<String, Disk>> disks() {
        long now = ports.loop().nanos();
        if (disks == null
                || (disks.isDone() && now - disksAskedAt > limits.lately().toNanos())) {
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
