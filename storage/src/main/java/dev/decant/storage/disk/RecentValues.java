package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * What keys of {@link Column#ROWS} had when they were lately looked up. Each write looks up the key whose version was just read,
 * and most reads are of few keys. Journal 2300.
 *
 * <p>A key is unknown here from the call of a write to it until that write has ended. A snapshot may show the write sooner than its
 * caller hears of it, and no lookup may then show what was there before.
 */
final class RecentValues {
    private static final int MOST_VALUE_BYTES = 4 << 10;

    /** Only whoever put it in its slot fills it. Once a write has taken it out, that does no harm. */
    static final class Entry {
        private final byte[] key;
        private final int hash;
        private Optional<byte[]> value = Optional.empty();
        private volatile boolean isKnown;

        private Entry(byte[] key, int hash) {
            this.key = key;
            this.hash = hash;
        }

        /** If not, the caller has to read the key, and then to {@link #fill} this. */
        boolean isKnown() {
            return isKnown;
        }

        Optional<byte[]> value() {
            return value;
        }

        void fill(Optional<byte[]> found) {
            if (!isKnown && (found.isEmpty() || found.get().length <= MOST_VALUE_BYTES)) {
                value = found;
                isKnown = true;
            }
        }
    }

    private final @Nullable Entry[] entries;

    /** For each slot, the changes to its keys that are under way. */
    private final int[] changes;

    private int wideChanges;

    /** @param slots a power of two */
    RecentValues(int slots) {
        entries = new Entry[slots];
        changes = new int[slots];
    }

    /** To be called before the key is read. */
    synchronized Entry lookUp(byte[] key) {
        int hash = hashOf(key);
        Entry known = find(key, hash);
        if (known != null && known.isKnown) {
            return known;
        }
        Entry fresh = new Entry(key, hash);
        if (wideChanges == 0 && changes[slotOf(hash)] == 0) {
            entries[slotOf(hash)] = fresh;
        }
        return fresh;
    }

    /** To be called before the write. Gives what to run once it has succeeded. */
    synchronized Runnable beginWrite(List<DiskBatch.Change> batch) {
        List<Runnable> ends = new ArrayList<>();
        for (DiskBatch.Change change : batch) {
            if (change instanceof DiskBatch.Put put && put.column() == Column.ROWS) {
                ends.add(begin(put.key(), Optional.of(put.value())));
            } else if (change instanceof DiskBatch.Delete delete && delete.column() == Column.ROWS) {
                ends.add(begin(delete.key(), Optional.empty()));
            } else if (change instanceof DiskBatch.DeleteRange range && range.column() == Column.ROWS) {
                ends.add(beginWideChange());
            }
        }
        return () -> {
            synchronized (this) {
                ends.forEach(Runnable::run);
            }
        };
    }

    /** The same for a change of any keys. */
    synchronized Runnable beginWideChange() {
        if (wideChanges++ == 0) {
            clear();
        }
        return () -> {
            synchronized (this) {
                wideChanges--;
            }
        };
    }

    /** Called now and then, so that a replica at rest keeps nothing. */
    synchronized void clear() {
        Arrays.fill(entries, null);
    }

    private Runnable begin(byte[] key, Optional<byte[]> value) {
        Entry next = new Entry(key, hashOf(key));
        int slot = slotOf(next.hash);
        changes[slot]++;
        if (find(key, next.hash) != null) {
            entries[slot] = next;
        }
        return () -> {
            changes[slot]--;
            next.fill(value);
        };
    }

    private @Nullable Entry find(byte[] key, int hash) {
        Entry entry = entries[slotOf(hash)];
        return entry != null && entry.hash == hash && Arrays.equals(entry.key, key) ? entry : null;
    }

    private int slotOf(int hash) {
        return hash & (entries.length - 1);
    }

    private static int hashOf(byte[] key) {
        CRC32C hash = new CRC32C();
        hash.update(key);
        return (int) hash.getValue();
    }
}
