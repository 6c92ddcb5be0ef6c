package dev.decant.lab.faults;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.AllNodesFailedException;
import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.servererrors.UnavailableException;
import dev.decant.cassandra.DriverNetwork;
import dev.decant.cassandra.DriverSettings;
import dev.decant.cassandra.RingConfig;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.load.RetryingCalls;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A way into one site's storage behind Decant's back, to plant a fault or to see what is really there. */
public final class DirectCql implements AutoCloseable {

    private final CqlSession session;

    public DirectCql(FaultCluster faultCluster, ClusterProcess node) {
        RingConfig ring = faultCluster.cluster().storage(node.site()).ring(requireNonNull(node.ring()));
        RingConfig thisNode = new RingConfig(List.of(node.cql()), ring.username(), ring.password(), ring.tls(), null);
        session =
                DriverSettings.builder(node.site(), thisNode, DriverNetwork.OWN).build();
    }

    /** At the site's quorum. */
    public List<Row> run(String statement, Object... values) {
        return session.execute(SimpleStatement.newInstance(statement, values)
                        .setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM)
                        .setTimeout(Duration.ofMinutes(1)))
                .all();
    }

    /** For the only node of its site: whether it knows of no second live replica, and so sends nothing to other sites. */
    public boolean seesOtherSitesDown() {
        try {
            session.execute(SimpleStatement.newInstance(
                            "SELECT * FROM system_distributed.view_build_status WHERE keyspace_name = 'none' AND view_name = 'none'")
                    .setConsistencyLevel(ConsistencyLevel.TWO)
                    .setTimeout(Duration.ofSeconds(1)));
            return false;
        } catch (DriverException e) {
            return Stream.concat(
                            Stream.of(e),
                            e instanceof AllNodesFailedException all
                                    ? all.getAllErrors().values().stream().flatMap(List::stream)
                                    : Stream.empty())
                    .anyMatch(UnavailableException.class::isInstance);
        }
    }

    /** Runs the statement once for each value, many at a time. */
    public void runMany(String statement, Stream<String> values) {
        PreparedStatement prepared = session.prepare(statement);
        RetryingCalls.forEach(
                values,
                32,
                value -> session.executeAsync(prepared.bind(value).setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM))
                        .toCompletableFuture()
                        .thenAccept(written -> {}));
    }

    /** Changes the schema, and waits until every node of this site has the change. */
    public void define(String statement) {
        run(statement);
        RetryingCalls.await(
                Duration.ofMinutes(2),
                () -> session.getMetadata().getNodes().values().stream()
                                .filter(node -> node.getOpenConnections() > 0)
                                .map(node -> session.execute(
                                                SimpleStatement.newInstance("SELECT schema_version FROM system.local")
                                                        .setNode(node))
                                        .one()
                                        .getUuid(0))
                                .distinct()
                                .count()
                        == 1);
    }

    @Override
    public void close() {
        session.close();
    }
}
