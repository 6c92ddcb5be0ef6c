package dev.decant.store.port;

import dev.decant.protocol.port.ExpectedFailure;
import org.jspecify.annotations.Nullable;

/** A disk could not do what it was asked. If that was a write, the disk may have it when it is opened again. */
public final class DiskFailure extends RuntimeException implements ExpectedFailure {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** It is full, or gave an error. Opening it again may help. */
        PASSING,
        /** The reads of a file have kept failing. It may have a bad sector, or be intact. */
        UNREADABLE,
        /** A file is missing, or does not match its checksum. */
        DAMAGED,
        /** It is locked by another process, or belongs to another cluster, replica or format. It must be left as it is. */
        FOREIGN
    }

    private final Kind kind;

    public DiskFailure(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }
}
