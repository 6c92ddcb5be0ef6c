package dev.decant.storage.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Finds the stretches of keys whose files can be dropped unread. A purge deletes each shard by itself, and a shard is often smaller than
 * a file. So a file also goes if it begins in one deleted range and ends in another, with no row between them.
 */
final class DeletedStretches {
    private DeletedStretches() {}

    /**
     * Gives them in order, and no two of them touch.
     *
     * @param files the keys of each, from its first up to and with its last
     * @param isWorthDropping is asked about the stretch around each file that has both ends in deleted ranges
     */
    static List<KeyRange> around(List<KeyRange> files, List<KeyRange> deleted, Predicate<KeyRange> isWorthDropping) {
        NavigableMap<byte[], KeyRange> byStart = new TreeMap<>(Arrays::compareUnsigned);
        joined(deleted).forEach(it -> byStart.put(it.from(), it));
        NavigableMap<byte[], KeyRange> asked = new TreeMap<>(Arrays::compareUnsigned);
        List<KeyRange> found = new ArrayList<>();
        for (KeyRange file : files) {
            Optional<KeyRange> stretch = having(byStart, file.from())
                    .flatMap(first -> having(byStart, file.to())
                            .map(last -> new KeyRange(first.column(), first.from(), last.to())));
            if (stretch.isPresent()) {
                KeyRange before = asked.put(stretch.get().from(), stretch.get());
                boolean isNew = before == null
                        || !Arrays.equals(before.to(), stretch.get().to());
                if (isNew && isWorthDropping.test(stretch.get())) {
                    found.add(stretch.get());
                }
            }
        }
        return joined(found);
    }

    private static Optional<KeyRange> having(NavigableMap<byte[], KeyRange> byStart, byte[] key) {
        return Optional.ofNullable(byStart.floorEntry(key))
                .map(Map.Entry::getValue)
                .filter(it -> Arrays.compareUnsigned(key, it.to()) < 0);
    }

    private static List<KeyRange> joined(List<KeyRange> ranges) {
        List<KeyRange> joined = new ArrayList<>();
        for (KeyRange next : ranges.stream()
                .sorted(Comparator.comparing(KeyRange::from, Arrays::compareUnsigned))
                .toList()) {
            KeyRange last = joined.isEmpty() ? null : joined.get(joined.size() - 1);
            if (last == null || Arrays.compareUnsigned(next.from(), last.to()) > 0) {
                joined.add(next);
            } else if (Arrays.compareUnsigned(next.to(), last.to()) > 0) {
                joined.set(joined.size() - 1, new KeyRange(last.column(), last.from(), next.to()));
            }
        }
        return joined;
    }
}
