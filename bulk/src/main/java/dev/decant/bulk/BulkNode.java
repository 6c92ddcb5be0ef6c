package dev.decant.bulk;

import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.protocol.port.BulkTransfer.Disk;
import dev.decant.protocol.port.BulkTransfer.Footprint;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.NodeLoad;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowPage;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * What one storage node does for servers and movers, and for the other nodes of its site. Every call may be repeated.
 *
 * <p>A call about rows sees only that node's own disk and memory, deletion markers included. It is refused unless the
 * node has caught up and is a replica of every shard that the call touches.
 */
public interface BulkNode {
    /** A storage, and the keyspace that holds it. */
    record StorageRef(String keyspace, Storage storage) {}

    /** One key, for a caller that takes so many replicas for a quorum of the site. */
    record RowRef(StorageRef in, Key key, int quorum) {}

    /**
     * What one replica has of a key. No cell is empty, so an empty one stands for no row, or for one that is withheld.
     *
     * @param withheldBytes 0, or the size of a cell that is too large, or not as Decant writes them
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared, and copying each cell would cost
    record LocalRow(long micros, byte[] cell, int withheldBytes) {
        /** Each connection keeps a buffer as large as its largest answer, and a node has some from every server. */
        public static final int MAX_BYTES = 16 << 10;

        public static final LocalRow ABSENT = new LocalRow(0, new byte[0], 0);

        public static LocalRow withheld(int bytes) {
            return new LocalRow(0, new byte[0], Math.max(1, bytes));
        }

        public boolean isWithheld() {
            return withheldBytes > 0;
        }

        public Optional<Row> row(Key key) {
            return cell.length == 0 ? Optional.empty() : Optional.of(new Row(key, micros, cell));
        }
    }

    /** How many rows, and their logical size. */
    record Tally(long rows, long bytes) {
        public static final Tally NONE = new Tally(0, 0);

        private static final int LEAST_ROW_BYTES = 256;

        /** About how much work and memory the rows take, in bytes: however small, a row is not free. */
        public long weight() {
            return Math.max(bytes, rows * LEAST_ROW_BYTES);
        }

        public Tally plus(Tally other) {
            return new Tally(rows + other.rows, bytes + other.bytes);
        }
    }

    /** The first few rows of a range lie below the hash {@code end}, and the files hold so much of its first shard. */
    record Sample(Tally tally, long end, long shardBytes) {}

    /** Equal for two replicas just when they hold the same versions of the same keys. */
    record Digest(Tally tally, long sum) {
        public static final Digest NONE = new Digest(Tally.NONE, 0);

        public Digest plus(Digest other) {
            return new Digest(tally.plus(other.tally), sum + other.sum);
        }
    }

    /** The digests of all rows in a range, one by one, as a load noted them. */
    @SuppressWarnings("ArrayRecordComponent") // never compared
    record RowDigests(HashRange range, byte[] rows) {}

    /** Which of a key's rows a node holds. */
    record Stamp(Key key, Version version, int checksum) {
        /** As the store orders one key's cells. Restores can give two texts one version, and then the checksum decides. */
        public static final Comparator<Stamp> ORDER =
                Comparator.comparing(Stamp::version).thenComparing(Stamp::checksum, Integer::compareUnsigned);

        /** The buffer's position stays as it is. A cell that is too short for a field has 0 there. */
        public static Stamp of(Key key, long micros, ByteBuffer cell) {
            long tag = cell.remaining() < Long.BYTES ? 0 : cell.getLong(cell.position());
            int checksum = cell.remaining() < Row.HEADER_BYTES ? 0 : cell.getInt(cell.position() + Long.BYTES);
            return new Stamp(key, new Version(micros, tag), checksum);
        }

        /** The hashes of those wanted keys that are missing from the others, or older there. */
        public static List<Long> hashesLackingIn(List<Stamp> had, List<Stamp> wanted) {
            Map<Key, Stamp> held = had.stream().collect(Collectors.toMap(Stamp::key, it -> it));
            return wanted.stream()
                    .filter(it -> !held.containsKey(it.key) || ORDER.compare(it, held.get(it.key)) > 0)
                    .map(it -> it.key.hash())
                    .distinct()
                    .toList();
        }
    }

    /** A read got through this many whole ranges, and through the next one up to the hash {@code end}. */
    record ReadPosition(int ranges, long end) {}

    /** Says to copy ranges of a source, which lies as {@code sources} says, to replicas that all hold those ranges. */
    record Load(
            StorageRef from,
            RangeOwnership sources,
            StorageRef to,
            List<HashRange> ranges,
            ShardOwners targets,
            long expectedBytes) {}

    /** Says to copy a range to all its replicas in this site, without making a file. */
    record SmallLoad(StorageRef from, RangeOwnership sources, StorageRef to, HashRange range, long expectedBytes) {}

    /** One of a table's compression options, as its schema has them. */
    record Option(String name, String value) {}

    /** One SSTable that waits on the node that wrote it. */
    record OfferedSSTable(
            RpcAddress writer,
            String id,
            StorageRef to,
            String format,
            String version,
            List<Part> parts,
            List<RowDigests> digests) {
        /** For one that waits long: they take memory, and the comparison will not wait. */
        public OfferedSSTable withoutDigests() {
            return new OfferedSSTable(writer, id, to, format, version, parts, List.of());
        }
    }

    /** One component of it, with the CRC-32 that it had when it was written. */
    record Part(String name, long bytes, long checksum) {}

    /** Part of a change log, after which {@code unread} entries remained. */
    record ChangePage(List<LoggedChange> changes, Mark next, long unread) {}

    /** Some hashes of one shard, ascending. */
    record ShardKeys(String storageId, int shard, List<Long> hashes) {
        /** They are read in one go, and each may be a document of the largest size. */
        public static final int MOST = 64;

        public ShardKeys only(List<Long> some) {
            return new ShardKeys(storageId, shard, some);
        }
    }

    /** A prepared read of rows whose CQL custom payload has this key repairs no replica. Stock nodes pass over it. */
    String WITHOUT_READ_REPAIR = "decant-without-read-repair";

    /** In the place of a storage's id. */
    String EVERY_STORAGE = "";

    /** This site's nodes of the ring, this one included. */
    List<RpcAddress> neighbours();

    /** The ring's nodes in every site, each site's in the order of their tokens. */
    List<NodeStatus> ringStatus();

    /** Who in this site holds the start of the range, and as much of the rest as fits in one answer. */
    RangeOwnership locate(StorageRef ref, HashRange range);

    /** A client waits for this, so it is no background work. It is refused if the site's quorum is larger than a key says. */
    List<LocalRow> get(List<RowRef> keys);

    Sample sample(StorageRef ref, HashRange range);

    /** The rows at the start of the range, whatever their checksums: at most about so many, and fewer if they are large. */
    RowPage page(StorageRef ref, HashRange range, int limit);

    /** One digest for each of the ascending buckets, of rows that are on disk and whose checksums are good. */
    List<Digest> digest(StorageRef ref, List<HashRange> buckets);

    /**
     * What {@link #digest} would say of each bucket, if this node knows it from a load without reading the rows again, and
     * else nothing.
     */
    List<List<Digest>> recall(StorageRef ref, List<HashRange> buckets);

    /** Like {@link #digest}, but row by row. */
    List<List<Stamp>> listRows(StorageRef ref, List<HashRange> buckets);

    /** Puts a page of rows into the buffer, range by range in the order given. */
    ReadPosition read(StorageRef ref, List<HashRange> ranges, ReusableBuffer into);

    /** Refuses unless every replica of the ranges has room. Otherwise says how to compress a file for them. */
    List<Option> prepare(StorageRef ref, List<HashRange> ranges, long bytes);

    /**
     * Reads the rows from their source, writes them as an SSTable, and has the target's replicas adopt that file. This
     * node may be a replica of either storage.
     */
    Tally load(Load load);

    /** Reads the rows from their source, and has each replica {@link #write} its own. Any node of the target's ring can. */
    Tally loadSmall(SmallLoad load);

    /** Puts mutations of a small load, with this CRC-32C, into this node's commit log and memtable, and no other's. */
    void write(byte[] mutations, long checksum);

    /** Fetches the shipment and makes it part of this node's table. */
    void adopt(OfferedSSTable shipment);

    /** Puts the next piece of a shipment, whose parts follow each other, into the buffer. */
    void fetch(String shipmentId, long offset, ReusableBuffer into);

    /** Where this node's change log ends now. */
    Mark mark(String keyspace);

    /** See {@link dev.decant.protocol.port.ChangeLog#diskId}. */
    long diskId();

    /** One page, or none if the mark is unknown. The contract is {@link dev.decant.protocol.port.ChangeLog}'s. */
    List<ChangePage> changes(String keyspace, String storageId, Mark from, int limit);

    /** Who in this site holds each of the shards. */
    List<ShardOwners> owners(String keyspace, List<ShardKeys> shards);

    /** For each shard, the versions of this node's rows with those hashes. Refused while a site could take no push. */
    List<List<Stamp>> showRows(String keyspace, List<ShardKeys> shards);

    /** Like {@link #showRows}, and a quorum of every other site then has those versions or later ones. */
    List<List<Stamp>> pushRows(String keyspace, List<ShardKeys> shards);

    /** Like {@link #showRows}, where only that site has to be able to take a push. */
    List<List<Stamp>> versionsFor(String site, String keyspace, List<ShardKeys> shards);

    /** Like {@link #pushRows}, to that site alone. */
    List<List<Stamp>> pushTo(String site, String keyspace, List<ShardKeys> shards);

    Disk disk(String keyspace);

    /** For each range, of the whole shards that it touches. */
    List<Footprint> measure(StorageRef ref, List<HashRange> ranges);

    /** Why a replica of the range, in any site, cannot take so many more bytes of a move; empty if none is known. */
    String lackOfRoom(StorageRef ref, HashRange range, long bytes);

    /** Takes what is newer in the policy, and says how busy the node is. */
    NodeLoad follow(BackgroundPolicy policy);

    /** Returns when this node's budget has room for so much work, which the caller will then do through CQL. */
    void admit(long rows, long bytes);

    /** Writes out what is in memory, and returns once no compaction is running or due. */
    void quiesce(String keyspace);
}
