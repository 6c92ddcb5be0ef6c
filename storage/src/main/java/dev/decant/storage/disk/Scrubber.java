package dev.decant.storage.disk;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;

/** Checks one file after another, so that rows which nobody reads do not rot on all their replicas unnoticed. */
final class Scrubber {
    private static final Duration SHORTEST_ROUND = Duration.ofSeconds(30);
    private static final Duration LONGEST_ROUND = Duration.ofDays(14);
    private static final Duration ROUND_OF_A_TERABYTE = Duration.ofDays(3);
    private static final long SMALL_BYTES = 128 << 20;
    private static final long BYTES_OF_TWO_BLOCKS = 128 << 10;
    private static final Duration LONGEST_REST = Duration.ofHours(1);
    private static final Duration LONGEST_DELAY = Duration.ofMinutes(5);

    /** A neighbour that is heard again has yet to catch up. */
    private static final Duration CATCHING_UP = Duration.ofSeconds(30);

    private final Database database;
    private long dueNanos = System.nanoTime() + SHORTEST_ROUND.toNanos();
    private @Nullable String last;

    /** The newest file when this round began. A round that went on to later ones would never end while moves bring files. */
    private String endOfRound = "";

    private volatile boolean isShortHanded;
    private long nodeBytes;
    private long busyUntilNanos = System.nanoTime();

    Scrubber(Database database) {
        this.database = database;
    }

    void setShortHanded(boolean isShortHanded) {
        this.isShortHanded = isShortHanded;
    }

    /**
     * One thread calls it, every second or so.
     *
     * @param nodeBytes what all of this node's replicas hold
     */
    void checkIfDue(long now, long nodeBytes, BooleanSupplier isHeld) {
        this.nodeBytes = nodeBytes;
        if (isShortHanded) {
            busyUntilNanos = now + CATCHING_UP.toNanos();
        }
        if (now - dueNanos < 0
                || (now - busyUntilNanos < 0
                        && now - dueNanos
                                < delay(bytes(), nodeBytes, files().size()).toNanos())) {
            return;
        }
        // Several small files may be due in one second, but what a hold has put off is not made up for.
        dueNanos = now - Math.min(now - dueNanos, Duration.ofSeconds(1).toNanos());
        while (now - dueNanos >= 0 && !isHeld.getAsBoolean()) {
            checkNext();
        }
    }

    /** A small replica, such as a catalog's, is cheap to read often. The round grows with the square of the size, so no replica reads over 5 MB a second. */
    static Duration round(long bytes, long nodeBytes) {
        double seconds = SHORTEST_ROUND.toSeconds() * Math.pow(Math.max(1, (double) bytes / SMALL_BYTES), 2);
        return Duration.ofSeconds(
                Math.min((long) seconds, longestRound(nodeBytes).toSeconds()));
    }

    /** That is about 4 MB a second for all large replicas of a node together. */
    private static Duration longestRound(long nodeBytes) {
        double seconds = ROUND_OF_A_TERABYTE.toSeconds() * Math.max(1, nodeBytes / 1e12);
        return Duration.ofSeconds(Math.min((long) seconds, LONGEST_ROUND.toSeconds()));
    }

    /** How long a check may wait for a neighbour. A small replica's costs little, and no round may outlast the longest. */
    static Duration delay(long bytes, long nodeBytes, int files) {
        Duration slack = longestRound(nodeBytes).minus(round(bytes, nodeBytes)).dividedBy(files + 1);
        return bytes <= SMALL_BYTES ? Duration.ZERO : Collections.min(List.of(LONGEST_DELAY, slack));
    }

    void checkNext() {
        List<String> files = files();
        dueNanos += Math.min(LONGEST_REST.toNanos(), round(bytes(), nodeBytes).toNanos() / (files.size() + 1));
        if (files.isEmpty()) {
            return;
        }
        String file = next(files);
        last = file;
        database.run(rocks -> {
            try (SstFileReader reader = new SstFileReader(database.readingOptions())) {
                reader.open(database.folder() + file);
                reader.verifyChecksum();
                seekInto(reader, rocks);
            } catch (RocksDBException e) {
                // Unless a compaction has deleted it meanwhile.
                if (files().contains(file)) {
                    throw e;
                }
            }
        });
    }

    private String next(List<String> files) {
        String before = last;
        for (String file : files) {
            if (before != null && file.compareTo(before) > 0 && file.compareTo(endOfRound) <= 0) {
                return file;
            }
        }
        endOfRound = files.get(files.size() - 1);
        // It begins anywhere, so that a node which often restarts does not always check the same files.
        return files.get(before == null ? new Random().nextInt(files.size()) : 0);
    }

    /**
     * A file that has another's whole content agrees with itself. Only the database knows which checksums it should have, so it reads
     * one block: not the first, which an ingest leaves in the cache.
     */
    private void seekInto(SstFileReader file, RocksDB rocks) throws RocksDBException {
        byte[] key = {};
        try (ReadOptions options = new ReadOptions();
                SstFileReaderIterator rows = file.newIterator(options.setFillCache(false))) {
            long passed = 0;
            for (rows.seekToFirst(); rows.isValid() && passed < BYTES_OF_TWO_BLOCKS; rows.next()) {
                key = rows.key();
                passed += key.length + rows.value().length;
            }
        }
        for (ColumnFamilyHandle column : database.handles()) {
            try (Slice after = new Slice(Arrays.copyOf(key, key.length + 1));
                    ReadOptions options = new ReadOptions();
                    RocksIterator rows = rocks.newIterator(
                            column, options.setIterateUpperBound(after).setFillCache(false))) {
                rows.seek(key);
                rows.status();
            }
        }
    }

    private long bytes() {
        return database.use(rocks -> rocks.getAggregatedLongProperty("rocksdb.live-sst-files-size"));
    }

    private List<String> files() {
        return database.use(rocks -> rocks.getLiveFiles(false).files.stream()
                .filter(it -> it.endsWith(".sst"))
                .sorted()
                .toList());
    }
}
