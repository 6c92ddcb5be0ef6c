package dev.decant.storage.disk;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.port.DiskFailure;
import dev.decant.store.port.Remains.LeftOut;
import java.nio.file.Path;

/** Decides what the readers of one damaged folder may pass over, and remembers that they have. */
final class Omissions {
    private final BadSectors badSectors;
    private volatile boolean hasDamage;
    private volatile boolean hasUnread;

    Omissions(BadSectors badSectors) {
        this.badSectors = badSectors;
    }

    /** @throws Unavailable if the error may pass */
    void passOver(Path file, Exception error) {
        DiskFailure failure = Failures.of(error);
        if (failure.kind() == DiskFailure.Kind.DAMAGED) {
            noteDamage();
        } else if (failure.kind() == DiskFailure.Kind.FOREIGN || badSectors.keepsFailing(file, failure)) {
            noteUnread();
        } else {
            throw new Unavailable("it cannot read " + file + ": " + failure.getMessage());
        }
    }

    void noteDamage() {
        hasDamage = true;
    }

    void noteUnread() {
        hasUnread = true;
    }

    LeftOut worst() {
        return hasUnread ? LeftOut.UNREAD : hasDamage ? LeftOut.DAMAGE : LeftOut.NOTHING;
    }
}
