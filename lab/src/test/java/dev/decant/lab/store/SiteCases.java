package dev.decant.lab.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** For cases in which the three replicas of one site die and return. */
@Timeout(600)
abstract class SiteCases {
    final RealStore store;
    final LocalCluster cluster;
    final ClusterProcess a;
    final ClusterProcess b;
    final ClusterProcess c;

    final Storage storage = Samples.storage("hot", 1);
    final List<Row> rows = Samples.rows(100, 1);
    final MetadataPartition partition = MetadataPartition.ofSite(storage.id());

    SiteCases(RealStore store) {
        this.store = store;
        this.cluster = store.cluster;
        this.a = store.nodes(0).get(0);
        this.b = store.nodes(0).get(1);
        this.c = store.nodes(0).get(2);
    }

    @AfterEach
    void awaitTheSite() {
        cluster.heal();
        // A case that failed halfway must not take the next ones with it.
        start(Stream.of(a, b, c).filter(node -> !cluster.isRunning(node.name())).toArray(ClusterProcess[]::new));
        awaitReady(a, b, c);
        store.awaitSettling();
    }

    void settle() {
        Samples.all(
                HashRange.ALL,
                range -> store.callUntilAnswered(0, ports -> ports.rows().settle(storage, range, 500)));
    }

    void write() {
        store.callUntilAnswered(0, ports -> ports.rows().write(storage, rows));
        store.callUntilAnswered(
                0, ports -> ports.metadata().write(partition, List.of(new MetadataRow("a", 1, new byte[1]))));
    }

    /** From the very first answer on. */
    void assertEveryRowIsRead() {
        for (Row row : rows) {
            Optional<Row> found =
                    store.callUntilAnswered(0, ports -> ports.rows().read(storage, row.key()));
            assertThat(found).contains(row);
        }
    }

    String rowsOfStorage() {
        return "storage = 0x" + storage.id() + " AND shard = 0";
    }

    /** What that one node holds: at this level, a node reads itself alone. */
    long countOn(ClusterProcess member, String table, String where) {
        try (CqlSession session = store.connect()) {
            return session.execute(SimpleStatement.newInstance("SELECT count(*) FROM " + table + " WHERE " + where)
                            .setNode(nodeOf(session, member))
                            .setConsistencyLevel(ConsistencyLevel.LOCAL_ONE))
                    .one()
                    .getLong(0);
        }
    }

    static Node nodeOf(CqlSession session, ClusterProcess member) {
        return session.getMetadata().getNodes().values().stream()
                .filter(each -> each.getEndPoint().toString().endsWith(member.cql()))
                .findAny()
                .orElseThrow();
    }

    void kill(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.kill(node.name()));
    }

    void start(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.start(node.name()));
    }

    void awaitReady(ClusterProcess... nodes) {
        List.of(nodes).forEach(node -> cluster.awaitReady(node.name()));
    }
}
