package dev.decant.upgrade.cql;

import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends the writes of one turn of the loop in as few statements as their size allows. A statement costs about twenty
 * times what a row inside it does, and a lone write waits for nothing but the tasks already queued.
 */
final class WriteCoalescer {
    /** Far below the 16 MiB that a commit log entry may hold, even with a document of 1 MiB on top. */
    private static final int MAX_BATCH_BYTES = 256 << 10;

    private static final int MAX_BATCH_WRITES = 512;
    /** Each partition is a message to every replica, and the batch waits for the slowest. */
    private static final int MAX_BATCH_PARTITIONS = 32;

    /** Only a batch this small takes in more partitions. By default Cassandra refuses such a batch over 50 KiB. */
    private static final int SMALL_BYTES = 32 << 10;

    private static final int OVERHEAD_BYTES = 64;

    /** {@code partition} is any value that is equal for the writes of one partition. */
    record Write(Object partition, BoundStatement statement, int bytes) {}

    private record Part(Write write, Caller caller) {
        int bytes() {
            return write.bytes() + OVERHEAD_BYTES;
        }
    }

    private static final class Caller {
        final CompletableFuture<Void> done = new CompletableFuture<>();
        int unanswered;
    }

    private final KeyspaceClient keyspace;
    private final ProtocolLoop loop;
    private Map<Object, List<Part>> gathered = new LinkedHashMap<>();

    WriteCoalescer(KeyspaceClient keyspace, ProtocolLoop loop) {
        this.keyspace = keyspace;
        this.loop = loop;
    }

    CompletableFuture<Void> send(List<Write> writes) {
        if (writes.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        if (gathered.isEmpty()) {
            loop.execute(this::flush);
        }
        Caller caller = new Caller();
        caller.unanswered = writes.size();
        for (Write write : writes) {
            gathered.computeIfAbsent(write.partition(), unused -> new ArrayList<>())
                    .add(new Part(write, caller));
        }
        return caller.done;
    }

    private void flush() {
        Map<Object, List<Part>> partitions = gathered;
        gathered = new LinkedHashMap<>();
        Batch batch = new Batch();
        for (List<Part> parts : partitions.values()) {
            long bytes = parts.stream().mapToLong(Part::bytes).sum();
            if (batch.partitions == MAX_BATCH_PARTITIONS || (batch.bytes > 0 && batch.bytes + bytes > SMALL_BYTES)) {
                batch = batch.send();
            }
            batch.partitions++;
            for (Part part : parts) {
                if (batch.bytes >= MAX_BATCH_BYTES || batch.parts.size() == MAX_BATCH_WRITES) {
                    batch = batch.send();
                }
                batch.parts.add(part);
                batch.bytes += part.bytes();
            }
        }
        batch.send();
    }

    private final class Batch {
        final List<Part> parts = new ArrayList<>();
        int bytes;
        int partitions;

        /** Returns the next batch, empty. */
        Batch send() {
            Async.whenEnded(
                    keyspace.execute(
                            statement(), bytes <= SMALL_BYTES ? StatementProfile.QUICK : StatementProfile.HEAVY),
                    (answer, failure) -> parts.forEach(part -> answer(part.caller(), failure)));
            return new Batch();
        }

        private Statement<?> statement() {
            if (parts.size() == 1) {
                return parts.get(0).write().statement();
            }
            List<BatchableStatement<?>> statements = new ArrayList<>(parts.size());
            parts.forEach(part -> statements.add(part.write().statement()));
            return BatchStatement.newInstance(BatchType.UNLOGGED, statements);
        }

        private void answer(Caller caller, Throwable failure) {
            if (failure != null) {
                caller.done.completeExceptionally(failure);
            } else if (--caller.unanswered == 0) {
                caller.done.complete(null);
            }
        }
    }
}
