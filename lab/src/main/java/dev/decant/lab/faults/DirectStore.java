package dev.decant.lab.faults;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.server.StoreConfig;
import dev.decant.store.call.Call;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.catalog.StoreAccess;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.port.Network;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import dev.decant.wire.WireNetwork;
import dev.decant.wire.process.NettyLoop;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A way into one site 's storage nodes behind the servers' backs, to plant a fault or to see what is really there. */
public final class DirectStore implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    private final NettyLoop loop = new NettyLoop(Clock.systemUTC());
    private final List<CompletableFuture<?>> letThrough = new ArrayList<>();
    private final StoreClient store;
    private @Nullable String onlyHost;

    public DirectStore(LocalCluster cluster, String site) {
        StoreConfig config = cluster.store(site);
        Network wire = new WireNetwork(loop, config.credentials());
        Network narrowed = (address, isFar, lane, request, timeout) -> {
            if (onlyHost == null) {
                return wire.call(address, isFar, lane, request, PATIENCE);
            }
            if (!address.startsWith(onlyHost + ":")) {
                return CompletableFuture.supplyAsync(
                        () -> {
                            throw new Unavailable("the request was lost");
                        },
                        loop);
            }
            CompletableFuture<byte[]> answer = wire.call(address, isFar, lane, request, PATIENCE);
            letThrough.add(answer);
            return answer;
        };
        store = new StoreClient(
                loop,
                narrowed,
                (event, subject, detail) -> {},
                new StoreAccess(site, config.seeds(), 0, PATIENCE),
                StoreLimits.STANDARD);
        loop.await(store.charters()::get);
    }

    /** At the site's quorum. */
    public List<MetadataRow> read(MetadataPartition partition) {
        return loop.await(
                () -> MetadataReads.all((from, limit) -> store.metadata().read(partition, from, limit), 1000));
    }

    /** At the site's quorum. */
    public CompletableFuture<Void> write(MetadataPartition partition, MetadataRow line) {
        return Async.done().thenComposeAsync(now -> store.metadata().write(partition, List.of(line)), loop);
    }

    /** At the site's quorum. */
    public void erase(MetadataPartition partition, MetadataRow line) {
        loop.await(() -> store.metadata().erase(partition, line.key(), line.key(), line.stamp()));
    }

    /** At the site's quorum, to the first shard of the storage with that id. */
    public void write(String storage, Row row) {
        Shard shard = unpurgedShards().stream()
                .map(Unpurged::shard)
                .filter(it -> it.storage().equals(storage))
                .findFirst()
                .orElseThrow();
        loop.await(() -> store.quorums()
                .askAll(
                        shard.group(),
                        store.access().site(),
                        ReplicaCalls.WRITE,
                        new ReplicaCalls.Write(shard, List.of(row), true)));
    }

    /** A write that reaches only this node, and so fails. Returns once that node has answered. */
    public void writeOnlyTo(ClusterProcess node, MetadataPartition partition, MetadataRow line) {
        loop.await(() -> {
            onlyHost = node.address();
            return Async.bestEffort(store.metadata().write(partition, List.of(line)))
                    .thenCompose(failed -> CompletableFuture.allOf(letThrough.toArray(CompletableFuture<?>[]::new)))
                    .thenRun(() -> onlyHost = null);
        });
    }

    /** A shard that one replica has not purged. Only a filled one can show whether it has rows. */
    public record Unpurged(String node, Shard shard, ShardState state, boolean showsRows) {}

    /** Of every replica in this site. */
    public List<Unpurged> unpurgedShards() {
        List<Unpurged> found = new ArrayList<>();
        for (long id : loop.await(store.directory()::groupIds)) {
            for (Holder holder : holdersOf(id)) {
                inventoryOf(holder)
                        .forEach(held -> found.add(new Unpurged(
                                holder.node().name(), held.shard(), held.state(), hasRows(holder, held.shard()))));
            }
        }
        return found;
    }

    /** Those that it has not purged. It asks no other node's replicas. */
    public List<Shard> shardsOn(ClusterProcess node) {
        return loop.await(() -> store.directory().groupIdsOf(node.name())).stream()
                .flatMap(id -> holdersOf(id).stream())
                .filter(it -> it.node().name().equals(node.name()))
                .flatMap(it -> inventoryOf(it).stream())
                .map(TransferCalls.Held::shard)
                .toList();
    }

    /** In this site. */
    public List<Holder> holdersOf(long group) {
        return loop.await(() -> store.directory().group(group))
                .candidatesIn(store.access().site());
    }

    /** What that one replica holds. It refuses unless it votes and has the shard. */
    public List<Row> rowsOn(Holder holder, Shard shard) {
        List<Row> rows = new ArrayList<>();
        for (Optional<Key> next = Optional.of(Key.first(shard.range().from())); next.isPresent(); ) {
            ReplicaCalls.Found page = ask(
                    holder,
                    ReplicaCalls.SCAN,
                    new ReplicaCalls.Scan(shard, next.get(), shard.range().to(), 1000, false));
            rows.addAll(page.rows());
            next = page.next();
        }
        return rows;
    }

    /** Returns once that replica has synced it. */
    public Call.Nothing writeOnlyTo(Holder holder, Shard shard, Row row) {
        return ask(holder, ReplicaCalls.WRITE, new ReplicaCalls.Write(shard, List.of(row), true));
    }

    /** The same, but no stream takes the document along, so that other replicas can only fetch it from that one. */
    public Call.Nothing writeBareTo(Holder holder, Shard shard, Row row) {
        return ask(holder, ReplicaCalls.WRITE, new ReplicaCalls.Write(shard, List.of(row), false));
    }

    public List<Long> groupsOf(String placement) {
        return loop.await(() -> store.directory().groupIdsFor(placement));
    }

    public LogVector vectorOf(Holder holder) {
        return ask(holder, ReplicaCalls.MARKS, new ReplicaCalls.AskMarks(List.of()))
                .vector();
    }

    /** Gives one node of the catalog the operator's word. */
    public void tellToGoOn(ClusterProcess node) {
        NodeRef ref = holdersOf(Group.CATALOG).stream()
                .map(Holder::node)
                .filter(it -> it.name().equals(node.name()))
                .findAny()
                .orElseThrow();
        loop.await(() -> store.quorums().peers().call(ref, NodeCalls.GO_ON, Call.NOTHING, PATIENCE));
    }

    private List<TransferCalls.Held> inventoryOf(Holder holder) {
        List<TransferCalls.Held> all = new ArrayList<>();
        for (boolean hasMore = true; hasMore; ) {
            Optional<Shard> last = all.stream().map(TransferCalls.Held::shard).reduce((earlier, later) -> later);
            TransferCalls.Inventory page =
                    ask(holder, TransferCalls.INVENTORY, new TransferCalls.AskInventory(0, LogVector.EMPTY, last));
            all.addAll(page.shards());
            hasMore = page.hasMore();
        }
        return all;
    }

    private boolean hasRows(Holder holder, Shard shard) {
        try {
            return !ask(
                            holder,
                            ReplicaCalls.SCAN,
                            new ReplicaCalls.Scan(
                                    shard,
                                    Key.first(shard.range().from()),
                                    shard.range().to(),
                                    1,
                                    true))
                    .heads()
                    .isEmpty();
        } catch (Unavailable notFilled) {
            return false;
        }
    }

    private <Q extends Record, A extends Record> A ask(Holder holder, Call<Q, A> call, Q request) {
        return loop.await(() -> store.quorums().peers().call(holder, call, request, PATIENCE))
                .body();
    }

    @Override
    public void close() {
        loop.close();
    }
}
