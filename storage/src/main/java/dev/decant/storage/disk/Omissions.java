package dev.decant.storage.disk;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.Remains.LeftOut;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Decides what the readers of one damaged folder may pass over, and remembers that they have. */
final class Omissions {
    private final BadSectors badSectors;
    private final Set<Path> damaged = ConcurrentHashMap.newKeySet();
    private volatile boolean hasUnread;

    Omissions(BadSectors badSectors) {
        this.badSectors = badSectors;
    }

    /** @throws Unavailable if the error may pass */
    void passOver(Path file, Exception error) {
        DiskFailure failure = Failures.of(error);
        if (failure.kind() == DiskFailure.Kind.DAMAGED) {
            noteDamage(file);
        } else if (failure.kind() == DiskFailure.Kind.FOREIGN || badSectors.keepsFailing(file, failure)) {
            noteUnread();
        } else {
            throw new Unavailable("it cannot read " + file + ": " + failure.getMessage());
        }
    }

    void noteDamage(Path file) {
        damaged.add(file);
    }

    /** A write-ahead log has all of a write in one place. After a flush, its entry and its log's end lie in two files. */
    boolean mayHideAWholeWrite() {
        return damaged.size() > 1
                || damaged.stream().anyMatch(it -> !it.toString().endsWith(".sst"));
    }

    void noteUnread() {
        hasUnread = true;
    }

    LeftOut worst() {
        return hasUnread ? LeftOut.UNREAD : damaged.isEmpty() ? LeftOut.NOTHING : LeftOut.DAMAGE;
    }
}
