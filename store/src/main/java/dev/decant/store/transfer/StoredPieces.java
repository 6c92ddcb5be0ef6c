package dev.decant.store.transfer;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The loads that one run of a replica has taken for one shard. A piece is <em>proven</em> once all of its rows are stored as its builder
 * read them, for as long as no other load has touched its span. Another might have brought unlogged rows that the verifier lacks, and
 * only full digests would find those.
 */
final class StoredPieces {
    /** Stands for loads without a proof, and for those that overlap. */
    static final long UNPROVEN = 0;

    private record Loaded(Key to, long piece) {}

    /** By their starts. None overlaps another. */
    private final NavigableMap<Key, Loaded> spans = new TreeMap<>();

    private final Set<Long> alone = new HashSet<>();
    private final Set<Long> stored = new HashSet<>();

    /** Before any of its rows is stored, as a load that fails may leave some. */
    void begin(KeySpan span, long piece) {
        Key from = span.from();
        Key to = span.to();
        long own = piece;
        for (Map.Entry<Key, Loaded> other = spans.lowerEntry(span.to());
                other != null && other.getValue().to.compareTo(span.from()) > 0;
                other = spans.lowerEntry(span.to())) {
            from = other.getKey().compareTo(from) < 0 ? other.getKey() : from;
            to = other.getValue().to.compareTo(to) > 0 ? other.getValue().to : to;
            own = UNPROVEN;
            alone.remove(other.getValue().piece);
            spans.remove(other.getKey());
        }
        spans.put(from, new Loaded(to, own));
        if (own != UNPROVEN) {
            alone.add(own);
        }
    }

    void hasStored(long piece) {
        stored.add(piece);
    }

    boolean areProven(List<Long> pieces) {
        return alone.containsAll(pieces) && stored.containsAll(pieces);
    }
}
