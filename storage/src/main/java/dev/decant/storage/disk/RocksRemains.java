package dev.decant.storage.disk;

import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.Remains;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.rocksdb.RocksDBException;

/**
 * A folder that RocksDB cannot be trusted to open. Each of its sorted files is read by itself, and its write-ahead logs are turned
 * into more of those, so nothing rests on its MANIFEST, and no file's damage hides another.
 */
final class RocksRemains implements Remains {
    private static final String REPLAYED = "replayed";

    /** An empty file. The lack of it is what keeps a folder, as even a full disk can delete one. */
    static final String SPARE = "spare";

    /** Changes files beside the loop. */
    interface Chores {
        CompletableFuture<Void> run(DiskThreads.Chore<?> chore);
    }

    private final List<SortedFile> files = new ArrayList<>();
    private final Path folder;
    private final Chores chores;
    private final Omissions omissions;
    private final boolean crowdsDisk;
    private volatile boolean isSpare;

    /** It blocks. */
    RocksRemains(Path folder, Chores chores, Omissions omissions, boolean crowdsDisk)
            throws IOException, RocksDBException {
        this.folder = folder;
        this.chores = chores;
        this.omissions = omissions;
        this.crowdsDisk = crowdsDisk;
        this.isSpare = Files.exists(folder.resolve(SPARE));
        Path replayed = folder.resolve(REPLAYED);
        Folders.deleteAll(replayed);
        Files.createDirectory(replayed);
        for (String name : Folders.names(folder)) {
            if (name.endsWith(".sst")) {
                SortedFile.of(folder.resolve(name), omissions).ifPresent(files::add);
            } else if (name.endsWith(".log")) {
                files.addAll(LogReplay.of(folder.resolve(name), replayed, omissions));
            }
        }
    }

    /** False if the database itself says that it is another's. Its folder's own word may be what was damaged. */
    boolean mayBelongTo(Identity identity) {
        List<byte[]> owners = new ArrayList<>();
        byte[] key = ReplicaFolder.OWNER;
        scan(Database.OWN_COLUMN, key, Arrays.copyOf(key, key.length + 1), (same, owner) -> owners.add(owner));
        return owners.stream().allMatch(it -> Arrays.equals(it, identity.bytes()));
    }

    @Override
    public void scan(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        scan(Database.numberOf(column), from, to, visitor);
    }

    /** A file is opened only once the scan has reached its first key. */
    private void scan(int column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        Queue<SortedFile.Cursor> cursors =
                new PriorityQueue<>(Comparator.comparing(SortedFile.Cursor::key, Arrays::compareUnsigned));
        files.stream()
                .filter(it -> it.column() == column && it.overlaps(from, to))
                .forEach(it -> cursors.add(it.cursor(from)));
        try {
            while (!cursors.isEmpty()
                    && Arrays.compareUnsigned(cursors.element().key(), to) < 0) {
                if (!cursors.element().show(visitor)) {
                    return;
                }
                SortedFile.Cursor first = cursors.remove();
                if (first.advance()) {
                    cursors.add(first);
                }
            }
        } finally {
            cursors.forEach(SortedFile.Cursor::close);
        }
    }

    @Override
    public boolean crowdsDisk() {
        return crowdsDisk;
    }

    @Override
    public LeftOut leftOut() {
        return omissions.worst();
    }

    @Override
    public boolean mayHideItsEnd() {
        return omissions.mayHideAWholeWrite();
    }

    @Override
    public boolean isSpare() {
        return isSpare;
    }

    @Override
    public CompletableFuture<Void> markNeeded() {
        isSpare = false;
        return chores.run(() -> {
            if (!isGone()) {
                Files.deleteIfExists(folder.resolve(SPARE));
                Folders.sync(folder);
            }
            return true;
        });
    }

    @Override
    public boolean isGone() {
        return Files.notExists(folder);
    }

    /** All of it has been carried, so it does no harm if a kill leaves a part. */
    @Override
    public CompletableFuture<Void> delete() {
        return chores.run(() -> {
            Folders.deleteAll(folder);
            return true;
        });
    }
}
