package dev.decant.storage.disk;

import dev.decant.protocol.support.Async;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.Set;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Notices that files of an open database are gone. RocksDB does not: it goes on through its descriptors, and the replica
 * would vote with data that its next start will not find.
 */
final class FileWatch {
    /** Two changes within one tick of the clock leave a folder's time as it was, so it is also listed without cause. */
    private static final int LOOKS_BETWEEN_LISTINGS = 10;

    private final Database database;
    private final SyncWriter writer;
    private final Path folder;
    private final Object folderKey;
    private FileTime listedAt = FileTime.fromMillis(0);
    private long newestLog;
    private int looks;

    FileWatch(Database database, SyncWriter writer) throws IOException {
        this.writer = writer;
        this.database = database;
        this.folder = database.folder();
        this.folderKey = Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
        this.newestLog = newestLog();
    }

    /** Fails the database if anything is amiss. It costs only one system call while the folder is unchanged. */
    synchronized void look(boolean closely) {
        database.run(rocks -> {
            if (rocks.getLongProperty("rocksdb.background-errors") > 0) {
                // Only a write is told what the error was. RocksDB's Java listener throws on half of them.
                Async.detach(writer.write(batch -> {}, 0, false)
                        .thenRun(() -> database.fail(Failures.passing("a compaction in " + folder + " has failed"))));
            }
            BasicFileAttributes now = Files.readAttributes(folder, BasicFileAttributes.class);
            if (!folderKey.equals(now.fileKey())) {
                throw database.fail(Failures.passing(folder + " has been replaced"));
            }
            if (closely
                    || ++looks % LOOKS_BETWEEN_LISTINGS == 0
                    || !now.lastModifiedTime().equals(listedAt)) {
                listedAt = now.lastModifiedTime();
                requireFiles(rocks);
                requireLog();
            }
        });
    }

    /** Files come and go meanwhile, so only one that is needed and missing twice over is lost. */
    private void requireFiles(RocksDB rocks) throws RocksDBException, IOException {
        Set<String> lost = missing(rocks);
        if (!lost.isEmpty()) {
            lost.retainAll(missing(rocks));
        }
        if (!lost.isEmpty()) {
            throw database.fail(Failures.damaged(folder.resolve(lost.iterator().next()) + " is gone"));
        }
    }

    private Set<String> missing(RocksDB rocks) throws RocksDBException, IOException {
        Set<String> needed = new HashSet<>();
        for (String path : rocks.getLiveFiles(false).files) {
            // The options are only ever written, and an opening writes CURRENT again.
            if (!path.startsWith("/OPTIONS") && !path.equals("/CURRENT")) {
                needed.add(path.substring(1));
            }
        }
        Folders.names(folder).forEach(needed::remove);
        return needed;
    }

    /** All that the log had is still in memory, so a flush saves it. */
    private void requireLog() throws IOException {
        long found = newestLog();
        if (found < newestLog && newestLog() < newestLog) {
            database.flush();
            throw database.fail(Failures.passing("the write-ahead log in " + folder + " is gone"));
        }
        newestLog = Math.max(newestLog, found);
    }

    private long newestLog() throws IOException {
        return Folders.names(folder).stream()
                .filter(name -> name.endsWith(".log") && name.matches("[0-9]{1,18}\\.log"))
                .mapToLong(name -> Long.parseLong(name.substring(0, name.indexOf('.'))))
                .max()
                .orElse(-1);
    }
}
