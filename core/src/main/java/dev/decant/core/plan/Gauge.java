package dev.decant.core.plan;

import dev.decant.core.Limits;
import dev.decant.core.flow.Async;
import dev.decant.core.flow.PageSize;
import dev.decant.core.port.Bulk.Disk;
import dev.decant.core.port.Bulk.Footprint;
import dev.decant.core.port.Ports;
import dev.decant.core.row.Span;
import dev.decant.core.row.Storage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Measures storages and disks, in this site. */
public final class Gauge {
    /** With a dozen rows from each, an estimate is about a tenth out. */
    private static final int SAMPLED_SPANS = 8;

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

    /** The bytes of one copy, before compression. Only a ring that cannot say what it holds is sampled. */
    public CompletableFuture<Long> size(Storage storage) {
        if (ports.bulk().serves(storage.placement())) {
            return ports.bulk().footprint(storage).thenApply(Footprint::bytes);
        }
        List<Span> spans = IntStream.range(0, SAMPLED_SPANS)
                .mapToObj(index -> Span.slice(index, SAMPLED_SPANS))
                .toList();
        return Async.map(spans, span -> estimate(storage, span))
                .thenApply(sizes -> sizes.stream().mapToLong(Long::longValue).sum());
    }

    private CompletableFuture<Long> estimate(Storage storage, Span span) {
        return new PageSize(limits, ports.witness())
                .read(rows -> ports.rows().scan(storage, span, rows))
                .thenApply(first -> Math.round(first.bytes()
                        * span.fraction()
                        / span.endingAt(first.end()).fraction()));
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
