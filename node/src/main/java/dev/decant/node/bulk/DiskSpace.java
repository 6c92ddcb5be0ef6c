package dev.decant.node.bulk;

import dev.decant.protocol.port.Unavailable;
import java.util.function.LongSupplier;

/** A disk's free bytes, less those that are promised to the files being written. */
public final class DiskSpace {
    /** Flushes and the commit log ask nobody, so a writer looks at the disk again after this many bytes. */
    private static final long PIECE_BYTES = 1 << 20;

    private final LongSupplier free;
    private long promised;

    DiskSpace(LongSupplier free) {
        this.free = free;
    }

    synchronized long unpromised() {
        return free.getAsLong() - promised;
    }

    /**
     * Fails if the bytes do not fit.
     *
     * @param toLeave how much must stay free beside all that is promised
     */
    Reservation reserve(long bytes, LongSupplier toLeave) {
        Reservation reservation = new Reservation(toLeave);
        reservation.hold(Math.max(bytes, PIECE_BYTES));
        return reservation;
    }

    /** The room for one file. */
    public final class Reservation implements AutoCloseable {
        private final LongSupplier toLeave;
        private long held;
        private long written;

        private Reservation(LongSupplier toLeave) {
            this.toLeave = toLeave;
        }

        /** Counts bytes that were written. Fails once the disk has no room for the rest, or for any beyond the estimate. */
        public void spend(long bytes) {
            written += bytes;
            if (written >= PIECE_BYTES) {
                hold(Math.max(held - written, PIECE_BYTES));
                written = 0;
            }
        }

        /** For a writer that has learnt better how much more it will write. Fails if that does not fit. */
        public void expect(long bytes) {
            hold(Math.max(bytes, PIECE_BYTES));
            written = 0;
        }

        private void hold(long bytes) {
            long least = toLeave.getAsLong();
            synchronized (DiskSpace.this) {
                close();
                long left = unpromised();
                if (left - bytes < least) {
                    throw new Unavailable(
                            "its disk is nearly full: %d MiB are free, a file needs %d, and %d must be left"
                                    .formatted(left >> 20, bytes >> 20, least >> 20));
                }
                held = bytes;
                promised += bytes;
            }
        }

        @Override
        public void close() {
            synchronized (DiskSpace.this) {
                promised -= held;
                held = 0;
            }
        }
    }
}
