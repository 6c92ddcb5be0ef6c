package dev.decant.node.bulk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.bulk.BulkNode.Digest;
import dev.decant.bulk.BulkNode.ReadPosition;
import dev.decant.bulk.BulkNode.Sample;
import dev.decant.bulk.BulkNode.Stamp;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.BulkNode.Tally;
import dev.decant.bulk.RangeLists;
import dev.decant.bulk.wire.BadChecksum;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.cassandra.config.Config.CommitLogSync;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.io.sstable.CorruptSSTableException;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.JVMStabilityInspector;

/** What this node can tell about its own rows of one storage. */
record LocalScanner(RowTable table, Storage storage) {
    private static final int SAMPLE_ROWS = 64;

    /** Fails unless this node is a replica of the ranges. */
    static <T> T ask(LocalRingView site, StorageRef ref, List<HashRange> ranges, Function<LocalScanner, T> question) {
        RowTable table = RowTable.of(ref.keyspace());
        try {
            T answer = question.apply(new LocalScanner(table, ref.storage()));
            // Afterwards, since a node drops a shard's rows only once it knows that it no longer holds the shard.
            site.requireReplica(table, ref.storage(), ranges);
            return answer;
        } catch (CorruptSSTableException damage) {
            JVMStabilityInspector.inspectThrowable(damage);
            throw damage;
        }
    }

    Sample sample(HashRange range) {
        Counter counter = new Counter() {
            @Override
            public boolean hasEnough() {
                return rows >= SAMPLE_ROWS || bytes >= BackgroundBudget.PIECE_BYTES;
            }
        };
        long end = table.scan(storage, range, counter);
        long shardBytes = new StorageSizes(table, storage)
                .inFiles(storage.shardOf(range.from()))
                .bytes();
        return new Sample(counter.tally(), end, shardBytes);
    }

    RowPage page(HashRange range, int limit) {
        List<Row> found = new ArrayList<>();
        long end = table.scan(storage, range, new Counter() {
            @Override
            public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
                super.row(hash, key, micros, cell);
                found.add(new Row(key(hash, key), micros, ByteBufferUtil.getArray(cell)));
            }

            @Override
            public boolean hasEnough() {
                return rows >= limit || bytes >= RowTable.SCAN_BYTES;
            }
        });
        return new RowPage(found, end);
    }

    List<Digest> digest(List<HashRange> buckets) {
        return byBucket(buckets, DigestBuilder::new).stream()
                .map(DigestBuilder::digest)
                .toList();
    }

    List<List<Stamp>> stamps(List<HashRange> buckets) {
        return byBucket(buckets, Lister::new).stream().map(Lister::stamps).toList();
    }

    /** The rows' digests are kept for the comparison that follows the load. */
    ReadPosition read(List<HashRange> ranges, ReusableBuffer page, int pageBytes, DigestCache digests) {
        DigestCache.Watch watch = digests.watch(storage);
        DigestRecorder recorder = new DigestRecorder();
        RowTable.Visitor filler = new RowTable.Visitor() {
            @Override
            public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
                requireIntact(storage, hash, key, micros, cell);
                recorder.row(hash, key, micros, cell);
                SourceRowStream.put(page, hash, key, micros, cell);
            }

            @Override
            public boolean hasEnough() {
                return page.size() >= pageBytes;
            }
        };
        int whole = 0;
        long end = 0;
        for (HashRange range : ranges) {
            recorder.begin(range.from());
            end = table.scan(storage, range, filler);
            recorder.end(end);
            if (end < range.to()) {
                break;
            }
            whole++;
        }
        watch.remember(recorder.blocks(), null);
        return new ReadPosition(whole, end);
    }

    /** Shows each bucket's rows to a visitor of its own. They are all intact, and on disk once this returns. */
    private <V extends RowTable.Visitor> List<V> byBucket(List<HashRange> buckets, Supplier<V> newVisitor) {
        List<V> visitors = buckets.stream().map(bucket -> newVisitor.get()).toList();
        RowTable.Visitor dealer = new RowTable.Visitor() {
            private int bucket;

            @Override
            public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
                requireIntact(storage, hash, key, micros, cell);
                while (hash >= buckets.get(bucket).to()) {
                    bucket++;
                }
                visitors.get(bucket).row(hash, key, micros, cell);
            }
        };
        for (HashRange range : RangeLists.joined(buckets)) {
            BackgroundBudget.NODE.admit(0);
            table.scan(storage, range, dealer);
        }
        syncWhatWasSeen();
        return visitors;
    }

    /** In the other modes a write enters the memtable only after its commit log entry has been synced. */
    static void syncWhatWasSeen() {
        if (DatabaseDescriptor.getCommitLogSync() == CommitLogSync.periodic) {
            DataDisks.unchecked(() -> CommitLog.instance.sync(true));
        }
    }

    static void requireIntact(Storage storage, long hash, ByteBuffer key, long micros, ByteBuffer cell) {
        if (!Row.isIntact(hash, key, micros, cell)) {
            throw new BadChecksum(storage, key(hash, key));
        }
    }

    private static Key key(long hash, ByteBuffer key) {
        return new Key(hash, UTF_8.decode(key.duplicate()).toString());
    }

    static class Counter implements RowTable.Visitor {
        long rows;
        long bytes;

        @Override
        public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
            rows++;
            bytes += DigestRecorder.size(key, cell);
        }

        Tally tally() {
            return new Tally(rows, bytes);
        }
    }

    private static final class DigestBuilder extends Counter {
        private long sum;

        @Override
        public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
            super.row(hash, key, micros, cell);
            sum += DigestRecorder.digest(hash, micros, cell);
        }

        Digest digest() {
            return new Digest(tally(), sum);
        }
    }

    private record Lister(List<Stamp> stamps) implements RowTable.Visitor {
        Lister() {
            this(new ArrayList<>());
        }

        @Override
        public void row(long hash, ByteBuffer key, long micros, ByteBuffer cell) {
            stamps.add(Stamp.of(key(hash, key), micros, cell));
        }
    }
}
