package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.cassandra.CassandraDoctor;
import dev.decant.cassandra.CassandraStore;
import dev.decant.cassandra.DoctorFinding;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.PlacementConfig;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.Schema;
import dev.decant.cassandra.StoreConfig;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.support.RecordCodec;
import dev.decant.wire.process.NettyLoop;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The contracts, on real Cassandra with three replicas in each of two sites. */
class CassandraStoreIT {
    private static RealStore store;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        store = new RealStore(dir, 2, 3);
    }

    @AfterAll
    static void stop() {
        store.close();
    }

    @Test
    void theDoctorNamesAMissingTableUntilInitMakesItAndThenWhatIsAltered() {
        StoreConfig config = store.config(0);
        assertThat(CassandraDoctor.examine(config)).isEmpty();

        String ring = config.catalogRing();
        StoreConfig grown =
                config.withPlacements(Map.of("added", new PlacementConfig(ring, PlacementConfig.Profile.HOT)));
        assertThat(CassandraDoctor.examine(grown))
                .extracting(DoctorFinding::value)
                .containsExactly("missing");
        Schema.create(grown);
        assertThat(CassandraDoctor.examine(grown)).isEmpty();

        try (CqlSession session = store.connect()) {
            session.execute(SimpleStatement.newInstance(
                            "ALTER TABLE decant_added.rows WITH read_repair = 'NONE' AND additional_write_policy = '99p'")
                    .setTimeout(Duration.ofMinutes(1)));
        }
        // It leaves an existing table as it is, and returns once every node has the change.
        Schema.create(grown);
        assertThat(CassandraDoctor.examine(grown))
                .extracting(DoctorFinding::setting)
                .containsExactly("read_repair", "additional_write_policy");
        // As after `placement add`, which changes no file.
        assertThat(CassandraDoctor.examine(config)).isEqualTo(CassandraDoctor.examine(grown));
    }

    @Test
    void aNodeThatKnowsPartOfItsRingGivesANewKeyspaceAllItsReplicas() {
        StoreConfig own = store.config(0);
        RingConfig one = RingConfig.plain(List.of(store.nodes(0).get(0).cql()));
        StoreConfig config =
                new StoreConfig(own.site(), Map.of(own.catalogRing(), one), own.catalogRing(), own.placements());
        try (CqlSession session =
                DriverSettings.builder(own.site(), one, DriverNetwork.OWN).build()) {
            Node node = session.getMetadata().getNodes().values().stream()
                    .filter(it -> it.getEndPoint()
                            .toString()
                            .endsWith("/" + one.contactPoints().get(0)))
                    .findAny()
                    .orElseThrow();
            Function<String, SimpleStatement> onIt =
                    cql -> SimpleStatement.newInstance(cql).setNode(node);
            String peer = " FROM system.peers_v2 WHERE peer = '"
                    + store.nodes(1).get(0).address() + "'";
            String saved =
                    session.execute(onIt.apply("SELECT JSON *" + peer)).one().getString(0);
            session.execute(onIt.apply("DELETE" + peer));
            try {
                assertThat(Schema.statements(config, own.catalogRing(), Schema.sitesOfCatalog(config)))
                        .filteredOn(it -> it.startsWith("CREATE KEYSPACE"))
                        .isNotEmpty()
                        .allMatch(it -> it.matches("[^:]*: 'NetworkTopologyStrategy'(, '[\\w-]+': 3)+}"));
            } finally {
                session.execute(onIt.apply("INSERT INTO system.peers_v2 JSON '" + saved + "'"));
            }
        }
    }

    @Test
    void anInitRefusesARingThatLacksASite() {
        StoreConfig config = store.config(0);
        assertThat(Schema.sitesOfCatalog(config)).containsExactlyInAnyOrderElementsOf(store.cluster.sites());
        assertThatThrownBy(() -> Schema.statements(config, config.catalogRing(), List.of(config.site(), "absent")))
                .hasMessageContaining("must have nodes in each of");
    }

    @Test
    void aCatalogOfAnotherFormatIsNeitherUsedNorBuiltOn() {
        String catalog = Schema.CATALOG + ".lines";
        String ours = "Decant catalog, format " + RecordCodec.VERSION;
        comment(catalog, "");
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            assertThatThrownBy(() -> Schema.create(store.config(0))).hasMessageContaining("this release reads only");

            CassandraStore fresh = CassandraStore.open(
                    store.config(0), Duration.ZERO, loop, new DriverNetwork(loop.netty(), () -> {}));
            assertThatThrownBy(() -> CompletableFuture.supplyAsync(
                                    () -> fresh.metadata().read(MetadataPartition.ofSite("roster"), "", 1), loop)
                            .join()
                            .join())
                    .hasMessageContaining("this release reads only");
            CompletableFuture.supplyAsync(fresh::close, loop).join().join();
        } finally {
            comment(catalog, ours);
        }
    }

    @Test
    void theRegistryOfAStockCatalogIsNotBelievedUntilItsNodesHaveBeenUpForALease() {
        StoreConfig own = store.config(0);
        RingConfig stock = RingConfig.plain(own.ring(own.catalogRing()).contactPoints());
        StoreConfig config = new StoreConfig(own.site(), Map.of(own.catalogRing(), stock), own.catalogRing(), Map.of());
        Duration lease = Duration.ofSeconds(3);
        try (NettyLoop loop = new NettyLoop(Clock.systemUTC())) {
            CassandraStore fresh = CassandraStore.open(config, lease, loop, new DriverNetwork(loop.netty(), () -> {}));
            Predicate<MetadataPartition> isRead = partition -> CompletableFuture.supplyAsync(
                            () -> fresh.metadata().read(partition, "", 1).handle((rows, failure) -> failure == null),
                            loop)
                    .join()
                    .join();
            assertThat(RetryingCalls.await(Duration.ofMinutes(1), () -> isRead.test(MetadataPartition.ofSite("other"))))
                    .isTrue();
            long began = System.nanoTime();
            assertThat(RetryingCalls.await(Duration.ofMinutes(1), () -> isRead.test(ServerRegistry.PARTITION)))
                    .isTrue();
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(lease);
            CompletableFuture.supplyAsync(fresh::close, loop).join().join();
        }
    }

    private static void comment(String table, String comment) {
        try (CqlSession session = store.connect()) {
            session.execute(SimpleStatement.newInstance("ALTER TABLE %s WITH comment = '%s'".formatted(table, comment))
                    .setTimeout(Duration.ofMinutes(1)));
        }
    }

    @Nested
    class Metadata extends MetadataStoreContract {
        Metadata() {
            super(store);
        }
    }

    @Nested
    class Rows extends CassandraRowsContract {
        Rows() {
            super(store);
        }
    }

    @Nested
    class LargeRows extends LargeRowCases {
        LargeRows() {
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
    class Changes extends ChangeLogCases {
        Changes() {
            super(store);
        }
    }
}
