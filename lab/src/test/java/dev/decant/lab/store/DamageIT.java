package dev.decant.lab.store;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The cases take minutes, so they have a cluster of their own, with three replicas in each of two sites. */
class DamageIT extends DamageCases {
    private static RealStore cluster;

    DamageIT() {
        super(cluster);
    }

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        cluster = new RealStore(dir, 2, 3);
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }
}
