package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.decant.node.catchup.DiskContinuityMarker;
import dev.decant.node.catchup.DiskState;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks at a node's files before Cassandra does, and leaves only those that it can start on and answer from.
 *
 * <p>The SSTables' data is read only where there is a sign of damage. Otherwise reads check it as they go.
 */
public final class DiskCheck {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCheck.class);
    private static final String SCHEMA = "data/system_schema";
    /** Keyspace, table, file. */
    private static final int TABLE_DEPTH = 3;
    /** A version, a time, a host id and a length. */
    private static final int HINTS_FIELDS_BYTES = 32;
    /** Those, their checksum, the two bytes {@code {}}, and a checksum of both. */
    private static final int HINTS_HEADER_BYTES = HINTS_FIELDS_BYTES + 10;

    private final Path dataDir;
    private final DiskContinuityMarker marker;
    private final CommitLogProgress progress;
    private final Inventory inventory;
    private final Quarantine quarantine;
    private final boolean hasPeers;

    /** @param hasPeers whether the ring has any other node, from which to get what a damaged file held */
    public DiskCheck(
            Path dataDir,
            DiskContinuityMarker marker,
            CommitLogProgress progress,
            Inventory inventory,
            boolean hasPeers) {
        this.dataDir = dataDir;
        this.marker = marker;
        this.progress = progress;
        this.inventory = inventory;
        this.quarantine = new Quarantine(dataDir);
        this.hasPeers = hasPeers;
    }

    /** Takes what the {@link DiskContinuityMarker} says of the disk, and gives that or worse. */
    public DiskState run(DiskState judged) throws IOException {
        setAsideUnreadableHints();
        restoreBlankContents();
        boolean damaged = hasDamagedCommitLog(judged)
                || lacksFiles()
                || hasShortCommitLog()
                || judged == DiskState.DAMAGED
                || hasDamagedSSTable();
        if (damaged) {
            // First, so that a start which ends halfway is not taken for one that found nothing.
            marker.markDamaged();
            inventory.replace(List.of());
            forgetUnfinishedCompactions();
            setAsideBadSSTables();
            setAsideCommitLogWithoutSchema();
            forgetTheRing();
        } else {
            finishDeletions();
        }
        forgetChecksumsOfDeletedSSTables();
        return damaged ? DiskState.DAMAGED : judged;
    }

    private void restoreBlankContents() throws IOException {
        for (SSTableFiles sstable : sstables()) {
            if (sstable.hasBlankContents()) {
                Optional<ComponentChecksums> checksums = checksumsOf(sstable);
                // First and synced, or a start that ends in between would take the new list for damage.
                if (checksums.isPresent()) {
                    checksums.get().forget(SSTableFiles.CONTENTS);
                    checksums.get().save(ComponentChecksums.fileFor(dataDir, sstable), TRUNCATE_EXISTING, SYNC);
                }
                sstable.listContents();
            }
        }
    }

    private boolean lacksFiles() throws IOException {
        refuseToReplayOnlyCopyWithPartOfSchema();
        Optional<Path> missing = inventory.missing("");
        if (missing.isPresent()) {
            LOG.error(
                    "{} is gone: what it held {}",
                    missing.get(),
                    hasPeers ? "will come from other nodes" : "is lost, since this ring has no other node");
        } else if (!inventory.isCurrent()) {
            LOG.error("The list of this disk's files is damaged, gone, or not the last that this node wrote");
        }
        return missing.isPresent() || !inventory.isCurrent();
    }

    /** The replay would drop the rows of each table that it does not know, and then delete the commit log. */
    private void refuseToReplayOnlyCopyWithPartOfSchema() throws IOException {
        Optional<Path> missing = inventory.missing(SCHEMA + "/");
        if (missing.isPresent()
                && !hasPeers
                && Files.exists(dataDir.resolve(SCHEMA))
                && !segments().isEmpty()) {
            throw new IOException(missing.get() + " is gone, and no other node has a copy."
                    + " Restore it, or delete the file inventory to do without");
        }
    }

    private boolean hasDamagedCommitLog(DiskState judged) throws IOException {
        boolean damaged = false;
        for (Path segment : segments()) {
            CommitLogCheck.Verdict verdict = CommitLogCheck.of(segment, progress::syncedBytes);
            // A loss of power tears a section, and leaves the disk unproven. On an intact one, the disk has failed.
            if (verdict == CommitLogCheck.Verdict.DAMAGED
                    || (verdict == CommitLogCheck.Verdict.TORN && judged == DiskState.INTACT)) {
                if (verdict == CommitLogCheck.Verdict.TORN
                        && CommitLogCheck.hasAllThatWasSynced(segment, progress::syncedBytes)) {
                    LOG.error("{} ends in a write that failed, and was never acknowledged", segment);
                } else {
                    requirePeers(segment + " is damaged");
                    LOG.error("{} is damaged: what cannot be replayed will come from other nodes", segment);
                }
                damaged = true;
            }
        }
        return damaged;
    }

    private boolean hasShortCommitLog() throws IOException {
        Optional<CommitLogReach> reach = CommitLogReach.read(dataDir);
        for (Path segment : segments()) {
            if (reach.isPresent() && CommitLogCheck.endsBefore(segment, reach.get())) {
                LOG.error("{} has lost writes that it had synced", segment);
                return true;
            }
        }
        return false;
    }

    private boolean hasDamagedSSTable() throws IOException {
        for (SSTableFiles sstable : sstables()) {
            Optional<ComponentChecksums> checksums = checksumsOf(sstable);
            // One that was being deleted has lost its data first.
            if (checksums.isPresent()
                    && Files.exists(sstable.file(SSTableFiles.DATA))
                    && faultIn(() -> verifyBriefly(sstable, checksums.get())).isPresent()) {
                return true;
            }
        }
        return false;
    }

    /** The data is read through only if it was written after its checksums. */
    private void verifyBriefly(SSTableFiles sstable, ComponentChecksums checksums) throws IOException {
        checksums.verify(sstable, bytes -> {});
        if (checksums.chunks().isPresent()) {
            checksums.chunks().get().verifyLast(sstable);
        }
        FileTime finished = Files.getLastModifiedTime(ComponentChecksums.fileFor(dataDir, sstable));
        if (Files.getLastModifiedTime(sstable.file(SSTableFiles.DATA)).compareTo(finished) > 0) {
            sstable.verifyData((position, piece) -> true);
        }
    }

    private void setAsideBadSSTables() throws IOException {
        for (SSTableFiles sstable : sstables()) {
            if (Files.notExists(sstable.folder())) {
                // It has gone with its whole keyspace.
                continue;
            }
            Optional<ComponentChecksums> checksums = checksumsOf(sstable);
            Optional<String> fault = faultIn(() -> {
                (checksums.isPresent() ? checksums.get() : ComponentChecksums.compute(sstable))
                        .verify(sstable, bytes -> {});
                sstable.verifyData((position, piece) -> true);
            });
            // Without its data it holds nothing that a ring's only node could wait for, or give up a keyspace for.
            boolean matters = hasPeers || Files.exists(sstable.file(SSTableFiles.DATA));
            if (fault.isPresent() && checksums.isPresent() && matters) {
                requirePeers(sstable + ": " + fault.get());
                quarantine.takeDamaged(sstable, fault.get());
            } else if (fault.isPresent()) {
                // As in a copy of a running node.
                quarantine.take(sstable, "it is half written or half deleted: " + fault.get());
            }
        }
    }

    /** Its replay would drop every row, and bring back whichever pieces of the schema it happens to hold. */
    private void setAsideCommitLogWithoutSchema() throws IOException {
        if (Files.notExists(dataDir.resolve(SCHEMA)) && !segments().isEmpty()) {
            quarantine.take(segments(), "commitlog", "it cannot be replayed without the schema");
        }
    }

    /**
     * The keyspace {@code system} may be partly gone, or another node's, whose token and host id this one would take. It
     * holds nothing that the configuration and gossip do not give again, as they do to an empty disk.
     */
    private void forgetTheRing() throws IOException {
        Path system = dataDir.resolve("data/system");
        if (Files.exists(system)) {
            MoreFiles.deleteRecursively(system, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private List<Path> segments() throws IOException {
        return files("commitlog", 1, CommitLogCheck.NAME.pattern());
    }

    /** Empty for an SSTable that was not finished when the last run ended, or only just. */
    private Optional<ComponentChecksums> checksumsOf(SSTableFiles sstable) throws IOException {
        return ComponentChecksums.load(ComponentChecksums.fileFor(dataDir, sstable));
    }

    private static Optional<String> faultIn(DiskAction check) throws IOException {
        try {
            check.run();
            return Optional.empty();
        } catch (IOException fault) {
            if (!SSTableFiles.isDamage(fault)) {
                throw fault;
            }
            return Optional.of(fault.toString());
        }
    }

    private void requirePeers(String fault) throws IOException {
        if (!hasPeers) {
            throw new IOException(fault + ", and no other node has a copy. Restore it, or delete it to do without");
        }
    }

    /** Whether Cassandra has yet to tidy up after a compaction, which it refuses to do if the log of that is damaged. */
    public boolean hasUnfinishedCompactions() throws IOException {
        return !compactionLogs().isEmpty();
    }

    /** Without the log Cassandra keeps both the old files and the whole new ones, which only repeats rows. */
    private void forgetUnfinishedCompactions() throws IOException {
        for (Path log : compactionLogs()) {
            Files.delete(log);
        }
    }

    private List<Path> compactionLogs() throws IOException {
        return files("data", TABLE_DEPTH, ".*_txn_.*\\.log");
    }

    /**
     * Cassandra deletes an SSTable's data first and the rest in any order. But it refuses the log of a compaction if the
     * newest of an input's files has gone before the others, and the node would take that for damage.
     */
    private void finishDeletions() throws IOException {
        for (Path file : files("data", TABLE_DEPTH, ".*")) {
            if (SSTableFiles.of(file)
                    .filter(sstable -> Files.notExists(sstable.file(SSTableFiles.DATA)))
                    .isPresent()) {
                Files.delete(file);
            }
        }
    }

    private void forgetChecksumsOfDeletedSSTables() throws IOException {
        Set<Path> needed = sstables().stream()
                .map(sstable -> ComponentChecksums.fileFor(dataDir, sstable))
                .collect(Collectors.toSet());
        for (Path file : files(ComponentChecksums.FOLDER, TABLE_DEPTH, ".*")) {
            if (!needed.contains(file)) {
                Files.delete(file);
            }
        }
    }

    /** Cassandra would not start on one with a bad header. Nothing rests on hints: a repair carries the same writes. */
    private void setAsideUnreadableHints() throws IOException {
        for (Path file : files("hints", 1, ".*\\.hints")) {
            try (InputStream in = Files.newInputStream(file)) {
                ByteBuffer header = ByteBuffer.wrap(in.readNBytes(HINTS_HEADER_BYTES));
                if (header.limit() > 0 && !isHintsHeader(header)) {
                    quarantine.take(file, "its header is damaged");
                }
            }
        }
    }

    /** Its checksums take the low half of each of the three longs first. */
    private static boolean isHintsHeader(ByteBuffer header) {
        if (header.limit() < HINTS_HEADER_BYTES) {
            return false;
        }
        CRC32 crc = new CRC32();
        IntStream.of(0, 8, 4, 16, 12, 24, 20, 28).forEach(at -> crc.update(header.slice(at, Integer.BYTES)));
        boolean fieldsMatch = header.getInt(HINTS_FIELDS_BYTES) == (int) crc.getValue();
        crc.update(header.slice(HINTS_FIELDS_BYTES + Integer.BYTES, 2));
        return fieldsMatch && header.getInt(HINTS_HEADER_BYTES - Integer.BYTES) == (int) crc.getValue();
    }

    private List<SSTableFiles> sstables() throws IOException {
        return files("data", TABLE_DEPTH, ".*").stream()
                .flatMap(file -> SSTableFiles.of(file).stream())
                .distinct()
                .toList();
    }

    private List<Path> files(String folder, int depth, String name) throws IOException {
        if (!Files.isDirectory(dataDir.resolve(folder))) {
            return List.of();
        }
        try (Stream<Path> files = Files.find(
                dataDir.resolve(folder),
                depth,
                (path, is) ->
                        is.isRegularFile() && path.getFileName().toString().matches(name),
                FileVisitOption.FOLLOW_LINKS)) {
            return files.toList();
        }
    }
}
