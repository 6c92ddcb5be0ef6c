package dev.decant.store.replica;

import dev.decant.store.port.Disk;
import dev.decant.store.port.DiskBatch;
import java.nio.ByteBuffer;

/** For each hash, a number that has grown whenever its rows on the disk may have changed. Many hashes share one. */
final class RowVersions {
    private final long[] ofSome = new long[1024];
    private long ofAll;

    long of(long hash) {
        return ofAll + ofSome[Math.floorMod(hash, ofSome.length)];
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
        ofAll++;
    }

    /** A cell or a deadline changes only with its row. */
    private void change(Disk.Column column, byte[] key) {
        if (column == Disk.Column.ROWS) {
            ofSome[Math.floorMod(Layout.hashOf(ByteBuffer.wrap(key)), ofSome.length)]++;
        }
    }
}
