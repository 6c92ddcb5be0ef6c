package dev.decant.cassandra;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.LocalRow;
import dev.decant.bulk.BulkNode.RowRef;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Makes the calls of {@link DirectReads}, which bounds how many there are, each on a thread that may block. */
final class ReplicaConnections implements DirectReads.Caller, AutoCloseable {
    private final ProtocolLoop loop;
    private final RpcClient client;
    private final ExecutorService threads = Executors.newCachedThreadPool(RpcThreads.named("direct-read"));

    ReplicaConnections(ProtocolLoop loop, RpcClient client) {
        this.loop = loop;
        this.client = client;
    }

    @Override
    public CompletableFuture<List<LocalRow>> get(RpcAddress node, List<RowRef> keys) {
        return CompletableFuture.supplyAsync(
                        () -> client.dial(BulkNode.class, node).get(keys), threads)
                .whenCompleteAsync((rows, failure) -> {}, loop);
    }

    @Override
    public void close() {
        client.close();
    }
}
