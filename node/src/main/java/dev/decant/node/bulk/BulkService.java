package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.NodeConnections;
import dev.decant.bulk.NodeStatus;
import dev.decant.bulk.RangeOwnership;
import dev.decant.bulk.ShardOwners;
import dev.decant.bulk.wire.CallPriority;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcClient;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.integrity.DiskWatchdog;
import dev.decant.node.repair.RowPusher;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.BulkTransfer.Disk;
import dev.decant.protocol.port.BulkTransfer.Footprint;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.RowPage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.service.StorageService;

/** This node's answers to bulk calls: who may ask what, and on which threads the work is done. */
public final class BulkService implements BulkNode {
    private static final Duration LONGEST_QUIESCE = Duration.ofSeconds(100);
    private static final Duration POLL = Duration.ofMillis(50);

    /** What a row that is read or written through CQL costs this site's replicas together. */
    private static final long NANOS_PER_STATEMENT_ROW = 100_000;

    private final LocalRingView site;
    private final PointReads pointReads = new PointReads();
    private final StatusGossip status;
    private final ChangeRecorder changes;
    private final RpcClient dialer;
    private final SSTableReplicator replicator;
    private final SourceReader reader;
    private final SSTableLoader loader;
    private final MemtableLoader smallLoader;

    private BulkService(int port, RpcCredentials access, ChangeRecorder changes, StatusGossip status) {
        this.status = status;
        this.changes = changes;
        site = new LocalRingView(port);
        dialer = new RpcClient(access, () -> {});
        NodeConnections nodes = new NodeConnections(address -> dialer.dial(BulkNode.class, address));
        replicator = new SSTableReplicator(site, nodes, changes.digests());
        reader = new SourceReader(site, nodes, changes.digests());
        WriteHook.onPurge((storageId, micros) -> replicator.forget(storageId));
        smallLoader = new MemtableLoader(site, nodes, reader);
        loader = new SSTableLoader(site, nodes, reader, replicator);
    }

    /**
     * Only once the node has caught up: until then it may lack rows that it acknowledged, and a comparison would take that for
     * proof that the source has none.
     */
    public static void start(BulkPort port, ChangeRecorder changes, StatusGossip status) {
        new FreeSpaceGossip().start();
        BackgroundBudget.NODE.start();
        StorageService.instance.addPreShutdownHook(BackgroundBudget.NODE::lift);
        port.server().hangUpWhile(DiskWatchdog.NODE::isStalled);
        port.server().serve(BulkNode.class, new BulkService(port.server().port(), port.access(), changes, status));
    }

    @Override
    public List<RpcAddress> neighbours() {
        return site.nodes();
    }

    @Override
    public List<NodeStatus> ringStatus() {
        return status.ring();
    }

    @Override
    public RangeOwnership locate(StorageRef ref, HashRange range) {
        return site.locate(RowTable.of(ref.keyspace()), ref.storage(), range);
    }

    @Override
    public List<LocalRow> get(List<RowRef> keys) {
        return pointReads.get(keys);
    }

    @Override
    public Sample sample(StorageRef ref, HashRange range) {
        return LocalScanner.ask(site, ref, List.of(range), scans -> scans.sample(range));
    }

    @Override
    public RowPage page(StorageRef ref, HashRange range, int limit) {
        return LocalScanner.ask(site, ref, List.of(range), scans -> scans.page(range, limit));
    }

    @Override
    public List<Digest> digest(StorageRef ref, List<HashRange> buckets) {
        return LocalScanner.ask(site, ref, buckets, scans -> scans.digest(buckets));
    }

    @Override
    public List<List<Digest>> recall(StorageRef ref, List<HashRange> buckets) {
        return LocalScanner.ask(site, ref, buckets, scans -> {
            List<List<Digest>> known = changes.recall(scans.table().store(), ref.storage(), buckets);
            LocalScanner.syncWhatWasSeen();
            return known;
        });
    }

    @Override
    public List<List<Stamp>> listRows(StorageRef ref, List<HashRange> buckets) {
        return LocalScanner.ask(site, ref, buckets, scans -> scans.stamps(buckets));
    }

    @Override
    public ReadPosition read(StorageRef ref, List<HashRange> ranges, ReusableBuffer into) {
        ReadPosition reached = reader.readLocal(ref, ranges, into, BackgroundBudget.PIECE_BYTES);
        BackgroundBudget.NODE.admit(into.size());
        return reached;
    }

    @Override
    public List<Option> prepare(StorageRef ref, List<HashRange> ranges, long bytes) {
        RowTable table = RowTable.of(ref.keyspace());
        site.requireReplica(table, ref.storage(), ranges);
        requireRoom(ref, ranges, bytes);
        return table.compression();
    }

    private void requireRoom(StorageRef ref, List<HashRange> ranges, long bytes) {
        lackOfRoom(ref, ranges, bytes).ifPresent(why -> {
            throw new Unavailable(why);
        });
    }

    @Override
    public Tally load(Load load) {
        return loader.load(load);
    }

    @Override
    public Tally loadSmall(SmallLoad load) {
        requireRoom(load.to(), List.of(load.range()), load.expectedBytes());
        return smallLoader.load(RowTable.of(load.to().keyspace()), load);
    }

    @Override
    public void write(byte[] mutations, long checksum) {
        DataDisks.unchecked(() -> MemtableLoader.take(mutations, checksum));
    }

    @Override
    public void adopt(OfferedSSTable shipment) {
        ColumnFamilyStore store = RowTable.of(shipment.to().keyspace()).store();
        DataDisks.unchecked(() -> {
            try (StagedSSTable staged = StagedSSTable.emptyFor(store, shipment)) {
                staged.take(shipment, dialer.dial(BulkNode.class, shipment.writer()));
                staged.unpack(shipment, changes.digests());
            }
        });
    }

    @Override
    public void fetch(String shipmentId, long offset, ReusableBuffer into) {
        DataDisks.unchecked(() -> replicator.give(shipmentId, offset, into));
        BackgroundBudget.NODE.admit(into.size());
    }

    @Override
    public Mark mark(String keyspace) {
        return changes.mark(RowTable.of(keyspace).store());
    }

    @Override
    public long diskId() {
        return changes.diskId();
    }

    @Override
    public List<ChangePage> changes(String keyspace, String storageId, Mark from, int limit) {
        return changes.read(RowTable.of(keyspace).store(), storageId, from, limit).stream()
                .toList();
    }

    @Override
    public List<ShardOwners> owners(String keyspace, List<ShardKeys> shards) {
        RowTable table = RowTable.of(keyspace);
        return shards.stream()
                .map(shard -> site.holders(table, table.partition(shard).getToken()))
                .toList();
    }

    @Override
    public List<List<Stamp>> showRows(String keyspace, List<ShardKeys> shards) {
        return asReplica(keyspace, shards, any -> true, pusher -> pusher.versions(shards));
    }

    @Override
    public List<List<Stamp>> pushRows(String keyspace, List<ShardKeys> shards) {
        return asReplica(keyspace, shards, any -> true, pusher -> pusher.push(shards));
    }

    @Override
    public List<List<Stamp>> versionsFor(String other, String keyspace, List<ShardKeys> shards) {
        return asReplica(keyspace, shards, other::equals, pusher -> pusher.versions(shards));
    }

    @Override
    public List<List<Stamp>> pushTo(String other, String keyspace, List<ShardKeys> shards) {
        return asReplica(keyspace, shards, other::equals, pusher -> pusher.push(shards));
    }

    private <T> T asReplica(
            String keyspace, List<ShardKeys> shards, Predicate<String> toSites, Function<RowPusher, T> work) {
        T answer = work.apply(new RowPusher(RowTable.of(keyspace), toSites, CallPriority.current()));
        // Afterwards, since a node drops a shard's rows only once it knows that it no longer holds the shard.
        if (!owners(keyspace, shards).stream().allMatch(it -> it.replicas().contains(site.self()))) {
            throw new Unavailable("it is not a replica of all the shards that it was asked about");
        }
        return answer;
    }

    @Override
    public Disk disk(String keyspace) {
        return DataDisks.of(RowTable.of(keyspace).store());
    }

    @Override
    public List<Footprint> measure(StorageRef ref, List<HashRange> ranges) {
        StorageSizes footprints = new StorageSizes(RowTable.of(ref.keyspace()), ref.storage());
        return ranges.stream().map(footprints::of).toList();
    }

    @Override
    public String lackOfRoom(StorageRef ref, HashRange range, long bytes) {
        return lackOfRoom(ref, List.of(range), bytes).orElse("");
    }

    private Optional<String> lackOfRoom(StorageRef ref, List<HashRange> ranges, long bytes) {
        return FreeSpaceGossip.objection(site.allReplicas(RowTable.of(ref.keyspace()), ref.storage(), ranges), bytes);
    }

    @Override
    public NodeLoad follow(BackgroundPolicy policy) {
        return BackgroundBudget.NODE.follow(policy, status.ownName());
    }

    @Override
    public void admit(long rows, long bytes) {
        BackgroundBudget.NODE.admit(CallPriority.current(), bytes, rows * NANOS_PER_STATEMENT_ROW);
    }

    @Override
    public void quiesce(String keyspace) {
        RowTable.of(keyspace).store().forceBlockingFlush(ColumnFamilyStore.FlushReason.USER_FORCED);
        long start = System.nanoTime();
        while (status.pendingCompactions() > 0) {
            if (System.nanoTime() - start > LONGEST_QUIESCE.toNanos()) {
                throw new Unavailable("it is still compacting");
            }
            LockSupport.parkNanos(POLL.toNanos());
        }
    }
}
