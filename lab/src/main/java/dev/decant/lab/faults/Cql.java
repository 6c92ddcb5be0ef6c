package dev.decant.lab.faults;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import dev.decant.cassandra.RingConfig;
import dev.decant.cassandra.Sessions;
import dev.decant.cassandra.Wiring;
import dev.decant.cluster.Member;
import java.time.Duration;
import java.util.List;

/** A way into one site's storage behind Decant's back, to plant a fault or to see what is really there. */
public final class Cql implements AutoCloseable {

    private final CqlSession session;

    public Cql(Member node) {
        session = Sessions.builder(node.site(), RingConfig.plain(List.of(node.cql())), Wiring.OWN)
                .build();
    }

    /** At the site's quorum. */
    public List<Row> run(String statement, Object... values) {
        return session.execute(SimpleStatement.newInstance(statement, values)
                        .setConsistencyLevel(ConsistencyLevel.LOCAL_QUORUM)
                        .setTimeout(Duration.ofMinutes(1)))
                .all();
    }

    @Override
    public void close() {
        session.close();
    }
}
