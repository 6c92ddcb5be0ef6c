package dev.decant.storage.disk;

import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;

/** What a database is tuned for. */
enum DiskProfile {
    /** Few rows, which are scanned and overwritten all the time, also on an idle node. */
    CATALOG,
    HOT,
    COLD;

    static DiskProfile of(ReplicaId replica, boolean isCold) {
        if (Group.hasLines(replica.group())) {
            return CATALOG;
        }
        return isCold ? COLD : HOT;
    }
}
