package dev.decant.storage.disk;

import dev.decant.store.format.Group;
import dev.decant.store.format.ReplicaId;

/** What a database is tuned for. */
enum DiskProfile {
    /** Few rows, which are scanned and overwritten all the time, also on an idle node. */
    LEASES,
    /** Scanned all the time too, but it has the facts of every table. */
    CATALOG,
    HOT,
    COLD;

    static DiskProfile of(ReplicaId replica, boolean isCold) {
        if (Group.hasLines(replica.group())) {
            return replica.group() == Group.CATALOG ? CATALOG : LEASES;
        }
        return isCold ? COLD : HOT;
    }

    boolean hasLines() {
        return this == LEASES || this == CATALOG;
    }
}
