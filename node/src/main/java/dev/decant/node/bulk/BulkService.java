package dev.decant.node.bulk;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.Layout;
import dev.decant.bulk.Nodes;
import dev.decant.bulk.wire.Access;
import dev.decant.bulk.wire.Address;
import dev.decant.bulk.wire.Dialer;
import dev.decant.bulk.wire.Listener;
import dev.decant.bulk.wire.Parcel;
import dev.decant.core.port.Bulk.Disk;
import dev.decant.core.port.Bulk.Footprint;
import dev.decant.core.port.ChangeLog.Mark;
import dev.decant.core.port.Unavailable;
import dev.decant.core.row.Span;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.config.EncryptionOptions;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.compaction.CompactionManager;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.security.SSLFactory;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** This node's answers to bulk calls: who may ask what, and on which threads the work is done. */
public final class BulkService implements BulkNode {
    private static final Duration LONGEST_QUIESCE = Duration.ofSeconds(100);
    private static final Duration POLL = Duration.ofMillis(50);

    private final Site site;
    private final ChangeRecorder changes;
    private final Dialer dialer;
    private final Courier courier;
    private final Loader loader;
    private final Map<ColumnFamilyStore, Reclaimer> reclaimers = new ConcurrentHashMap<>();

    // Apart, because a writer waits for a reader, which may be on the same node.
    private final Background readers = new Background("bulk-read", FBUtilities.getAvailableProcessors());
    private final Background writers = new Background("bulk-write", FBUtilities.getAvailableProcessors());
    private final Background takers = new Background("bulk-take", 2 * FBUtilities.getAvailableProcessors());

    private BulkService(int port, Access access, ChangeRecorder changes) {
        this.changes = changes;
        site = new Site(port);
        dialer = new Dialer(access, () -> {});
        Nodes nodes = new Nodes(address -> dialer.dial(BulkNode.class, address));
        courier = new Courier(site, nodes);
        loader = new Loader(nodes, courier, writers);
    }

    /**
     * Listens where the node listens for CQL, and with the same TLS. Only once the node has caught up: until then it
     * may lack rows that it acknowledged, and a comparison would take that for proof that the source has none.
     */
    public static void start(int port, List<String> secrets, ChangeRecorder changes) throws IOException {
        EncryptionOptions encryption = DatabaseDescriptor.getNativeProtocolEncryptionOptions();
        Optional<SSLContext> tls =
                encryption.getEnabled() ? Optional.of(SSLFactory.createSSLContext(encryption, true)) : Optional.empty();
        Access access = new Access(secrets, tls);
        InetSocketAddress address = new InetSocketAddress(DatabaseDescriptor.getRpcAddress(), port);
        PatientCompaction.useForAll();
        LogSegments.tend();
        new RoomGossip().start();
        new Listener(address, access, BulkNode.class, new BulkService(port, access, changes));
    }

    @Override
    public List<Address> neighbours() {
        return site.nodes();
    }

    @Override
    public Layout locate(Shelf shelf, Span span) {
        return site.locate(RowTable.of(shelf.keyspace()), shelf.storage(), span);
    }

    @Override
    public Sample sample(Shelf shelf, Span span) {
        return scan(shelf, List.of(span), scans -> scans.sample(span));
    }

    @Override
    public List<Digest> digest(Shelf shelf, List<Span> buckets) {
        return scan(shelf, buckets, scans -> scans.digest(buckets));
    }

    @Override
    public List<List<Stamp>> stamps(Shelf shelf, List<Span> buckets) {
        return scan(shelf, buckets, scans -> scans.stamps(buckets));
    }

    @Override
    public Bookmark read(Shelf shelf, List<Span> spans, Parcel into) {
        return scan(shelf, spans, scans -> scans.read(spans, into));
    }

    private <T> T scan(Shelf shelf, List<Span> spans, Function<Scans, T> question) {
        RowTable table = RowTable.of(shelf.keyspace());
        try {
            T answer = readers.call(() -> question.apply(new Scans(table, shelf.storage())));
            // Afterwards, since a node drops a shard's rows only once it knows that it no longer holds the shard.
            site.requireReplica(table, shelf.storage(), spans);
            return answer;
        } catch (CorruptSSTableException damage) {
            JVMStabilityInspector.inspectThrowable(damage);
            throw damage;
        }
    }

    @Override
    public Tally load(Load load) {
        RowTable table = RowTable.of(load.to().keyspace());
        site.requireReplica(table, load.to().storage(), load.spans());
        lackOfRoom(load.to(), load.spans(), load.expectedBytes()).ifPresent(why -> {
            throw new Unavailable(why);
        });
        PatientCompaction.use(table.store());
        return loader.load(table, load);
    }

    @Override
    public void adopt(Shipment shipment) {
        ColumnFamilyStore store = RowTable.of(shipment.keyspace()).store();
        PatientCompaction.use(store);
        Disks.unchecked(() -> {
            try (Crate crate = Crate.emptyFor(store, shipment)) {
                takers.run(() -> crate.take(shipment, dialer.dial(BulkNode.class, shipment.writer())));
                crate.unpack();
            }
        });
    }

    @Override
    public void fetch(String shipmentId, String part, long offset, Parcel into) {
        Disks.unchecked(() -> courier.give(shipmentId, part, offset, into));
    }

    @Override
    public Mark mark(String keyspace) {
        return changes.mark(RowTable.of(keyspace).store());
    }

    @Override
    public List<ChangePage> changes(String keyspace, String storageId, Mark from, int limit) {
        return changes.read(RowTable.of(keyspace).store(), storageId, from, limit).stream()
                .toList();
    }

    @Override
    public void reclaim(Shelf shelf) {
        ColumnFamilyStore store = RowTable.of(shelf.keyspace()).store();
        courier.forget(shelf.storage().id());
        reclaimers.computeIfAbsent(store, Reclaimer::new).ask(shelf.storage().id());
    }

    @Override
    public Disk disk(String keyspace) {
        return Disks.of(RowTable.of(keyspace).store());
    }

    @Override
    public List<Footprint> measure(Shelf shelf, List<Span> spans) {
        Footprints footprints = new Footprints(RowTable.of(shelf.keyspace()), shelf.storage());
        return readers.call(() -> spans.stream().map(footprints::of).toList());
    }

    @Override
    public String lackOfRoom(Shelf shelf, Span span, long bytes) {
        return lackOfRoom(shelf, List.of(span), bytes).orElse("");
    }

    private Optional<String> lackOfRoom(Shelf shelf, List<Span> spans, long bytes) {
        return RoomGossip.objection(site.allReplicas(RowTable.of(shelf.keyspace()), shelf.storage(), spans), bytes);
    }

    @Override
    public void quiesce(String keyspace) {
        ColumnFamilyStore store = RowTable.of(keyspace).store();
        PatientCompaction.hurryDuring(() -> {
            store.forceBlockingFlush(ColumnFamilyStore.FlushReason.USER_FORCED);
            awaitCompactions(store);
        });
    }

    private static void awaitCompactions(ColumnFamilyStore store) {
        long start = System.nanoTime();
        do {
            if (System.nanoTime() - start > LONGEST_QUIESCE.toNanos()) {
                throw new Unavailable("it is still compacting " + store.getKeyspaceName());
            }
            LockSupport.parkNanos(POLL.toNanos());
            FBUtilities.waitOnFutures(CompactionManager.instance.submitBackground(store));
        } while (!store.getTracker().getCompacting().isEmpty()
                || store.getCompactionStrategyManager().getEstimatedRemainingTasks() > 0);
    }
}
