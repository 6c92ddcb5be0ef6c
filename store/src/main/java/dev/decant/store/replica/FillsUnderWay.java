package dev.decant.store.replica;

import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * How far one run of a replica has got with the shards that are being filled, so that it does not copy from a neighbour what it has
 * or is about to get. These are only hints: a verification decides what it lacks.
 */
public final class FillsUnderWay {
    private static final class Fill {
        long activeAt;
        int waiting;
        List<HashRange> stored = List.of();
    }

    private final ProtocolLoop loop;
    private final Map<Shard, Fill> fills = new HashMap<>();

    FillsUnderWay(ProtocolLoop loop) {
        this.loop = loop;
    }

    /** For a load or a verification of the shard, which may long wait for the budget. */
    public <T> CompletableFuture<T> during(Shard shard, CompletableFuture<T> work) {
        Fill fill = touch(shard);
        fill.waiting++;
        Async.whenEnded(work, (result, failure) -> {
            fill.waiting--;
            fill.activeAt = failure == null ? loop.nanos() : fill.activeAt;
        });
        return work;
    }

    public void hasStored(Shard shard, HashRange range) {
        Fill fill = fills.get(shard);
        if (fill != null) {
            fill.stored = HashRange.union(
                    Stream.concat(fill.stored.stream(), Stream.of(range)).toList());
        }
    }

    /** The shard's hashes that no load of this run has brought. */
    public List<HashRange> gapsOf(Shard shard) {
        List<HashRange> gaps = new ArrayList<>();
        long from = shard.range().from();
        for (HashRange stored : fills.getOrDefault(shard, new Fill()).stored) {
            gaps.add(new HashRange(from, stored.from()));
            from = stored.to();
        }
        gaps.add(new HashRange(from, shard.range().to()));
        return HashRange.union(gaps);
    }

    void hasLoaded(Shard shard) {
        touch(shard);
    }

    private Fill touch(Shard shard) {
        Fill fill = fills.computeIfAbsent(shard, first -> new Fill());
        fill.activeAt = loop.nanos();
        return fill;
    }

    boolean wasActiveWithin(Shard shard, Duration time) {
        Fill fill = fills.get(shard);
        return fill != null && loop.nanos() - fill.activeAt < time.toNanos();
    }

    boolean hasWorkWaiting(Shard shard) {
        return fills.getOrDefault(shard, new Fill()).waiting > 0;
    }

    void hasEnded(Shard shard) {
        fills.remove(shard);
    }
}
