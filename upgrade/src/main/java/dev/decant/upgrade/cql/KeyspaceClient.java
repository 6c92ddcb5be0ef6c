package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** One keyspace's statements. Each keyspace has its own bounds, so that facts never queue behind documents. */
final class KeyspaceClient {
    private static final int MAX_IN_FLIGHT = 512;
    private static final int MAX_WAITING = 16_384;

    private record Waiting(
            Statement<?> statement, StatementProfile profile, long since, CompletableFuture<AsyncResultSet> result) {}

    private final String name;
    private final RingSession ring;
    private final ProtocolLoop loop;
    private final Map<String, CompletableFuture<PreparedStatement>> prepared = new HashMap<>();
    private final Queue<Waiting> waiting = new ArrayDeque<>();
    private int inFlight;

    KeyspaceClient(String name, RingSession ring, ProtocolLoop loop) {
        this.name = name;
        this.ring = ring;
        this.loop = loop;
    }

    /** The template has {@code %s} for the keyspace's name. */
    CompletableFuture<PreparedStatement> prepare(String template) {
        CompletableFuture<PreparedStatement> statement = prepared.get(template);
        if (statement == null || statement.isCompletedExceptionally()) {
            statement = ring.prepare(template.formatted(name));
            prepared.put(template, statement);
        }
        return statement;
    }

    CompletableFuture<AsyncResultSet> execute(Statement<?> statement, StatementProfile profile) {
        if (waiting.size() == MAX_WAITING) {
            return CompletableFuture.failedFuture(overloaded());
        }
        CompletableFuture<AsyncResultSet> result = new CompletableFuture<>();
        waiting.add(new Waiting(statement, profile, loop.nanos(), result));
        sendWhatFits();
        return result;
    }

    private void sendWhatFits() {
        while (inFlight < MAX_IN_FLIGHT && !waiting.isEmpty()) {
            Waiting next = waiting.remove();
            if (loop.nanos() - next.since() > next.profile().timeout.toNanos()) {
                next.result().completeExceptionally(overloaded());
            } else {
                send(next);
            }
        }
    }

    private void send(Waiting call) {
        inFlight++;
        Async.whenEnded(ring.execute(call.statement(), call.profile()), (answer, failure) -> {
            inFlight--;
            if (failure == null) {
                call.result().complete(answer);
            } else {
                call.result().completeExceptionally(ring.unavailable(failure));
            }
            sendWhatFits();
        });
    }

    private Unavailable overloaded() {
        return new Unavailable("too many statements are waiting for keyspace " + name);
    }
}
