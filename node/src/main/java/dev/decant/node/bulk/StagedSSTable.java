package dev.decant.node.bulk;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import dev.decant.bulk.BulkNode;
import dev.decant.bulk.BulkNode.OfferedSSTable;
import dev.decant.bulk.BulkNode.Part;
import dev.decant.bulk.BulkNode.RowDigests;
import dev.decant.bulk.BulkNode.StorageRef;
import dev.decant.bulk.wire.ReusableBuffer;
import dev.decant.bulk.wire.RpcAddress;
import dev.decant.node.admission.BackgroundBudget;
import dev.decant.node.integrity.WrittenChecksums;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import java.util.zip.CRC32;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.db.DecoratedKey;
import org.apache.cassandra.db.DeletionTime;
import org.apache.cassandra.db.SerializationHeader;
import org.apache.cassandra.db.compaction.OperationType;
import org.apache.cassandra.db.lifecycle.LifecycleNewTracker;
import org.apache.cassandra.db.rows.AbstractUnfilteredRowIterator;
import org.apache.cassandra.db.rows.EncodingStats;
import org.apache.cassandra.db.rows.Row;
import org.apache.cassandra.db.rows.Rows;
import org.apache.cassandra.db.rows.Unfiltered;
import org.apache.cassandra.io.sstable.Component;
import org.apache.cassandra.io.sstable.Descriptor;
import org.apache.cassandra.io.sstable.SSTable;
import org.apache.cassandra.io.sstable.SSTableMultiWriter;
import org.apache.cassandra.io.sstable.SimpleSSTableMultiWriter;
import org.apache.cassandra.io.sstable.format.SSTableFormat.Components;
import org.apache.cassandra.io.sstable.format.SSTableReader;
import org.apache.cassandra.io.sstable.format.Version;
import org.apache.cassandra.io.util.File;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.schema.TableMetadataRef;
import org.apache.cassandra.service.ActiveRepairService;
import org.apache.cassandra.utils.ByteBufferUtil;
import org.apache.cassandra.utils.Throwables;

/**
 * One SSTable that is not yet part of its table, in a folder of its own. The folder lies in the table's temporary one,
 * which Cassandra empties when it starts, so a crash leaves nothing behind.
 */
final class StagedSSTable implements AutoCloseable {
    /** Nothing in a staged file needs a transaction log. */
    private static final LifecycleNewTracker UNTRACKED = new LifecycleNewTracker() {
        @Override
        public void trackNew(SSTable table) {}

        @Override
        public void untrackNew(SSTable table) {}

        @Override
        public OperationType opType() {
            return OperationType.STREAM;
        }
    };

    private final String id = UUID.randomUUID().toString();
    private final ColumnFamilyStore store;
    private final DiskSpace.Reservation room;
    private final Descriptor descriptor;
    private final Set<Component> components = new HashSet<>();
    private final List<Part> parts = new ArrayList<>();

    private StagedSSTable(ColumnFamilyStore store, Version version, long bytes) throws IOException {
        this.store = store;
        room = DataDisks.reserveForMove(bytes);
        try {
            File folder = new File(store.getDirectories().getTemporaryWriteableDirectoryAsFile(bytes), id);
            Files.createDirectories(folder.toPath());
            descriptor = store.newSSTableDescriptor(folder, version);
        } catch (IOException | RuntimeException | Error e) {
            room.close();
            throw e;
        }
    }

    static StagedSSTable empty(ColumnFamilyStore store, long expectedBytes) throws IOException {
        return new StagedSSTable(
                store, DatabaseDescriptor.getSelectedSSTableFormat().getLatestVersion(), expectedBytes);
    }

    static StagedSSTable emptyFor(ColumnFamilyStore store, OfferedSSTable shipment) throws IOException {
        Version version = requireNonNull(DatabaseDescriptor.getSSTableFormats().get(shipment.format()))
                .getVersion(shipment.version());
        return new StagedSSTable(
                store, version, shipment.parts().stream().mapToLong(Part::bytes).sum());
    }

    /** Writes the file, unless there is no row. */
    boolean fill(TableMetadata table, SortedMap<DecoratedKey, Iterable<Row>> partitions) {
        try (room;
                SSTableMultiWriter writer = writer(table, partitions.size())) {
            long[] spent = {0};
            Runnable keepRoom = () -> {
                if (writer.getOnDiskBytesWritten() - spent[0] > BackgroundBudget.PIECE_BYTES) {
                    room.spend(writer.getOnDiskBytesWritten() - spent[0]);
                    spent[0] = writer.getOnDiskBytesWritten();
                }
            };
            partitions.forEach((key, rows) -> writer.append(new Partition(table, key, rows.iterator(), keepRoom)));
            if (writer.getBytesWritten() == 0) {
                return false;
            }
            writer.setOpenResult(false).prepareToCommit();
            Throwables.maybeFail(writer.commit(null));
            return true;
        }
    }

    private SSTableMultiWriter writer(TableMetadata table, int partitions) {
        SerializationHeader header =
                new SerializationHeader(true, table, table.regularAndStaticColumns(), EncodingStats.NO_STATS);
        return SimpleSSTableMultiWriter.create(
                descriptor,
                partitions,
                ActiveRepairService.UNREPAIRED_SSTABLE,
                null,
                false,
                TableMetadataRef.forOfflineTools(table),
                null,
                0,
                header,
                List.of(),
                UNTRACKED,
                store);
    }

    /** Describes what the writer wrote. */
    OfferedSSTable seal(RpcAddress self, StorageRef to, List<RowDigests> digests) throws IOException {
        components.addAll(descriptor.discoverComponents());
        for (Component component : components) {
            parts.add(new Part(component.name(), Files.size(path(component)), checksum(component)));
        }
        // Last, so that it speaks for the bytes that those checksums were taken from.
        WrittenChecksums.verify(descriptor);
        return new OfferedSSTable(
                self, id, to, descriptor.getFormat().name(), descriptor.version.version, parts, digests);
    }

    /** That of the data was worked out as it was written. */
    private long checksum(Component component) throws IOException {
        if (component.equals(Components.DATA)) {
            return Long.parseLong(Files.readString(path(Components.DIGEST)));
        }
        CRC32 crc = new CRC32();
        crc.update(Files.readAllBytes(path(component)));
        return crc.getValue();
    }

    private static void require(Part part, long checksum) throws IOException {
        if (checksum != part.checksum()) {
            throw new IOException(part.name() + " of a load has changed since it was written");
        }
    }

    /** The parts go as if they were one file, since most are far smaller than a piece. */
    void give(long offset, ReusableBuffer into) throws IOException {
        long start = 0;
        for (Part part : parts) {
            long at = offset + into.size() - start;
            int bytes = (int) Math.min(BackgroundBudget.PIECE_BYTES - into.size(), part.bytes() - at);
            if (at >= 0 && bytes > 0) {
                try (FileChannel file = FileChannel.open(path(component(part.name())))) {
                    ByteBuffer room = into.room(bytes);
                    room.position(room.position() + Math.max(0, file.read(room.slice(room.position(), bytes), at)));
                }
            }
            start += part.bytes();
        }
    }

    void take(OfferedSSTable shipment, BulkNode writer) throws IOException {
        ReusableBuffer piece = new ReusableBuffer();
        ByteBuffer unwritten = piece.contents();
        long fetched = 0;
        for (Part part : shipment.parts()) {
            Component component = component(part.name());
            components.add(component);
            parts.add(part);
            CRC32 crc = new CRC32();
            try (FileChannel file = FileChannel.open(path(component), CREATE_NEW, WRITE)) {
                for (long left = part.bytes(); left > 0; ) {
                    if (!unwritten.hasRemaining()) {
                        unwritten = fetch(shipment, writer, fetched, piece);
                        fetched += piece.size();
                    }
                    ByteBuffer bytes = ByteBufferUtil.readBytes(unwritten, (int) Math.min(left, unwritten.remaining()));
                    left -= bytes.remaining();
                    crc.update(bytes.duplicate());
                    while (bytes.hasRemaining()) {
                        file.write(bytes);
                    }
                }
            }
            require(part, crc.getValue());
        }
    }

    private ByteBuffer fetch(OfferedSSTable shipment, BulkNode writer, long offset, ReusableBuffer piece)
            throws IOException {
        writer.fetch(shipment.id(), offset, piece);
        if (piece.size() == 0) {
            throw new IOException("the files of a load end at " + offset);
        }
        BackgroundBudget.NODE.admit(piece.size());
        room.spend(piece.size());
        return piece.contents();
    }

    /** Makes the file part of the table, and keeps its digests for the comparison that follows a load. */
    void unpack(OfferedSSTable shipment, DigestCache digests) throws IOException {
        DigestCache.Watch watch = digests.watch(shipment.to().storage());
        boolean isKnown = watch.excludeEarlierRows(RowTable.of(store.getKeyspaceName()), shipment.digests());
        Descriptor live = unpack();
        if (isKnown) {
            watch.remember(shipment.digests(), live.id.toString());
        }
    }

    /**
     * Makes the file part of the table, for good before any read can see it. Its data goes last: at start Cassandra
     * removes an SSTable that has none, but stops at one that has data and lacks something else.
     */
    private Descriptor unpack() throws IOException {
        requireUnchanged();
        File home = descriptor.directory.parent().parent();
        Descriptor live = store.newSSTableDescriptor(home, descriptor.version);
        for (Component component : components) {
            sync(path(component));
            if (!component.equals(Components.DATA)) {
                Files.createLink(live.fileFor(component).toPath(), path(component));
            }
        }
        sync(home.toPath());
        Files.createLink(live.fileFor(Components.DATA).toPath(), path(Components.DATA));
        sync(home.toPath());
        store.addSSTable(open(live));
        return live;
    }

    private SSTableReader open(Descriptor live) throws IOException {
        SSTableReader reader = SSTableReader.open(store, live, components, store.metadata);
        try {
            WrittenChecksums.protect(reader);
            // Again, since the table has only now read these files, and taken its own checksums from them.
            requireUnchanged();
            return reader;
        } catch (IOException changed) {
            reader.selfRef().release();
            live.getFormat().delete(live);
            throw changed;
        }
    }

    private void requireUnchanged() throws IOException {
        for (Part part : parts) {
            require(part, checksum(component(part.name())));
        }
    }

    private Component component(String name) throws IOException {
        Component component = Component.parse(name, descriptor.getFormat());
        if (component.type.equals(Components.Types.CUSTOM)) {
            throw new IOException("not a part of an SSTable: " + name);
        }
        return component;
    }

    private Path path(Component component) {
        return descriptor.fileFor(component).toPath();
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            file.force(true);
        }
    }

    @Override
    public void close() {
        room.close();
        descriptor.directory.deleteRecursive();
    }

    private static final class Partition extends AbstractUnfilteredRowIterator {
        private final Iterator<Row> rows;
        private final Runnable beforeRow;

        Partition(TableMetadata table, DecoratedKey key, Iterator<Row> rows, Runnable beforeRow) {
            super(
                    table,
                    key,
                    DeletionTime.LIVE,
                    table.regularAndStaticColumns(),
                    Rows.EMPTY_STATIC_ROW,
                    false,
                    EncodingStats.NO_STATS);
            this.rows = rows;
            this.beforeRow = beforeRow;
        }

        @Override
        protected Unfiltered computeNext() {
            beforeRow.run();
            return rows.hasNext() ? rows.next() : endOfData();
        }
    }
}
