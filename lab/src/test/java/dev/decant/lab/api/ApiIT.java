package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The whole HTTP contract, on four sites of real processes with TLS and passwords on every connection. */
class ApiIT {
    private static LocalCluster cluster;
    private static Sites sites;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .frugal(true)
                        .sites(4)
                        .nodes(1)
                        .sharedRing(true)
                        .withBucket()
                        .servers(1)
                        .movers(2)
                        .secure(true));
        sites = new Sites(cluster);
    }

    @AfterAll
    static void stop() {
        cluster.close();
        assertThat(sites.linesWith("invariant-broken") + sites.linesWith("internal-error"))
                .isZero();
    }

    @Nested
    class Documents extends DocumentCases {
        Documents() {
            super(sites);
        }
    }

    @Nested
    class Reads extends ReadCases {
        Reads() {
            super(sites);
        }
    }

    @Nested
    class Feeds extends FeedCases {
        Feeds() {
            super(sites);
        }
    }

    @Nested
    class Rounds extends RoundCases {
        Rounds() {
            super(sites);
        }
    }

    @Nested
    class Moves extends MoveCases {
        Moves() {
            super(sites);
        }
    }

    @Nested
    class Batches extends BatchCases {
        Batches() {
            super(sites);
        }
    }

    @Nested
    class Access extends AccessCases {
        Access() {
            super(sites);
        }
    }

    @Nested
    class Operation extends OperationCases {
        Operation() {
            super(sites);
        }
    }
}
