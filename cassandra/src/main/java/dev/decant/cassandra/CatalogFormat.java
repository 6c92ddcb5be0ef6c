package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.RecordCodec;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The catalog's tables name their format in their comment. It covers what the version in each record cannot: the
 * partitions' names, the keys and the stamps. Nothing reads or writes a catalog of another format.
 */
final class CatalogFormat {
    static final String COMMENT = "Decant catalog, format " + RecordCodec.VERSION;

    private static final Logger LOG = LoggerFactory.getLogger(CatalogFormat.class);
    private static final String QUERY =
            "SELECT comment FROM system_schema.tables WHERE keyspace_name = ? AND table_name = 'lines'";

    private final RingSession ring;
    private boolean logged;

    CatalogFormat(RingSession ring) {
        this.ring = ring;
    }

    /** For those who are about to make or examine the schema: a catalog that is not there yet is fine, and gives false. */
    static boolean requireOursOrNone(CqlSession session) {
        Row table = session.execute(QUERY, Schema.CATALOG).one();
        if (table != null && !COMMENT.equals(table.getString(0))) {
            throw new IllegalStateException(refusal(table));
        }
        return table != null;
    }

    CompletableFuture<Void> check() {
        return ring.prepare(QUERY)
                .thenCompose(query -> ring.execute(query.bind(Schema.CATALOG), StatementProfile.QUICK))
                .handle((answer, failure) -> {
                    if (failure != null) {
                        throw ring.unavailable(failure);
                    }
                    requireOurs(answer.one());
                    return null;
                });
    }

    private void requireOurs(Row table) {
        if (table == null) {
            throw new Unavailable("there is no catalog yet: run decant init");
        }
        if (!COMMENT.equals(table.getString(0))) {
            if (!logged) {
                LOG.error(refusal(table));
                logged = true;
            }
            throw new Unavailable(refusal(table));
        }
    }

    private static String refusal(Row table) {
        return "the catalog is marked \"" + table.getString(0) + "\", and this release reads only \"" + COMMENT + "\"";
    }
}
