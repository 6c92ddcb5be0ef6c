package dev.decant.node.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.OfferedSSTable;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.CallPriority;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.Unavailable;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a staged file that this node wrote to every replica. One that is paused or down holds nobody up: the staged file
 * is kept for it for a while, as a hint would be, and after that a repair makes up for it.
 */
final class SSTableReplicator {
    private static final Logger LOG = LoggerFactory.getLogger(SSTableReplicator.class);
    private static final int MAX_KEPT = 1024;
    private static final Duration KEEP = Duration.ofMinutes(30);
    private static final Duration BETWEEN_ROUNDS = Duration.ofSeconds(3);

    private record Delivery(StagedSSTable staged, OfferedSSTable shipment, Set<RpcAddress> lacking, long since) {}

    private final LocalRingView site;
    private final NodeConnections nodes;
    private final DigestCache digests;
    private final Map<String, StagedSSTable> onOffer = new ConcurrentHashMap<>();
    private final Queue<Delivery> kept = new ArrayBlockingQueue<>(MAX_KEPT);
    private final Executor callers =
            CallPriority.inheritedBy(Executors.newCachedThreadPool(RpcThreads.named("bulk-ship")));

    SSTableReplicator(LocalRingView site, NodeConnections nodes, DigestCache digests) {
        this.digests = digests;
        this.site = site;
        this.nodes = nodes;
        Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-replicator"))
                .scheduleWithFixedDelay(this::tryAgain, 0, BETWEEN_ROUNDS.toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Takes the staged file over, and returns once a quorum has it. */
    void deliver(StagedSSTable staged, OfferedSSTable shipment, ShardOwners holders) throws IOException {
        Set<RpcAddress> lacking = ConcurrentHashMap.newKeySet();
        lacking.addAll(holders.replicas());
        lacking.addAll(holders.joining());
        boolean isReplica = lacking.remove(site.self());
        Delivery delivery = new Delivery(staged, shipment, lacking, System.nanoTime());
        onOffer.put(delivery.shipment().id(), staged);
        boolean isKept = false;
        try {
            List<RpcAddress> suspects =
                    lacking.stream().filter(nodes::isSuspect).toList();
            String why = offer(
                    delivery,
                    lacking.stream().filter(node -> !suspects.contains(node)).toList());
            if (!hasQuorum(holders, lacking) && !suspects.isEmpty()) {
                why = offer(delivery, suspects);
            }
            if (!hasQuorum(holders, lacking)) {
                throw new Unavailable("too few replicas took the rows: " + why);
            }
            if (isReplica) {
                staged.unpack(shipment, digests);
            }
            isKept = !lacking.isEmpty()
                    && kept.offer(new Delivery(staged, shipment.withoutDigests(), lacking, delivery.since()));
        } finally {
            if (!isKept) {
                finish(delivery);
            }
        }
    }

    /** A staged file that is kept takes space, so it goes once its storage is purged. */
    void forget(String storageId) {
        for (Delivery delivery : kept) {
            if (delivery.shipment().to().storage().id().equals(storageId)) {
                delivery.lacking().clear();
            }
        }
    }

    void give(String shipmentId, long offset, ReusableBuffer into) throws IOException {
        StagedSSTable staged = onOffer.get(shipmentId);
        if (staged == null) {
            throw new Unavailable("it no longer has shipment " + shipmentId);
        }
        staged.give(offset, into);
    }

    private static boolean hasQuorum(ShardOwners holders, Set<RpcAddress> lacking) {
        return holders.replicas().stream()
                        .filter(node -> !lacking.contains(node))
                        .count()
                >= holders.quorum();
    }

    /** Returns the refusals, for a person to read; empty if there were none. */
    private String offer(Delivery delivery, List<RpcAddress> takers) {
        List<CompletableFuture<String>> refusals = takers.stream()
                .map(taker -> supplyAsync(() -> offer(delivery, taker), callers))
                .toList();
        return String.join(" ", refusals.stream().map(RpcThreads::await).toList())
                .strip();
    }

    private String offer(Delivery delivery, RpcAddress taker) {
        try {
            nodes.tell(taker, node -> node.adopt(delivery.shipment()));
            delivery.lacking().remove(taker);
            return "";
        } catch (Unavailable e) {
            return requireNonNull(e.getMessage());
        }
    }

    @SuppressWarnings("ModifyCollectionInEnhancedForLoop") // the collection is a concurrent one
    private void tryAgain() {
        Set<RpcAddress> away = new HashSet<>();
        for (Delivery delivery : kept) {
            for (RpcAddress taker : delivery.lacking()) {
                if (!away.contains(taker) && !offer(delivery, taker).isEmpty()) {
                    away.add(taker);
                }
            }
            if (delivery.lacking().isEmpty() || System.nanoTime() - delivery.since() > KEEP.toNanos()) {
                kept.remove(delivery);
                finish(delivery);
            }
        }
    }

    private void finish(Delivery delivery) {
        if (!delivery.lacking().isEmpty()) {
            LOG.warn(
                    "{} did not take loaded rows of {}",
                    delivery.lacking(),
                    delivery.shipment().to().keyspace());
        }
        onOffer.remove(delivery.shipment().id());
        delivery.staged().close();
    }
}
