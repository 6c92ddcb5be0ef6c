package dev.decant.store.transfer;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.store.format.Lineage;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * What a node's replicas remember of the pieces that they have compared with their own rows, until they verify them. Whatever it
 * forgets is verified by full digests.
 */
final class ComparedPieces {
    /** @param run of the replica that has compared. Only within one run do its rows only grow */
    record Fill(long run, Shard from, Shard to) {}

    /**
     * @param differing where the piece's rows were not the replica's own
     * @param vector the replica's, at the comparison
     * @param lineage its shard's, at the comparison
     */
    record Comparison(List<HashRange> differing, LogVector vector, Lineage lineage) {}

    /** @param leftOut the keys that the builder has read, and that its receivers may not have got */
    record Piece(
            long id, KeySpan span, long rows, long bytes, List<Key> leftOut, CompletableFuture<Comparison> comparison) {
        int weight() {
            return 1 + leftOut.size();
        }
    }

    private final StoreLimits limits;

    /** The fills that began first come first. A fill's pieces are listed by their starts. */
    private final Map<Fill, NavigableMap<Key, Piece>> fills = new LinkedHashMap<>();

    private final Map<Long, Integer> weights = new LinkedHashMap<>();
    private long weight;

    ComparedPieces(StoreLimits limits) {
        this.limits = limits;
    }

    void add(Fill fill, Piece piece) {
        Optional.ofNullable(piecesOf(fill).get(piece.span.from())).ifPresent(earlier -> forget(fill, earlier));
        fills.computeIfAbsent(fill, first -> new TreeMap<>()).put(piece.span.from(), piece);
        weights.put(piece.id, 0);
        weigh(piece, piece.weight());
    }

    /** For what a piece's comparison has added to it. */
    void weigh(Piece piece, int more) {
        if (weights.computeIfPresent(piece.id, (id, before) -> before + more) != null) {
            weight += more;
        }
        while (weight > limits.comparedKeys()) {
            Map.Entry<Fill, NavigableMap<Key, Piece>> oldest =
                    fills.entrySet().iterator().next();
            forget(oldest.getKey(), oldest.getValue().lastEntry().getValue());
        }
    }

    void forget(Fill fill, Piece piece) {
        NavigableMap<Key, Piece> pieces = fills.get(fill);
        if (pieces != null && pieces.remove(piece.span.from(), piece)) {
            weight -= Optional.ofNullable(weights.remove(piece.id)).orElse(0);
            if (pieces.isEmpty()) {
                fills.remove(fill);
            }
        }
    }

    /** Those that cover the span's start, each from where the last one ended, until they have so many bytes. */
    List<Piece> covering(Fill fill, KeySpan span, long bytes) {
        NavigableMap<Key, Piece> pieces = piecesOf(fill);
        List<Piece> found = new ArrayList<>();
        Piece next = Optional.ofNullable(pieces.floorEntry(span.from()))
                .map(Map.Entry::getValue)
                .filter(it -> it.span.contains(span.from()))
                .orElse(null);
        for (long left = bytes; next != null && left > 0 && next.span.from().compareTo(span.to()) < 0; ) {
            found.add(next);
            left -= next.bytes;
            next = pieces.get(next.span.to());
        }
        return found;
    }

    /** The start of the span, up to the first piece that begins within it. */
    KeySpan beforeNext(Fill fill, KeySpan span) {
        return Optional.ofNullable(piecesOf(fill).higherKey(span.from()))
                .map(span::before)
                .orElse(span);
    }

    private NavigableMap<Key, Piece> piecesOf(Fill fill) {
        return fills.getOrDefault(fill, Collections.emptyNavigableMap());
    }
}
