package dev.decant.store.format;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Storage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one group holds of one storage: one of its {@linkplain Storage#runs runs}. Inside the store, that is a shard.
 *
 * @param storage its id
 */
@Recurring
public record Shard(
        @Tag(1) long group, @Tag(2) String storage, @Tag(3) HashRange range) implements Comparable<Shard> {
    /** The storage of the catalog's rows. No order makes this id. Its shard is filled from the start, in every replica. */
    public static final String CATALOG_STORAGE = "0".repeat(31) + "1";

    /** Likewise, of the records of a site's rounds. */
    private static final String BALLOT_STORAGE = "0".repeat(31) + "2";

    private static final Comparator<Shard> ORDER = Comparator.comparing(Shard::storage)
            .thenComparingLong(it -> it.range.from())
            .thenComparingLong(it -> it.range.to())
            .thenComparingLong(Shard::group);

    public static Shard of(Storage storage, long hash) {
        return ofRun(storage, storage.runOf(hash));
    }

    public static List<Shard> allOf(Storage storage) {
        if (storage.runs().isEmpty()) {
            throw new IllegalStateException("storage " + storage + " names no group");
        }
        return IntStream.range(0, storage.runs().size())
                .mapToObj(run -> ofRun(storage, run))
                .toList();
    }

    public static Shard ofCatalog(long group) {
        return new Shard(group, CATALOG_STORAGE, HashRange.ALL);
    }

    public static Shard ofBallots(long group) {
        return new Shard(group, BALLOT_STORAGE, HashRange.ALL);
    }

    private static Shard ofRun(Storage storage, int run) {
        return new Shard(storage.runs().get(run).group(), storage.id(), storage.rangeOfRun(run));
    }

    @Override
    public int compareTo(Shard other) {
        return ORDER.compare(this, other);
    }
}
