package dev.decant.storage.disk;

import dev.decant.budget.Slices;
import dev.decant.os.GentleWrites;
import dev.decant.os.PageCache;
import dev.decant.protocol.port.FillStage;
import dev.decant.protocol.port.StageClock;
import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.Image;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.rocksdb.EnvOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;
import org.rocksdb.WriteBatch;

/** Builds files of rows beside a database, and makes them part of it. */
final class Staging {
    static final String FOLDER = "staging";

    /** A client's sync would else wait for the whole file to be written. */
    private static final long BYTES_WRITTEN_AT_ONCE = 256 << 10;

    private static final long MOST_RESERVED_BYTES = 1L << 30;

    private record Staged(Staging owner, Path file, long bytes) implements Disk.StagedFile {
        @Override
        public void discard() {
            // What cannot be deleted now goes at the next opening.
            owner.chores.execute(file.toFile()::delete);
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
        requireRoomFor(bytes);
        Path file = newName();
        database.run(rocks -> {
            try (EnvOptions smooth = new EnvOptions().setBytesPerSync(BYTES_WRITTEN_AT_ONCE);
                    SstFileWriter out = new SstFileWriter(smooth, database.rowOptions())) {
                out.open(file.toString());
                for (Disk.Entry entry : entries) {
                    Slices.pause();
                    out.put(entry.key(), entry.value());
                }
                out.finish();
            }
        });
        return new Staged(this, file, bytes);
    }

    /** @param check refuses the file by throwing */
    Disk.StagedFile stage(Image image, Consumer<Path> check) {
        requireRoomFor(image.bytes());
        Staged staged = new Staged(this, newName(), image.bytes());
        StageClock clock = new StageClock(activity::begin);
        try {
            int received = write(image, staged.file, clock);
            clock.enter(FillStage.CHECKING);
            if (received != ImageParts.checksumOnDisk(staged.file)) {
                throw new Unavailable("its disk has not kept a file of a copy as it was written");
            }
            check.accept(staged.file);
        } catch (IOException e) {
            staged.discard();
            throw new Unavailable("a file of a copy cannot be read back: " + e.getMessage(), e);
        } catch (Unavailable refusal) {
            staged.discard();
            throw refusal;
        } finally {
            clock.end();
        }
        // With memory to spare, clients find the new copy in it. Else it would push out the rows that they read now.
        if (!PageCache.hasRoom()) {
            GentleWrites.uncache(staged.file);
        }
        return staged;
    }

    /** Gives the checksum. The database is not in use while a part is fetched, or its closing would wait for a silent builder. */
    private int write(Image image, Path file, StageClock clock) throws IOException {
        try (GentleWrites out = database.use(rocks -> new GentleWrites(file))) {
            int checksum = ImageParts.forEach(image, clock, part -> database.run(rocks -> out.add(part)));
            database.run(rocks -> out.sync());
            return checksum;
        }
    }

    /** An ingest links the file. If a name came again after a crash, writing to it would change the database. */
    private Path newName() {
        return database.folder().resolve(FOLDER).resolve(UUID.randomUUID() + ".staged");
    }

    /** RocksDB ingests no file that spans a key of a write buffer. */
    List<byte[]> bufferedAmong(List<byte[]> keys) {
        return database.use(rocks -> {
            List<byte[]> found = new ArrayList<>();
            try (ReadOptions inMemory = new ReadOptions().setReadTier(ReadTier.MEMTABLE_TIER);
                    RocksIterator buffered = rocks.newIterator(database.handle(Column.ROWS), inMemory)) {
                for (int next = 0; next < keys.size(); ) {
                    buffered.seek(keys.get(next));
                    if (!buffered.isValid()) {
                        break;
                    }
                    byte[] key = buffered.key();
                    int at = Collections.binarySearch(keys, key, Arrays::compareUnsigned);
                    next = at < 0 ? -at - 1 : at + 1;
                    if (at >= 0 || next < keys.size()) {
                        found.add(key);
                    }
                }
            }
            return found;
        });
    }

    CompletableFuture<Void> ingest(List<Disk.StagedFile> files) {
        List<Staged> all = files.stream().map(Staged.class::cast).toList();
        if (all.stream().anyMatch(it -> it.owner != this)) {
            throw new IllegalArgumentException("a file was staged for another disk, or before this opening");
        }
        long bytes = all.stream().mapToLong(Staged::bytes).sum();
        return writer.alone(rocks -> {
            boolean asFiles = writer.ingest(
                    rocks, all.stream().map(it -> it.file.toString()).toList());
            if (!asFiles) {
                writer.commit(rocks, batch -> addAll(all, batch));
                all.forEach(Staged::discard);
            }
            activity.ingested(bytes, asFiles);
        });
    }

    private void addAll(List<Staged> all, WriteBatch batch) throws RocksDBException {
        for (Staged staged : all) {
            for (Disk.Entry entry : RocksImages.entriesOf(staged.file)) {
                batch.put(database.handle(Column.ROWS), entry.key(), entry.value());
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
