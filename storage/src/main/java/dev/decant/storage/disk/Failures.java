package dev.decant.storage.disk;

import dev.decant.store.port.DiskFailure;
import java.nio.file.NoSuchFileException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Sorts what can go wrong with a disk into the kinds that a replica tells apart. */
final class Failures {
    private Failures() {}

    static DiskFailure passing(String why) {
        return new DiskFailure(DiskFailure.Kind.PASSING, why, null);
    }

    static DiskFailure damaged(String why) {
        return new DiskFailure(DiskFailure.Kind.DAMAGED, why, null);
    }

    static DiskFailure foreign(String why) {
        return new DiskFailure(DiskFailure.Kind.FOREIGN, why, null);
    }

    static DiskFailure of(Throwable cause) {
        if (cause instanceof DiskFailure known) {
            return known;
        }
        if (cause instanceof RocksDBException rocks && rocks.getStatus() != null) {
            return of(rocks.getStatus());
        }
        DiskFailure.Kind kind =
                cause instanceof NoSuchFileException ? DiskFailure.Kind.DAMAGED : DiskFailure.Kind.PASSING;
        return new DiskFailure(kind, cause.toString(), cause);
    }

    /** What RocksDB does not understand may be intact. But it also calls a missing CURRENT or column an invalid argument. */
    static DiskFailure of(Status status) {
        String why = status.getCodeString() + ": " + status.getState();
        return switch (status.getCode()) {
            case Corruption, NotFound -> damaged(why);
            case InvalidArgument, NotSupported ->
                why.contains("Column family not found") || why.contains("does not exist") ? damaged(why) : foreign(why);
            case IOError -> {
                if (why.contains("While lock file") || why.contains("lock hold by")) {
                    yield foreign(why);
                }
                yield why.contains("No such file") ? damaged(why) : passing(why);
            }
            default -> passing(why);
        };
    }
}
