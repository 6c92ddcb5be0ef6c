package dev.decant.store.transfer;

import dev.decant.protocol.port.Unavailable;
import dev.decant.store.call.Handlers;
import dev.decant.store.format.Holder;
import dev.decant.store.format.Shard;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.quorum.Quorums;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.ShardCopier;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Answers the calls of moves, on one node. */
public final class Transfers implements ShardCopier {
    public Transfers(NodePorts ports, StoreLimits limits, Quorums quorums) {}

    public void serve(Handlers nodeHandlers) {}

    public void serve(LocalReplica run) {}

    @Override
    public CompletableFuture<Void> copy(LocalReplica to, Holder from, List<Shard> shards, boolean isUrgent) {
        return CompletableFuture.failedFuture(new Unavailable("shards cannot be copied yet"));
    }
}
