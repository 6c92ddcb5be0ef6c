package dev.decant.storage.disk;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Checks one file after another, so that rows which nobody reads do not rot on all their replicas unnoticed. */
final class Scrubber {
    private static final Duration ROUND = Duration.ofDays(14);
    private static final Duration LONGEST_REST = Duration.ofHours(1);

    private final Database database;
    private long dueNanos = System.nanoTime() + LONGEST_REST.toNanos();
    private @Nullable String last;

    Scrubber(Database database) {
        this.database = database;
    }

    /** One thread calls it, every second or so. */
    void checkIfDue(BooleanSupplier isHeld) {
        if (System.nanoTime() - dueNanos >= 0 && !isHeld.getAsBoolean()) {
            checkNext();
        }
    }

    void checkNext() {
        List<String> files = files();
        dueNanos = System.nanoTime() + Math.min(LONGEST_REST.toNanos(), ROUND.toNanos() / (files.size() + 1));
        if (files.isEmpty()) {
            return;
        }
        // It begins anywhere, so that a node which often restarts does not always check the same files.
        String before = last == null ? files.get(new Random().nextInt(files.size())) : last;
        String file = files.stream()
                .filter(it -> it.compareTo(before) > 0)
                .findFirst()
                .orElse(files.get(0));
        last = file;
        database.run(rocks -> {
            try (SstFileReader reader = new SstFileReader(database.rowOptions())) {
                reader.open(database.folder() + file);
                reader.verifyChecksum();
            } catch (RocksDBException e) {
                // Unless a compaction has deleted it meanwhile.
                if (files().contains(file)) {
                    throw e;
                }
            }
        });
    }

    private List<String> files() {
        return database.use(rocks -> rocks.getLiveFiles(false).files.stream()
                .filter(it -> it.endsWith(".sst"))
                .sorted()
                .toList());
    }
}
