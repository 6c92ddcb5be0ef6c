package dev.decant.store.transfer;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.Shard;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** What one run of a replica has verified of a shard since its last load. */
final class Verified {
    private final CompletableFuture<Void> loads;
    private final List<HashRange> loaded;
    private List<HashRange> ranges = List.of();

    /** Cuts within hashes, below each of which all keys of that hash are verified. */
    private final Set<Key> reached = new HashSet<>();

    /** By the hashes of the shard that they came from, the least of the pieces' lineages. */
    private final Map<HashRange, Lineage> leastBySource = new LinkedHashMap<>();

    Verified() {
        this(Async.done(), List.of());
    }

    private Verified(CompletableFuture<Void> loads, List<HashRange> loaded) {
        this.loads = loads;
        this.loaded = loaded;
    }

    /** It starts over, as the earlier pieces' lineages do not account for these rows. */
    Verified afterLoad(HashRange range, CompletableFuture<Void> stored) {
        return new Verified(Async.bestEffort(CompletableFuture.allOf(loads, stored)), with(loaded, range));
    }

    CompletableFuture<Void> loadsEnded() {
        return loads;
    }

    /** Mending all of it would log it, and so send it between the sites. It is loaded again instead, or copied from a neighbour. */
    boolean hasMissedLoad(HashRange range, List<HashRange> differing) {
        return !isWithin(range, loaded)
                && 2 * differing.stream().mapToDouble(HashRange::fraction).sum() > range.fraction();
    }

    /** A hash that comes in several pieces counts only once they have all come, each from where an earlier one ended. */
    void add(KeySpan span, Shard source, Lineage lineage) {
        if (!isWithin(span.hashes(), ranges)) {
            leastBySource.merge(source.range(), lineage, Lineage::lower);
            long first = span.from().hash() + (span.from().isFirst() || reached.contains(span.from()) ? 0 : 1);
            if (first <= span.to().hash()) {
                ranges = with(ranges, new HashRange(first, span.to().hash()));
                if (!span.to().isFirst()) {
                    reached.add(span.to());
                }
            }
        }
    }

    /** Empty until all of the shard is verified. Sources overlap if a fill and a copy have each done a part. */
    Optional<Lineage> lineageOf(Shard shard) {
        if (!isWithin(shard.range(), ranges)) {
            return Optional.empty();
        }
        List<Long> cuts = leastBySource.keySet().stream()
                .flatMap(it -> Stream.of(it.from(), it.to()))
                .distinct()
                .sorted()
                .toList();
        return Optional.of(lineageOf(cuts).within(shard.range()));
    }

    private Lineage lineageOf(List<Long> cuts) {
        if (cuts.size() > 2) {
            int middle = cuts.size() / 2;
            return lineageOf(cuts.subList(0, middle + 1)).raise(lineageOf(cuts.subList(middle, cuts.size())));
        }
        return leastBySource.entrySet().stream()
                .filter(it -> it.getKey().contains(cuts.get(0)))
                .map(Map.Entry::getValue)
                .reduce(Lineage::lower)
                .orElseThrow()
                .within(new HashRange(cuts.get(0), cuts.get(1)));
    }

    private static boolean isWithin(HashRange range, List<HashRange> union) {
        return range.withinAny(union).equals(List.of(range));
    }

    private static List<HashRange> with(List<HashRange> union, HashRange range) {
        return HashRange.union(Stream.concat(union.stream(), Stream.of(range)).toList());
    }
}
