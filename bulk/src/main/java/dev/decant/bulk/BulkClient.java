package dev.decant.bulk;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.decant.bulk.BulkNode.Load;
import dev.decant.bulk.BulkNode.SmallLoad;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.wire.BadChecksum;
import dev.decant.bulk.wire.CallPriority;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.bulk.wire.RpcThreads;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.BulkTransfer;
import dev.decant.protocol.port.ChangeLog;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.PlacementName;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@link BulkTransfer} port, over the service in this site's storage nodes. Calls block on threads of their own. */
public final class BulkClient implements BulkTransfer, AutoCloseable {
    private static final int MAX_CALLS = 256;

    /** Of one placement. No budget covers them, and a batch begins with hundreds, which clients would feel as one burst. */
    private static final int MEASURED_AT_ONCE = 2;

    /** A ring and a placement of this name hold no tables. Their nodes build the loaded files for all other rings. */

    /** Of a node's cores. With less, its budget is most of the machine. */
    private static final int LEAST_CLIENTS_PERCENT = 4;

    private final Executor loop;
    private final Function<String, Optional<BulkRingConfig>> placements;
    private final List<String> ringNames;
    private final Runnable beforeCall;
    private final Set<String> ringsWithClients = ConcurrentHashMap.newKeySet();
    private final Map<RpcCredentials, RpcClient> dialers = new ConcurrentHashMap<>();
    private final Map<RpcClient, NodeConnections> connections = new ConcurrentHashMap<>();
    private final Map<BulkRingConfig, RingTopology> rings = new ConcurrentHashMap<>();
    private final Map<String, ConcurrencyLimiter> measuring = new HashMap<>();
    private final ExecutorService calls = RpcThreads.pool(MAX_CALLS, RpcThreads.named("bulk"));
    private final ExecutorService pushes = RpcThreads.pool(MAX_CALLS / 4, RpcThreads.named("bulk-push"));
    private final ExecutorService handoverPushes = RpcThreads.pool(MAX_CALLS / 2, RpcThreads.named("bulk-push"));

    /** Bounded all the same: each call has at most one thread here for each node that it talks to. */
    private final ExecutorService nodeCalls = Executors.newCachedThreadPool(RpcThreads.named("bulk-node"));

    private final Executor fanOut = CallPriority.inheritedBy(nodeCalls);

    /**
     * @param loop where futures complete
     * @param placements how to reach a placement, if its ring has the service. Any thread may ask
     * @param ringNames those whose nodes {@link #follow} tells
     * @param beforeCall runs before each call to a node, and cuts this process off from them by throwing
     */
    public BulkClient(
            Executor loop,
            Function<String, Optional<BulkRingConfig>> placements,
            List<String> ringNames,
            Runnable beforeCall) {
        this.ringNames = ringNames;
        this.loop = loop;
        this.placements = placements;
        this.beforeCall = beforeCall;
    }

    /** It shares this client's connections and threads. */
    public ChangeLog changeLog() {
        return new BulkChangeLog(this, loop);
    }

    @Override
    public boolean serves(String placement) {
        return placements.apply(placement).isPresent();
    }

    @Override
    public CompletableFuture<Chunk> load(Storage from, Storage to, HashRange range, long bytes, WorkPriority priority) {
        return call(priority, () -> {
            ChunkPlan chunk = ChunkPlan.ofLoad(locate(from, range), locate(to, range), range, bytes);
            LoadPlan plan = new LoadPlan(chunk, dedicatedBuilders(from, to));
            Tally loaded = plan.isSmall() ? loadSmall(chunk) : loadFiles(plan);
            return new Chunk(chunk.range().to(), loaded.rows(), loaded.bytes());
        });
    }

    /** Where there are no clients to spare, the replicas build sooner and with fewer bytes sent. */
    private List<RpcAddress> dedicatedBuilders(Storage from, Storage to) {
        boolean hasClients = Stream.of(from, to)
                .anyMatch(storage -> ringsWithClients.contains(
                        PlacementName.parse(storage.placement()).ring()));
        return placements
                .apply(PlacementName.BUILDERS)
                .filter(ring -> hasClients)
                .map(BulkRingConfig::contactPoints)
                .orElse(List.of());
    }

    private static Tally loadSmall(ChunkPlan chunk) {
        ReplicaReader source = chunk.source();
        ReplicaReader target = chunk.target();
        SmallLoad load = new SmallLoad(source.ref(), source.layout(), target.ref(), chunk.range(), chunk.bytes());
        return target.nodes().askAny(target.holders(chunk.range()).replicas(), node -> node.loadSmall(load));
    }

    private Tally loadFiles(LoadPlan plan) {
        List<CompletableFuture<Tally>> loads = plan.loads().stream()
                .map(load -> supplyAsync(() -> build(plan, load), fanOut))
                .toList();
        return loads.stream().map(RpcThreads::await).reduce(Tally.NONE, Tally::plus);
    }

    private static Tally build(LoadPlan plan, Load load) {
        NodeConnections nodes = plan.chunk().target().nodes();
        return nodes.askCheapest(plan.builders(load), node -> plan.cost(load, node), node -> node.load(load));
    }

    @Override
    public CompletableFuture<Chunk> compare(
            Storage from, Storage to, HashRange range, long bytes, WorkPriority priority) {
        return call(priority, () -> {
            ChunkPlan reach = ChunkPlan.ofComparison(locate(from, range), locate(to, range), range, bytes);
            Chunk chunk = new DigestComparison(reach).run();
            // A quorum of the replicas that were proves nothing about the replicas that are.
            for (ReplicaReader before : List.of(reach.source(), reach.target())) {
                Storage storage = before.ref().storage();
                if (!locate(storage, range).layout().equals(before.layout())) {
                    throw new Unavailable("the ring of " + storage + " changed during a comparison");
                }
            }
            return chunk;
        });
    }

    @Override
    public CompletableFuture<Footprint> footprint(Storage storage) {
        return measuring
                .computeIfAbsent(storage.placement(), first -> new ConcurrencyLimiter(() -> MEASURED_AT_ONCE))
                .pass(() -> call(() -> askReplicas(storage, HashRange.ALL, 1, BulkNode::measure).stream()
                        .map(BulkClient::agreed)
                        .reduce(Footprint.NONE, Footprint::plus)));
    }

    /** One replica may lack rows, or hold them twice. But a read may go to any of them. */
    private static Footprint agreed(List<Footprint> replicas) {
        long[] bytes = replicas.stream().mapToLong(Footprint::bytes).sorted().toArray();
        return new Footprint(
                bytes[bytes.length / 2],
                replicas.stream().mapToLong(Footprint::newestMicros).max().orElseThrow());
    }

    @Override
    public CompletableFuture<Void> requireRoom(Storage storage, HashRange range, long bytes) {
        ReplicaReader.Question<String> question = (node, ref, ranges) ->
                ranges.stream().map(piece -> node.lackOfRoom(ref, piece, bytes)).toList();
        return call(() -> askReplicas(storage, range, 0, question))
                .exceptionally(away -> List.of())
                .thenAccept(answers -> answers.stream()
                        .flatMap(List::stream)
                        .filter(why -> !why.isEmpty())
                        .findFirst()
                        .ifPresent(why -> {
                            throw new Unavailable(why);
                        }));
    }

    /** For each run of shards, the answers of its healthy replicas, which are at least as many as are needed. */
    private <T> List<List<T>> askReplicas(
            Storage storage, HashRange range, int needed, ReplicaReader.Question<T> question) {
        List<List<T>> answers = new ArrayList<>();
        for (HashRange rest = range; !rest.isEmpty(); ) {
            ReplicaReader replicas = ring(storage.placement()).locate(storage, rest);
            List<HashRange> runs = replicas.layout().runs().stream()
                    .map(RangeOwnership.Run::range)
                    .toList();
            answers.addAll(replicas.poll(
                    runs, holders -> needed, holders -> holders.replicas().size(), question));
            rest = rest.startingAt(replicas.layout().end());
        }
        return answers;
    }

    @Override
    public CompletableFuture<Void> admit(WorkPriority priority, Storage storage, long hash, long rows, long bytes) {
        return call(priority, () -> {
            HashRange range = new HashRange(hash, hash + 1);
            ReplicaReader replicas = locate(storage, range);
            return replicas.nodes().askAny(replicas.holders(range).replicas(), node -> {
                node.admit(rows, bytes);
                return null;
            });
        });
    }

    @Override
    public CompletableFuture<List<NodeLoad>> follow(BackgroundPolicy policy) {
        return Async.map(
                        ringNames.stream().filter(this::serves).toList(),
                        name -> call(() -> follow(name, policy)).exceptionally(away -> List.of()))
                .thenApply(rings -> rings.stream().flatMap(List::stream).toList());
    }

    private List<NodeLoad> follow(String ring, BackgroundPolicy policy) {
        List<NodeLoad> loads = ring(ring).askAll(node -> node.follow(policy)).given();
        if (loads.stream().anyMatch(load -> load.requests() >= LEAST_CLIENTS_PERCENT)) {
            ringsWithClients.add(ring);
        } else {
            ringsWithClients.remove(ring);
        }
        return loads;
    }

    @Override
    public CompletableFuture<Disk> disk(String placement) {
        return call(() -> {
            RingTopology ring = ring(placement);
            RingTopology.Answers<Disk> disks = ring.askAll(node -> node.disk(ring.keyspace()));
            return new Disk(
                    disks.forAll(
                            disks.given().stream().mapToLong(Disk::usedBytes).sum()),
                    disks.forAll(
                            disks.given().stream().mapToLong(Disk::freeBytes).sum()),
                    disks.given().get(0).copies());
        });
    }

    /** See {@link BulkNode#ringStatus}. A ring's name stands for a placement on it. */
    public CompletableFuture<List<NodeStatus>> ringStatus(String ring) {
        return call(() -> ring(ring).status());
    }

    /** Done when every node of the placement in this site has flushed, and has no compaction running or due. */
    public CompletableFuture<Void> quiesce(String placement) {
        return call(() -> {
            RingTopology ring = ring(placement);
            List<Unavailable> failures = tellAll(ring, node -> node.quiesce(ring.keyspace()));
            if (!failures.isEmpty()) {
                throw failures.get(0);
            }
            return null;
        });
    }

    private static List<Unavailable> tellAll(RingTopology ring, Consumer<BulkNode> call) {
        return ring.askAll(node -> {
                    call.accept(node);
                    return true;
                })
                .failures();
    }

    ReplicaReader locate(Storage storage, HashRange range) {
        return ring(storage.placement()).locate(storage, range);
    }

    RingTopology ring(String placement) {
        BulkRingConfig config = placements
                .apply(placement)
                .orElseThrow(() -> new Unavailable("the ring of placement " + placement + " has no bulk service"));
        return rings.computeIfAbsent(config, first -> {
            RpcClient dialer = dialers.computeIfAbsent(config.access(), access -> new RpcClient(access, beforeCall));
            // Rings share these, since a load may go to a node of either.
            NodeConnections nodes = connections.computeIfAbsent(
                    dialer, shared -> new NodeConnections(address -> shared.dial(BulkNode.class, address)));
            return new RingTopology(config.keyspace(), config.contactPoints(), nodes, fanOut);
        });
    }

    <T> CompletableFuture<T> call(Supplier<T> work) {
        return call(WorkPriority.MOVE, work);
    }

    <T> CompletableFuture<T> call(WorkPriority priority, Supplier<T> work) {
        return call(calls, priority, work);
    }

    /** A push waits for other sites, and all but a handover also for a hold's end. It must keep no other call waiting. */
    <T> CompletableFuture<T> callApart(WorkPriority priority, Supplier<T> work) {
        return call(priority == WorkPriority.HANDOVER ? handoverPushes : pushes, priority, work);
    }

    private <T> CompletableFuture<T> call(Executor threads, WorkPriority priority, Supplier<T> work) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Consumer<RuntimeException> fail = e -> loop.execute(() -> result.completeExceptionally(forThePort(e)));
        try {
            threads.execute(() -> {
                try {
                    CallPriority.set(priority);
                    T value = work.get();
                    loop.execute(() -> result.complete(value));
                } catch (RuntimeException e) {
                    fail.accept(e);
                }
            });
        } catch (Unavailable full) {
            fail.accept(full);
        }
        return result;
    }

    private static RuntimeException forThePort(RuntimeException failure) {
        if (failure instanceof BadChecksum bad) {
            return bad.asCorruptRow();
        }
        return failure instanceof Unavailable ? failure : new Unavailable("a bulk call failed: " + failure, failure);
    }

    @Override
    public void close() {
        List.of(calls, pushes, handoverPushes, nodeCalls).forEach(ExecutorService::shutdownNow);
        dialers.values().forEach(RpcClient::close);
    }
}
