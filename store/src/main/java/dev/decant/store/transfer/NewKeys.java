package dev.decant.store.transfer;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.replica.Glance;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** The keys that were logged beyond a baseline, as sorted numbers. It may take another key for one of them, which is then logged too. */
final class NewKeys implements Predicate<Glance> {
    private final long[] hashes;
    private final long[] prints;

    private NewKeys(LongStream hashes, LongStream prints) {
        this.hashes = hashes.sorted().toArray();
        this.prints = prints.sorted().toArray();
    }

    /** Every key, if the log does not reach back so far. It blocks. */
    static Predicate<Glance> of(
            ReplicaSnapshot snapshot, Shard shard, LogVector baseline, KeySpan span, int keysAtOnce) {
        LongStream.Builder hashes = LongStream.builder();
        LongStream.Builder prints = LongStream.builder();
        for (Optional<LogVector> since = Optional.of(baseline); since.isPresent(); ) {
            Optional<ReplicaSnapshot.LoggedKeys> page = snapshot.loggedBeyond(shard, since.get(), keysAtOnce);
            if (page.isEmpty()) {
                return row -> true;
            }
            page.get().keys().stream().filter(span::contains).forEach(key -> {
                hashes.add(key.hash());
                prints.add(printOf(key));
            });
            since = page.get().next();
        }
        return new NewKeys(hashes.build(), prints.build());
    }

    /** One hash may have any number of keys. */
    private static long printOf(Key key) {
        return key.hash() + key.text().hashCode();
    }

    @Override
    public boolean test(Glance row) {
        return Arrays.binarySearch(hashes, row.hash()) >= 0 && Arrays.binarySearch(prints, printOf(row.key())) >= 0;
    }
}
