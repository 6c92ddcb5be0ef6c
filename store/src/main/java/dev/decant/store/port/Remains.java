package dev.decant.store.port;

import dev.decant.protocol.port.Unavailable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** What can still be read of a folder that was set aside. It holds nothing open. */
public interface Remains {
    enum LeftOut {
        NOTHING,
        /** Bytes that fail their checksum, and the intact rows that cannot be found without them. */
        DAMAGE,
        /** What may well be intact: the disk keeps refusing it, or this release does not understand it. */
        UNREAD
    }

    /**
     * Like a {@link DiskSnapshot}'s, and it blocks too. It shows only what was once written, but leaves out what is damaged. It may
     * show what was deleted since, and a key several times, with values that it has had.
     *
     * @throws Unavailable at an error that may pass, which must not be taken for the absence of rows
     */
    void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    /** The worst that it has left out so far. */
    LeftOut leftOut();

    /** Whether that may be all that tells of its last writes, so that the rest looks like an older folder. */
    default boolean mayHideItsEnd() {
        return leftOut() != LeftOut.NOTHING;
    }

    /** Whether it is known that no join has had to rely on it, and that no run has kept it. */
    boolean isSpare();

    /** Done once it is not spare any more, for good. */
    CompletableFuture<Void> markNeeded();

    /** Whether an operator has taken it away. It blocks. */
    boolean isGone();

    /** Whether the disk lacks the room to rebuild replicas beside all the folders that it has set aside. */
    boolean crowdsDisk();

    /** For good. */
    CompletableFuture<Void> delete();
}
