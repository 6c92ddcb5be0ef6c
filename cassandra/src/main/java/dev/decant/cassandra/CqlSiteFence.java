package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.ConsistencyLevel;
import dev.decant.bulk.NodeFence;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** {@link SiteFence} by a call to Decant's own storage nodes. Of any other ring it checks that an operator has done it. */
final class CqlSiteFence implements SiteFence {
    private static final int TIES_SHOWN = 8;

    private final StoreConfig config;
    private final ProtocolLoop loop;
    private final RingSession catalog;
    private final Runnable beforeBulkCall;
    private final Map<String, KeyspaceClient> catalogs = new HashMap<>();

    CqlSiteFence(StoreConfig config, ProtocolLoop loop, RingSession catalog, Runnable beforeBulkCall) {
        this.config = config;
        this.loop = loop;
        this.catalog = catalog;
        this.beforeBulkCall = beforeBulkCall;
    }

    @Override
    public CompletableFuture<Void> fence(Collection<String> sites) {
        return onEveryRing(ring -> {
            requireOwnOrFencedByHand(ring, sites, Unavailable::new);
            config.ring(ring)
                    .bulkCredentials()
                    .ifPresent(access -> onAnyNode(ring, access, node -> node.fence(List.copyOf(sites))));
        });
    }

    @Override
    public CompletableFuture<Void> vouch(Supplier<CompletableFuture<List<String>>> retired) {
        Consumer<NodeFence> endDoubt = node -> {
            String doubt = node.doubt();
            if (!doubt.isEmpty()) {
                node.vouch(
                        doubt,
                        CompletableFuture.supplyAsync(retired, loop)
                                .thenCompose(it -> it)
                                .join());
            }
        };
        return onEveryRing(ring -> config.ring(ring)
                .bulkCredentials()
                .filter(access -> !ring.equals(config.catalogRing()))
                .ifPresent(access -> onAnyNode(ring, access, endDoubt)));
    }

    CompletableFuture<Void> requireFenceable(Collection<String> sites) {
        return onEveryRing(ring -> requireOwnOrFencedByHand(
                ring, sites, why -> new RequestRefused(RequestRefused.Kind.CONFLICT, "ring-has-no-fence", why)));
    }

    /** Any one node will do, since it sees to the others. */
    private void onAnyNode(String ring, RpcCredentials access, Consumer<NodeFence> call) {
        Set<String> failures = new LinkedHashSet<>();
        try (RpcClient client = new RpcClient(access, beforeBulkCall)) {
            for (RpcAddress node : config.ring(ring).bulkAddresses()) {
                try {
                    call.accept(client.dial(NodeFence.class, node));
                    return;
                } catch (Unavailable e) {
                    failures.add(e.getMessage());
                }
            }
        }
        throw new Unavailable("ring " + ring + ": " + String.join("; ", failures));
    }

    private void requireOwnOrFencedByHand(
            String ring, Collection<String> sites, Function<String, RuntimeException> refusal) {
        List<String> ties = config.ring(ring).bulk() == null ? Schema.tiesTo(config, ring, sites) : List.of();
        if (!ties.isEmpty()) {
            throw refusal.apply(("ring %s does not run Decant's own nodes, so only you can fence it. Block all traffic"
                            + " between its nodes in %s and its others, for good. Then take those sites out of each"
                            + " keyspace with ALTER KEYSPACE, remove their nodes with nodetool, and ask again. It still"
                            + " has: %s")
                    .formatted(ring, sites, String.join(", ", ties.subList(0, Math.min(TIES_SHOWN, ties.size())))));
        }
    }

    private CompletableFuture<Void> onEveryRing(Consumer<String> work) {
        return Schema.onEveryRing(config, work)
                .handleAsync(
                        (done, failure) -> {
                            if (failure == null) {
                                return null;
                            }
                            Throwable cause = Async.cause(failure);
                            throw cause instanceof RequestRefused refused
                                    ? refused
                                    : new Unavailable(String.valueOf(cause.getMessage()), cause);
                        },
                        loop);
    }

    @Override
    public CompletableFuture<Void> writeTo(String site, MetadataPartition partition, MetadataRow row) {
        KeyspaceClient keyspace =
                catalogs.computeIfAbsent(site, it -> new KeyspaceClient(Schema.catalogOf(it), catalog, loop));
        return keyspace.prepare(CqlMetadataStore.WRITE)
                .thenCompose(write -> keyspace.execute(
                        CqlMetadataStore.bind(write, partition, row).setConsistencyLevel(ConsistencyLevel.QUORUM),
                        StatementProfile.FAR))
                .thenAccept(written -> {});
    }
}
