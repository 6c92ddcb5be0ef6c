package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.CqlIdentifier;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.CqlSessionBuilder;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.metadata.Metadata;
import com.datastax.oss.driver.api.core.metadata.Node;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import io.netty.channel.EventLoopGroup;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This site's part of one ring. It connects in the background, so that a dead ring holds up no other. */
final class RingSession {
    private static final Logger LOG = LoggerFactory.getLogger(RingSession.class);
    private static final Duration RECONNECT = Duration.ofMillis(500);
    private static final int PREPARE_ATTEMPTS = 3;
    private static final Duration PREPARE_PATIENCE = Duration.ofMillis(20);

    private final String name;
    private final String site;
    private final ProtocolLoop loop;
    private final Supplier<CqlSessionBuilder> builder;
    private final RequestHedger<Node, AsyncResultSet> hedging;

    /** The attempt to connect that is under way, or the last one. */
    private CompletableFuture<CqlSession> connection = new CompletableFuture<>();

    @SuppressWarnings("NullAway.Init") // no call goes out until it is connected
    private CqlSession session;

    private boolean warned;
    private boolean closed;
    private @Nullable Metadata known;
    private List<Node> nodes = List.of();

    RingSession(String name, RingsConfig config, ProtocolLoop loop, @Nullable EventLoopGroup io) {
        this.name = name;
        this.site = config.site();
        this.loop = loop;
        this.builder = () -> DriverSettings.builder(site, config.ring(name), io);
        this.hedging = new RequestHedger<>(loop, ReadRefusals::isRefusal);
        connect();
    }

    private void connect() {
        Async.detach(builder.get()
                .buildAsync()
                .toCompletableFuture()
                .handleAsync(
                        (opened, failure) -> {
                            connected(opened, failure);
                            return null;
                        },
                        loop));
    }

    private void connected(CqlSession opened, Throwable failure) {
        if (closed) {
            connection.completeExceptionally(new Unavailable("ring " + name + " is closed"));
            if (opened != null) {
                Async.detach(opened.closeAsync().toCompletableFuture());
            }
        } else if (opened != null) {
            LOG.info("connected to ring {}", name);
            session = opened;
            connection.complete(opened);
        } else {
            Unavailable reason = unavailable(failure);
            if (!warned) {
                LOG.warn("{}; still trying", reason.getMessage());
                warned = true;
            }
            // Only the first attempt is waited for. From then on, callers hear at once that the ring is away.
            connection.completeExceptionally(reason);
            connection = new CompletableFuture<>();
            loop.after(RECONNECT, this::connect);
        }
    }

    CompletableFuture<PreparedStatement> prepare(String cql) {
        if (session == null && warned) {
            return CompletableFuture.failedFuture(new Unavailable("ring " + name + " has no node that answers"));
        }
        CompletableFuture<PreparedStatement> prepared = new CompletableFuture<>();
        Async.whenEnded(connection, (opened, failure) -> {
            if (opened == null) {
                prepared.completeExceptionally(failure);
            } else {
                prepare(cql, prepared);
            }
        });
        return prepared;
    }

    /**
     * The driver takes the nodes in turn, so a later attempt gets past a paused one. Each has a space more than the last, or
     * the driver would join it to the one that hangs.
     */
    private void prepare(String cql, CompletableFuture<PreparedStatement> result) {
        List<CompletableFuture<?>> attempts = new ArrayList<>();
        for (int i = 0; i < PREPARE_ATTEMPTS; i++) {
            String text = cql + " ".repeat(i);
            attempts.add(Async.sleep(loop, PREPARE_PATIENCE.multipliedBy(i))
                    .thenCompose(due -> result.isDone() ? result : session.prepareAsync(text))
                    .thenAcceptAsync(result::complete, loop));
        }
        Async.detach(CompletableFuture.allOf(attempts.toArray(CompletableFuture[]::new))
                .exceptionallyAsync(
                        failure -> {
                            result.completeExceptionally(unavailable(failure));
                            return null;
                        },
                        loop));
    }

    /** Fails with the driver's own exception. The statement was prepared here, so there is a session. */
    CompletableFuture<AsyncResultSet> execute(Statement<?> statement, StatementProfile profile) {
        Statement<?> timed = profile == StatementProfile.QUICK ? statement : statement.setTimeout(profile.timeout);
        return hedging.ask(
                coordinators(statement.getRoutingKeyspace(), statement.getRoutingKey()),
                profile,
                node -> session.executeAsync(timed.setNode(node)));
    }

    private List<Node> coordinators(@Nullable CqlIdentifier keyspace, @Nullable ByteBuffer partition) {
        Metadata metadata = session.getMetadata();
        if (metadata != known) {
            known = metadata;
            nodes = ofThisSite(metadata.getNodes().values());
        }
        if (nodes.size() <= Keyspaces.REPLICAS || metadata.getTokenMap().isEmpty()) {
            return nodes;
        }
        List<Node> replicas = ofThisSite(metadata.getTokenMap().get().getReplicas(keyspace, partition));
        return replicas.isEmpty() ? nodes : replicas;
    }

    private List<Node> ofThisSite(Collection<Node> all) {
        return all.stream().filter(node -> site.equals(node.getDatacenter())).toList();
    }

    Unavailable unavailable(Throwable failure) {
        Throwable cause = Async.cause(failure);
        return cause instanceof Unavailable already
                ? already
                : new Unavailable("ring " + name + " in " + site + ": " + DriverSettings.reason(cause), cause);
    }

    CompletableFuture<Void> close() {
        closed = true;
        return session == null
                ? CompletableFuture.completedFuture(null)
                : session.closeAsync().toCompletableFuture();
    }
}
