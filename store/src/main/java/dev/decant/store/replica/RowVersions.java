package dev.decant.store.replica;

import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import java.nio.ByteBuffer;

/** For each hash, a number that has grown whenever its rows on the disk may have changed. Many hashes share one. */
final class RowVersions {
    /** About as many as a large catalog has tables, so that a batch of moves leaves most of their views current. */
    private final long[] ofSome = new long[1 << 16];

    private long ofAll;
    private long latest;

    /** No hash has a greater one, and every later change gives a greater one. */
    long latest() {
        return latest;
    }

    long of(long hash) {
        return Math.max(ofAll, ofSome[Math.floorMod(hash, ofSome.length)]);
    }

    void change(DiskBatch batch) {
        for (DiskBatch.Change change : batch.changes()) {
            if (change instanceof DiskBatch.Put put) {
                change(put.column(), put.key());
            } else if (change instanceof DiskBatch.Delete delete) {
                change(delete.column(), delete.key());
            } else {
                changeAll();
            }
        }
    }

    void changeAll() {
        ofAll = ++latest;
    }

    /** A cell or a deadline changes only with its row. */
    private void change(Disk.Column column, byte[] key) {
        if (column == Disk.Column.ROWS) {
            ofSome[Math.floorMod(Layout.hashOf(ByteBuffer.wrap(key)), ofSome.length)] = ++latest;
        }
    }
}
