package dev.decant.store.format;

import java.util.List;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * For each of some storages, "I have every row that was logged there, up to here". It speaks only of the hashes of the
 * shard that has it. Log ids are random, and so differ among groups too: one vector can therefore speak of a storage that
 * lay in several groups.
 *
 * <p>A shard's lineage is what fills have brought it. Its <em>mark</em> is that, raised by its replica's whole vector under
 * the shard's own storage.
 *
 * @param parts in the order of their storages' ids, none with an empty vector
 */
public record Lineage(@Tag(1) List<Part> parts) {
    public static final Lineage NONE = new Lineage(List.of());

    public record Part(@Tag(1) String storage, @Tag(2) LogVector vector) {}

    public LogVector of(String storage) {
        for (Part part : parts) {
            if (part.storage.equals(storage)) {
                return part.vector;
            }
        }
        return LogVector.EMPTY;
    }

    public boolean covers(Lineage other) {
        return other.parts.stream().allMatch(part -> of(part.storage).covers(part.vector));
    }

    public Lineage raise(String storage, LogVector vector) {
        return raise(new Lineage(List.of(new Part(storage, vector))));
    }

    public Lineage raise(Lineage other) {
        return combine(other, LogVector::raise);
    }

    public Lineage lower(Lineage other) {
        return combine(other, LogVector::lower);
    }

    private Lineage combine(Lineage other, BinaryOperator<LogVector> choose) {
        return new Lineage(Stream.concat(parts.stream(), other.parts.stream())
                .map(Part::storage)
                .distinct()
                .sorted()
                .map(storage -> new Part(storage, choose.apply(of(storage), other.of(storage))))
                .filter(part -> !part.vector.isEmpty())
                .toList());
    }
}
