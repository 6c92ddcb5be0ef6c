package dev.decant.lab.store;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contracts, and what restarts may not do to them, on real Cassandra with three replicas in each of two sites. */
class CassandraStoreIT {
    private static RealStore store;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        store = new RealStore(dir, 3);
    }

    @AfterAll
    static void stop() {
        store.close();
    }

    @Nested
    class Ledger extends LedgerContract {
        Ledger() {
            super(store);
        }
    }

    @Nested
    class Rows extends RowsContract {
        Rows() {
            super(store);
        }
    }

    @Nested
    class Bulk extends BulkContract {
        Bulk() {
            super(store);
        }
    }

    @Nested
    class Restarts extends RestartCases {
        Restarts() {
            super(store);
        }
    }
}
