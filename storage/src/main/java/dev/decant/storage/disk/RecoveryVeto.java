package dev.decant.storage.disk;

import org.rocksdb.AbstractEventListener;
import org.rocksdb.BackgroundErrorReason;
import org.rocksdb.Status;

/**
 * Keeps RocksDB from recovering by itself when a full disk has room again, which no option turns off. The replica closes the
 * database after any error and opens it anew. RocksDB's own recovery would flush on another thread while that closing goes on.
 *
 * <p>After an error in the manifest, RocksDB's Java binding throws before it gets here, as it has no name for that reason. The
 * native side prints that exception and takes the missing answer as false, so that recovery is vetoed too.
 */
final class RecoveryVeto extends AbstractEventListener {
    RecoveryVeto() {
        super(EnabledEventCallback.ON_ERROR_RECOVERY_BEGIN);
    }

    @Override
    public boolean onErrorRecoveryBegin(BackgroundErrorReason reason, Status error) {
        return false;
    }
}
