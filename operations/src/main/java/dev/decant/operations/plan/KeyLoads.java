package dev.decant.operations.plan;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Where among its keys a table's requests go, by samples of their hashes. All keys of one prefix have one hash. */
public final class KeyLoads {
    public static final KeyLoads NONE = new KeyLoads();

    /** A sample lacks these last bits of its hash. The rest tells keys apart, but not what they are. */
    static final int DROPPED_BITS = 22;

    /** So many standard deviations are taken off a count, so that chance makes no shard look busy. */
    private static final double DOUBT = 3;

    /** Requests a second, with the number of samples that show them. */
    private record Share(double rate, int samples) {
        Share plus(Share other) {
            return new Share(rate + other.rate, samples + other.samples);
        }
    }

    /** @param hashes those that the key or prefix may have */
    public record HotKey(HashRange hashes, double requestsPerSecond) {}

    private final Map<Long, Share> byHash = new TreeMap<>();
    private int samples;

    /** @param rate the requests a second that the sample stands for */
    void add(long sample, double rate) {
        byHash.merge(sample, new Share(rate, 1), Share::plus);
        samples++;
    }

    /** Those that were sampled more than once, the busiest first. */
    public List<HotKey> busiest(int limit) {
        return byHash.entrySet().stream()
                .filter(it -> it.getValue().samples > 1)
                .map(it -> new HotKey(
                        new HashRange(it.getKey() << DROPPED_BITS, (it.getKey() + 1) << DROPPED_BITS),
                        it.getValue().rate))
                .sorted(Comparator.comparingDouble(HotKey::requestsPerSecond).reversed())
                .limit(limit)
                .toList();
    }

    /** What the busiest shard surely has, if the hashes that each have over {@code mostOfOne} are left out. */
    double ofBusiestShard(Storage storage, double mostOfOne) {
        Map<Integer, Share> byShard = new HashMap<>();
        byHash.forEach((hash, share) -> {
            if (surely(share) <= mostOfOne) {
                byShard.merge(storage.shardOf(hash << DROPPED_BITS), share, Share::plus);
            }
        });
        return byShard.values().stream().mapToDouble(this::surely).max().orElse(0);
    }

    /** The requests of all hashes that each surely have over so many. */
    double ofThoseOver(double rate) {
        return byHash.values().stream()
                .filter(it -> surely(it) > rate)
                .mapToDouble(Share::rate)
                .sum();
    }

    private double surely(Share share) {
        return share.rate
                * Math.max(0, 1 - DOUBT * Math.sqrt(1.0 / share.samples - 1.0 / Math.max(samples, 2 * DOUBT * DOUBT)));
    }
}
