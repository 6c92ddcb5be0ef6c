package dev.decant.store.format;

import dev.decant.protocol.row.HashRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * For each of some storages, "I have every row that was logged there, up to here". It speaks only of the hashes of the
 * shard that has it. A shard that was filled from several may have got further in some of its hashes than in others, so all that
 * is done with lineages is done hash by hash.
 *
 * <p>A shard's lineage is what fills have brought it. Its <em>mark</em> is that, raised by its replica's whole vector under
 * the shard's own storage. From format level 6, a fill hands on only the latest storages: see {@link Ancestry}.
 *
 * @param parts in the order of their storages' ids and then of their hashes, as few as can be, and none with an empty vector
 */
public record Lineage(@Tag(1) List<Part> parts) {
    public static final Lineage NONE = new Lineage(List.of());

    /** @param only the hashes that it speaks of, unless that is all */
    public record Part(
            @Tag(1) String storage,
            @Tag(2) LogVector vector,
            @Tag(3) Optional<HashRange> only) {
        static Part of(String storage, LogVector vector, HashRange range) {
            return new Part(storage, vector, Optional.of(range).filter(it -> !it.equals(HashRange.ALL)));
        }

        HashRange range() {
            return only.orElse(HashRange.ALL);
        }
    }

    public LogVector of(String storage) {
        return of(storage, HashRange.ALL);
    }

    /** What holds for every hash of a range that is not empty. */
    public LogVector of(String storage, HashRange range) {
        LogVector least = LogVector.EMPTY;
        long next = range.from();
        for (int i = firstPartOf(storage);
                i < parts.size() && parts.get(i).storage.equals(storage);
                i++) {
            Part part = parts.get(i);
            if (next < range.to() && part.range().contains(next)) {
                least = next == range.from() ? part.vector : least.lower(part.vector);
                next = part.range().to();
            }
        }
        return next < range.to() ? LogVector.EMPTY : least;
    }

    /** Or where it would be. Each move of a table adds a storage, and whole lineages are compared storage by storage. */
    private int firstPartOf(String storage) {
        int from = 0;
        for (int to = parts.size(); from < to; ) {
            int middle = (from + to) >>> 1;
            if (parts.get(middle).storage.compareTo(storage) < 0) {
                from = middle + 1;
            } else {
                to = middle;
            }
        }
        return from;
    }

    public boolean covers(Lineage other) {
        return other.parts.stream()
                .allMatch(part -> of(part.storage, part.range()).covers(part.vector));
    }

    /** Of how many hashes it speaks for each storage. */
    public Map<String, Long> hashesByStorage() {
        Map<String, Long> hashes = new TreeMap<>();
        parts.forEach(part ->
                hashes.merge(part.storage, part.range().to() - part.range().from(), Long::sum));
        return hashes;
    }

    /** Whether it speaks of each storage and hash that the other does. Fills in two sites agree in that, though not in their positions. */
    public boolean descendsAs(Lineage other) {
        return other.parts.stream()
                .noneMatch(part -> of(part.storage, part.range()).isEmpty());
    }

    /** Says nothing of other storages. */
    public Lineage only(Predicate<String> storages) {
        return new Lineage(
                parts.stream().filter(it -> storages.test(it.storage)).toList());
    }

    /** Says nothing of other hashes. */
    public Lineage within(HashRange range) {
        return new Lineage(parts.stream()
                .map(part -> Part.of(part.storage, part.vector, part.range().within(range)))
                .filter(part -> !part.range().isEmpty())
                .toList());
    }

    public Lineage raise(String storage, LogVector vector) {
        return raise(new Lineage(List.of(Part.of(storage, vector, HashRange.ALL))));
    }

    public Lineage raise(Lineage other) {
        return combine(other, LogVector::raise);
    }

    public Lineage lower(Lineage other) {
        return combine(other, LogVector::lower);
    }

    private Lineage combine(Lineage other, BinaryOperator<LogVector> choose) {
        Map<String, Set<Long>> bounds = new TreeMap<>();
        Stream.concat(parts.stream(), other.parts.stream())
                .forEach(part -> bounds.computeIfAbsent(part.storage, first -> new TreeSet<>())
                        .addAll(List.of(part.range().from(), part.range().to())));
        List<Part> combined = new ArrayList<>();
        bounds.forEach((storage, hashes) -> {
            List<Long> cuts = List.copyOf(hashes);
            LogVector before = LogVector.EMPTY;
            for (int i = 1; i < cuts.size(); i++) {
                HashRange range = new HashRange(cuts.get(i - 1), cuts.get(i));
                LogVector vector = choose.apply(of(storage, range), other.of(storage, range));
                if (!vector.isEmpty()) {
                    HashRange start = vector.equals(before)
                            ? combined.remove(combined.size() - 1).range()
                            : range;
                    combined.add(Part.of(storage, vector, start.endingAt(range.to())));
                }
                before = vector;
            }
        });
        return new Lineage(List.copyOf(combined));
    }
}
