package dev.decant.storage.disk;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import java.io.File;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/** Builds files of rows beside a database, and makes them part of it. */
final class Staging {
    static final String FOLDER = "staging";

    /** Fewer bytes are cheaper as one write, and a database with many small files stops its writers for long. */
    static final long LEAST_FILE_BYTES = 256 << 10;

    private static final long MOST_RESERVED_BYTES = 1L << 30;

    /** Either a file, or the few entries themselves. */
    private record Staged(Staging owner, @Nullable Path file, List<Disk.Entry> entries, long bytes)
            implements Disk.StagedFile {
        @Override
        public void discard() {
            if (file != null) {
                // What cannot be deleted now goes at the next opening.
                owner.chores.execute(file.toFile()::delete);
            }
        }
    }

    private final Database database;
    private final SyncWriter writer;
    private final Executor chores;
    private final DiskActivity activity;

    Staging(Database database, SyncWriter writer, Executor chores, DiskActivity activity) {
        this.database = database;
        this.writer = writer;
        this.chores = chores;
        this.activity = activity;
    }

    Disk.StagedFile stage(List<Disk.Entry> entries) {
        database.requireUsable();
        long bytes = 0;
        for (int i = 0; i < entries.size(); i++) {
            Disk.Entry entry = entries.get(i);
            if (i > 0 && Arrays.compareUnsigned(entries.get(i - 1).key(), entry.key()) >= 0) {
                throw new IllegalArgumentException("the keys of a staged file must ascend");
            }
            bytes += entry.key().length + entry.value().length;
        }
        if (bytes < LEAST_FILE_BYTES) {
            return new Staged(this, null, List.copyOf(entries), bytes);
        }
        requireRoomFor(bytes);
        // An ingest links the file. If a name came again after a crash, writing to it would change the database.
        Path file = database.folder().resolve(FOLDER).resolve(UUID.randomUUID() + ".staged");
        database.run(rocks -> {
            try (EnvOptions plain = new EnvOptions();
                    SstFileWriter out = new SstFileWriter(plain, database.rowOptions())) {
                out.open(file.toString());
                for (Disk.Entry entry : entries) {
                    out.put(entry.key(), entry.value());
                }
                out.finish();
            }
        });
        return new Staged(this, file, List.of(), bytes);
    }

    CompletableFuture<Void> ingest(List<Disk.StagedFile> files) {
        List<Staged> all = files.stream().map(Staged.class::cast).toList();
        if (all.stream().anyMatch(it -> it.owner != this)) {
            throw new IllegalArgumentException("a file was staged for another disk, or before this opening");
        }
        long bytes = all.stream().mapToLong(Staged::bytes).sum();
        if (all.stream().allMatch(it -> it.file == null)) {
            activity.ingested(bytes, false);
            return writer.write(batch -> addAll(all, batch), bytes, false);
        }
        return writer.alone(rocks -> {
            boolean asFiles = all.stream().allMatch(it -> it.file != null)
                    && writer.ingest(
                            rocks,
                            all.stream().map(it -> String.valueOf(it.file)).toList());
            if (!asFiles) {
                writer.commit(rocks, batch -> addAll(all, batch));
                all.forEach(Staged::discard);
            }
            activity.ingested(bytes, asFiles);
        });
    }

    private void addAll(List<Staged> all, WriteBatch batch) throws RocksDBException {
        ColumnFamilyHandle rows = database.handle(Column.ROWS);
        for (Staged staged : all) {
            for (Disk.Entry entry : staged.entries) {
                batch.put(rows, entry.key(), entry.value());
            }
            if (staged.file != null) {
                addFile(staged.file, batch);
            }
        }
    }

    private void addFile(Path file, WriteBatch batch) throws RocksDBException {
        try (SstFileReader reader = new SstFileReader(database.rowOptions());
                ReadOptions once = new ReadOptions()) {
            reader.open(file.toString());
            try (SstFileReaderIterator in = reader.newIterator(once.setFillCache(false))) {
                for (in.seekToFirst(); in.isValid(); in.next()) {
                    batch.put(database.handle(Column.ROWS), in.key(), in.value());
                }
                in.status();
            }
        }
    }

    /** A copy can wait. The last of the disk is for clients' writes, and for the compactions that make room. */
    private void requireRoomFor(long bytes) {
        File folder = database.folder().toFile();
        long total = folder.getTotalSpace();
        long free = folder.getUsableSpace();
        if (total > 0 && free - bytes < Math.min(MOST_RESERVED_BYTES, total / 20)) {
            throw new Unavailable("its disk has only " + (free >> 20) + " MiB free, and takes no copies");
        }
    }
}
