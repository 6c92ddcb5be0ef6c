package dev.decant.upgrade.cql;

import static java.util.Objects.requireNonNull;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverException;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.servererrors.UnauthorizedException;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One ring, for a command that may block. What the ring fails to do is {@link Unavailable}. */
final class RingTool implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final String name;
    private final CqlSession session;

    /** The schema is read and changed through one node, so that each statement can follow the last at once. */
    private @Nullable Node schemaNode;

    RingTool(RingsConfig config, String name) {
        this.name = name;
        this.session = DriverSettings.connect(config, name);
        Async.detach(session.setSchemaMetadataEnabled(false).toCompletableFuture());
    }

    void run(SimpleStatement statement) {
        forEach(statement, found -> {});
    }

    void forEach(SimpleStatement statement, Consumer<Row> visitor) {
        try {
            session.execute(statement.setTimeout(PATIENCE)).forEach(visitor);
        } catch (UnauthorizedException e) {
            throw new IllegalStateException(
                    "ring %s does not let this user run \"%s\": grant that, or run it yourself"
                            .formatted(name, statement.getQuery()),
                    e);
        } catch (DriverException e) {
            schemaNode = null;
            throw new Unavailable("every node of ring %s to answer (%s)".formatted(name, DriverSettings.reason(e)), e);
        }
    }

    List<Row> schema(String query, Object... values) {
        List<Row> rows = new ArrayList<>();
        forEach(SimpleStatement.newInstance(query, values).setNode(schemaNode()), rows::add);
        return rows;
    }

    void alter(String statement) {
        schema(statement);
    }

    /** The driver's own check passes over the nodes of other sites, since it has no connection to them. */
    void requireAgreement(Predicate<String> sites) {
        UUID version = schema("SELECT schema_version FROM system.local").get(0).getUuid(0);
        List<String> behind = schema("SELECT peer, schema_version, data_center FROM system.peers_v2").stream()
                .filter(peer ->
                        !Objects.equals(version, peer.getUuid(1)) && sites.test(String.valueOf(peer.getString(2))))
                .map(peer -> requireNonNull(peer.getInetAddress(0)).getHostAddress())
                .toList();
        if (!behind.isEmpty()) {
            throw new Unavailable("these nodes of ring %s to show its new schema: %s".formatted(name, behind));
        }
    }

    private @Nullable Node schemaNode() {
        if (schemaNode == null) {
            try {
                schemaNode = session.execute("SELECT key FROM system.local")
                        .getExecutionInfo()
                        .getCoordinator();
            } catch (DriverException e) {
                throw new Unavailable("a node of ring %s to answer (%s)".formatted(name, DriverSettings.reason(e)), e);
            }
        }
        return schemaNode;
    }

    @Override
    public void close() {
        session.close();
    }
}
