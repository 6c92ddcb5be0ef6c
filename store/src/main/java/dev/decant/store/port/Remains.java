package dev.decant.store.port;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;

/** What can still be read of a folder that was set aside. It holds nothing open. */
public interface Remains {
    /**
     * Like a {@link DiskSnapshot}'s, and it blocks too. It shows only what was once written, but leaves out what is damaged. It may
     * show what was deleted since, and a key several times, with values that it has had.
     */
    void scan(Disk.Column column, byte[] from, byte[] to, BiPredicate<byte[], byte[]> visitor);

    /** Whether it has left out anything for an error of the disk, which may pass, and not for damage. */
    boolean mayHaveMore();

    /** Whether the disk lacks the room to rebuild replicas beside all the folders that it has set aside. */
    boolean crowdsDisk();

    /** For good. */
    CompletableFuture<Void> delete();
}
