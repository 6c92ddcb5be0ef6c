package dev.decant.node.changes;

import dev.decant.bulk.BulkNode.ChangePage;
import dev.decant.bulk.LoggedChange;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.port.Unavailable;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bounded list of changes in a folder of {@link ChangeSegment}s. Appends gather in memory, and nothing is synced.
 * Whatever lies before a mark has been handed to the kernel, and so outlives a kill.
 *
 * <p>At each start the positions leap ahead by a random amount. So a log that has lost its end does
 * not use the lost positions again, and marks there stay unknown.
 *
 * <p>At any failure the log is discarded, which frees its room and makes every mark unknown. It never fails a write.
 */
public final class NodeChangeLog {
    private static final Logger LOG = LoggerFactory.getLogger(NodeChangeLog.class);
    private static final int BUFFERED_ENTRIES = 1_024;
    private static final long MAX_SEGMENT_BYTES = 16 << 20;
    private static final int LEAST_SEGMENTS = 8;
    private static final int MAX_SEGMENTS = 16_384;
    private static final long MAX_LEAP = 1L << 48;
    private static final long MAX_POSITION = 1L << 62;
    private static final SecureRandom RANDOM = new SecureRandom();

    /** With less than this free on its disk, the log stops growing. */
    private static final long LEAST_FREE_BYTES = 1 << 30;

    private final Path folder;
    private final long maxEntries;
    private final long entriesASegment;
    private final RecentStorageIndex index = new RecentStorageIndex();
    private final ByteBuffer buffer = ByteBuffer.allocate(BUFFERED_ENTRIES * ChangeSegment.ENTRY_BYTES);

    /** The oldest first. None while the disk refuses a new log. */
    private final List<ChangeSegment> segments = new ArrayList<>();

    /** Counts buffered entries too. Only a founding node's first log begins at 0. */
    private long end;

    private NodeChangeLog(Path folder, long maxBytes) {
        this.folder = folder;
        this.maxEntries = maxBytes / ChangeSegment.ENTRY_BYTES;
        this.entriesASegment = Math.min(MAX_SEGMENT_BYTES, maxBytes / LEAST_SEGMENTS) / ChangeSegment.ENTRY_BYTES;
    }

    /** A log that takes the place of any in the folder. A founding node's knows {@link Mark#BEGINNING}. */
    public static NodeChangeLog create(Path folder, long maxBytes, boolean founding) {
        NodeChangeLog log = new NodeChangeLog(folder, maxBytes);
        log.startAfresh(founding ? 0 : 1);
        return log;
    }

    /** The log in the folder, if it has no gap and reaches at least that position. */
    public static Optional<NodeChangeLog> resume(Path folder, long maxBytes, long leastEnd) {
        NodeChangeLog log = new NodeChangeLog(folder, maxBytes);
        try {
            log.load(leastEnd);
            return Optional.of(log);
        } catch (IOException e) {
            LOG.warn("The change log cannot be continued: {}", e.toString());
            return Optional.empty();
        }
    }

    private synchronized void load(long leastEnd) throws IOException {
        for (Path file : files()) {
            segments.add(ChangeSegment.of(file));
        }
        for (int i = 1; i < segments.size(); i++) {
            if (!segments.get(i).follows(segments.get(i - 1))) {
                throw new IOException(
                        "entries are missing before " + segments.get(i).file());
            }
        }
        if (segments.isEmpty() || last().end() < leastEnd) {
            throw new IOException("it does not reach position " + leastEnd);
        }
        if (last().end() > MAX_POSITION) {
            throw new IOException("its positions have run out");
        }
        end = last().end() + RANDOM.nextLong(1, MAX_LEAP);
        add(last().next(end));
    }

    public void append(String keyspace, List<LoggedChange> changes) {
        int tag = ChangeSegment.tag(keyspace);
        synchronized (this) {
            for (int i = 0; i < changes.size() && !segments.isEmpty(); i++) {
                index.add(end, changes.get(i).storageId());
                last().encode(end++, tag, changes.get(i), buffer);
                if (!buffer.hasRemaining()) {
                    writeOut();
                }
            }
        }
    }

    /** Where the log ends now. */
    public synchronized Mark mark() {
        writeOut();
        if (segments.isEmpty()) {
            throw new Unavailable("it cannot write its change log");
        }
        return new Mark(last().log(), end);
    }

    /**
     * @param storageId empty for every storage
     * @return empty if the mark is unknown
     */
    public Optional<ChangePage> read(String keyspace, String storageId, Mark from, int limit) {
        List<ChangeSegment> rest = segmentsFrom(from);
        if (rest.isEmpty()) {
            return Optional.empty();
        }
        try {
            return Optional.of(new ChangeLogReader(index, keyspace, storageId, limit).read(rest, from.position()));
        } catch (IOException e) {
            // A segment that was dropped meanwhile is no damage.
            if (!segmentsFrom(from).isEmpty()) {
                discard(e);
            }
            return Optional.empty();
        }
    }

    private synchronized List<ChangeSegment> segmentsFrom(Mark mark) {
        writeOut();
        for (int i = segments.size() - 1; i >= 0; i--) {
            if (mark.equals(Mark.BEGINNING)
                    ? segments.get(i).first() == 0
                    : segments.get(i).has(mark)) {
                return List.copyOf(segments.subList(i, segments.size()));
            }
        }
        return List.of();
    }

    /** For whoever finds that the log may lack something. */
    public synchronized void discard(Exception why) {
        LOG.warn("Starting a new change log, so that moves and repairs will read this node's rows again", why);
        startAfresh(end + 1);
    }

    private synchronized void writeOut() {
        if (segments.isEmpty()) {
            startAfresh(end + 1);
        } else if (buffer.position() > 0) {
            // A stream, because an interrupt of the writing thread would close a channel.
            try (OutputStream out = new FileOutputStream(last().file().toFile(), true)) {
                out.write(buffer.array(), 0, buffer.position());
                buffer.clear();
                segments.set(segments.size() - 1, last().endingAt(end));
                if (last().entries() >= entriesASegment) {
                    add(last().next(end));
                }
            } catch (IOException e) {
                discard(e);
            }
        }
    }

    private void add(ChangeSegment segment) throws IOException {
        Files.createFile(segment.file());
        segments.add(segment);
        if (segments.size() > LEAST_SEGMENTS && folder.toFile().getUsableSpace() < LEAST_FREE_BYTES) {
            Files.delete(segments.remove(0).file());
        }
        long entries = segments.stream().mapToLong(ChangeSegment::entries).sum();
        while (segments.size() > MAX_SEGMENTS || entries > maxEntries - entriesASegment - BUFFERED_ENTRIES) {
            entries -= segments.get(0).entries();
            Files.delete(segments.remove(0).file());
        }
    }

    private synchronized void startAfresh(long position) {
        segments.clear();
        buffer.clear();
        end = position;
        try {
            Files.createDirectories(folder);
            for (Path file : files()) {
                Files.delete(file);
            }
            add(new ChangeSegment(folder, RANDOM.nextLong(1, Long.MAX_VALUE), 0, end, end, end));
        } catch (IOException e) {
            LOG.warn("Could not start a change log: {}", e.toString());
        }
    }

    /** The oldest first, so that a kill while they are deleted leaves a log that is shorter, and still true. */
    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file -> file.toString().endsWith(ChangeSegment.SUFFIX))
                    .sorted()
                    .toList();
        }
    }

    private ChangeSegment last() {
        return segments.get(segments.size() - 1);
    }
}
