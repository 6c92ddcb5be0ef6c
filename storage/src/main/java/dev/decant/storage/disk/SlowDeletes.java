package dev.decant.storage.disk;

import dev.decant.os.HeldFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;

/**
 * Gives the blocks of deleted files back to the disk a few at a time, between clients' syncs. A disk that is told of freed blocks
 * takes up to a millisecond for each MiB, and syncs nothing meanwhile. RocksDB still deletes the files, and when it would: this only
 * holds them open, so a crash leaves nothing behind. Journal 4220.
 */
final class SlowDeletes {
    private static final int MOST_FILES = 4096;

    /** No more than one part in so many of the free space waits here. */
    private static final int PARTS_OF_FREE_SPACE = 2;

    /** A snapshot may keep a file for long. */
    private static final long LONGEST_UNDELETED_NANOS = Duration.ofMinutes(5).toNanos();

    private record Held(Path path, HeldFile file, long bytes, long sinceNanos) {}

    private final CompactionBudget budget;
    private final Room room;
    private final Map<Path, Held> held = new ConcurrentHashMap<>();
    private final DeletePace pace = new DeletePace();
    private long lastStepEnded;

    SlowDeletes(CompactionBudget budget, Room room) {
        this.budget = budget;
        this.room = room;
    }

    /** For files that RocksDB no longer needs, just before it deletes them. */
    synchronized void hold(Collection<Path> files) {
        long allowed = budget.hasClients() ? spareBytes() : 0;
        for (Path path : files) {
            long bytes = path.toFile().length();
            if (bytes > DeletePace.LEAST_STEP_BYTES
                    && bytes <= allowed
                    && held.size() < MOST_FILES
                    && !held.containsKey(path)) {
                allowed -= bytes;
                HeldFile.of(path).ifPresent(file -> held.put(path, new Held(path, file, bytes, System.nanoTime())));
            }
        }
    }

    private long spareBytes() {
        return room.space().freeBytes() / PARTS_OF_FREE_SPACE
                - held.values().stream().mapToLong(Held::bytes).sum();
    }

    /** Whether a deleted file of that folder still takes room. */
    boolean isBusyIn(Path folder) {
        return held.values().stream().anyMatch(it -> it.path.startsWith(folder) && !Files.exists(it.path));
    }

    /** Called twice a second, by another thread than {@link #work}, which may be waiting out a hold. */
    void hurryIfShort() {
        if (!held.isEmpty() && spareBytes() < 0) {
            dropAll();
        }
    }

    /** Frees at once whatever has been deleted. */
    void dropAll() {
        held.values().forEach(this::drop);
    }

    /** Blocks until nothing deleted is left. One thread calls it, every second. */
    void work() {
        Set<Path> synced = new HashSet<>();
        List<Held> gone = held.values().stream().filter(this::isGone).toList();
        pace.begin(gone.stream().mapToLong(Held::bytes).sum());
        lastStepEnded = System.nanoTime();
        for (Held next : gone) {
            try {
                // Or a loss of power could bring the name back, for half a file.
                Path folder = next.path.resolveSibling("");
                if (synced.add(folder)) {
                    Folders.sync(folder);
                }
                boolean hasMore = next.file.isDeleted();
                while (hasMore && budget.hasClients()) {
                    hasMore = step(next.file);
                }
            } catch (IOException closedOrRefused) {
                // Closing it frees the rest.
            }
            drop(next);
        }
    }

    private boolean isGone(Held file) {
        return !Files.exists(file.path) || System.nanoTime() - file.sinceNanos > LONGEST_UNDELETED_NANOS;
    }

    /** False once nothing is left. */
    private boolean step(HeldFile file) throws IOException {
        budget.awaitDiskTurn(DeletePace.STEP_NANOS);
        long began = System.nanoTime();
        boolean hasMore = file.shorten(pace.stepBytes()) > 0;
        long waited = began - lastStepEnded;
        lastStepEnded = System.nanoTime();
        LockSupport.parkNanos(pace.afterStep(waited, lastStepEnded - began, hasMore));
        return hasMore;
    }

    private void drop(Held file) {
        held.remove(file.path, file);
        file.file.close();
    }
}
