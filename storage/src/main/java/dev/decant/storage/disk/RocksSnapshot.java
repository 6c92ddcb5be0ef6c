package dev.decant.storage.disk;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.Disk.Column;
import dev.decant.store.port.DiskSnapshot;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/** It may be closed while another thread reads it, so the last of them lets go of it. */
final class RocksSnapshot implements DiskSnapshot {
    private final Database database;
    private final Snapshot snapshot;
    private final CompletableFuture<Void> counted;
    private int readers;
    private boolean isClosed;

    RocksSnapshot(Database database, SyncWriter writer) {
        this.database = database;
        this.snapshot = database.takeSnapshot();
        this.counted = database.use(writer::whenCounted);
    }

    @Override
    public Optional<byte[]> get(Column column, byte[] key) {
        enter();
        try {
            return database.read(rocks -> {
                try (ReadOptions options = new ReadOptions()) {
                    return Optional.ofNullable(rocks.get(database.handle(column), options.setSnapshot(snapshot), key));
                }
            });
        } finally {
            leave();
        }
    }

    @Override
    public Optional<ByteBuffer> getInPlace(Column column, byte[] key) {
        enter();
        try {
            return database.read(rocks -> {
                try (ReadOptions options = new ReadOptions()) {
                    options.setSnapshot(snapshot).setFillCache(false);
                    // The key passes through the end of the buffer, and RocksDB has read it before it writes the value.
                    ByteBuffer value = EntryBuffers.large();
                    ByteBuffer direct = value.slice(value.capacity() - key.length, key.length)
                            .put(0, key);
                    int bytes = rocks.get(database.handle(column), options, direct, value);
                    return bytes == RocksDB.NOT_FOUND
                            ? Optional.empty()
                            : Optional.of(
                                    bytes <= value.capacity()
                                            ? value
                                            : ByteBuffer.wrap(rocks.get(database.handle(column), options, key)));
                }
            });
        } finally {
            leave();
        }
    }

    @Override
    public void scanDown(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        enter();
        try {
            new KeyRange(column, from, to).scanDown(database, snapshot, visitor);
        } finally {
            leave();
        }
    }

    @Override
    public void scan(Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor) {
        enter();
        try {
            new KeyRange(column, from, to).scan(database, snapshot, visitor);
        } finally {
            leave();
        }
    }

    @Override
    public void scanInPlace(Column column, byte[] from, byte[] to, BiPredicate<ByteBuffer, ByteBuffer> visitor) {
        enter();
        try {
            new KeyRange(column, from, to).scanInPlace(database, snapshot, visitor);
        } finally {
            leave();
        }
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        releaseIfUnused();
    }

    private void enter() {
        // If the write has failed then so has the database, and the read says so.
        counted.exceptionally(failure -> null).join();
        synchronized (this) {
            if (isClosed) {
                throw new Unavailable("the snapshot is closed");
            }
            readers++;
        }
    }

    private synchronized void leave() {
        readers--;
        releaseIfUnused();
    }

    private void releaseIfUnused() {
        if (isClosed && readers == 0) {
            database.release(snapshot);
        }
    }
}
