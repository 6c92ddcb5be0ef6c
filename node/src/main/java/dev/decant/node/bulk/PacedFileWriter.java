package dev.decant.node.bulk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.concurrent.locks.LockSupport;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;

/** Gets a loaded file to the disk a piece at a time, with room between the pieces for clients' commit log. */
final class PacedFileWriter {
    /** The kernel lets no other thread have the core during one write, and fresh pages can make that a millisecond. */
    private static final int MOST_BYTES_A_WRITE = 32 << 10;

    private static final int REST_FOR_WORK = 2;
    private static final long LONGEST_REST_NANOS = 5_000_000;

    private final FileChannel file;
    private final CpuYielder yielder = new CpuYielder();
    private CommitLogPosition logged = CommitLog.instance.getCurrentPosition();

    PacedFileWriter(FileChannel file) {
        this.file = file;
    }

    void append(ByteBuffer piece) throws IOException {
        long began = System.nanoTime();
        while (piece.hasRemaining()) {
            int written = file.write(piece.slice(piece.position(), Math.min(piece.remaining(), MOST_BYTES_A_WRITE)));
            piece.position(piece.position() + written);
            yielder.offerCore();
        }
        LinuxCalls.writeOut(file);
        CommitLogPosition now = CommitLog.instance.getCurrentPosition();
        if (!now.equals(logged)) {
            LockSupport.parkNanos(Math.min(LONGEST_REST_NANOS, REST_FOR_WORK * (System.nanoTime() - began)));
        }
        logged = now;
    }
}
