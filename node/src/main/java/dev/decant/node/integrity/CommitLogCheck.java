package dev.decant.node.integrity;

import static dev.decant.node.integrity.ComponentChecksums.crc;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongToIntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/**
 * Tells whether a segment of the commit log still has all that was synced. Cassandra's replay cannot: it passes over any
 * bad entry in the last segment, and takes a zero in the wrong place for the end.
 *
 * <p>A segment is a header and then a section for each sync. A section is a marker, which says where the next begins,
 * and then entries. One sync ends before the next begins, so only the last section can be torn.
 */
final class CommitLogCheck {
    enum Verdict {
        WHOLE,
        /** Only its end is bad or missing, as a loss of power may leave it. */
        TORN,
        DAMAGED
    }

    static final Pattern NAME = Pattern.compile("CommitLog-\\d+-(\\d+)\\.log");

    /** A version, an id, the two bytes {@code {}} after their length, and a checksum. */
    static final int HEADER_BYTES = 20;

    private static final int MARKER_BYTES = 8;
    /** Its size, a checksum of that, and after its bytes a checksum of both. */
    private static final int ENTRY_OVERHEAD = 12;

    private final ByteBuffer log;
    private final long id;

    private CommitLogCheck(ByteBuffer log, long id) {
        this.log = log;
        this.id = id;
    }

    /** @param syncedBytes how far a segment, by its id, is known to have been synced */
    static Verdict of(Path segment, LongToIntFunction syncedBytes) throws IOException {
        CommitLogCheck check = read(segment);
        return check.verdict(syncedBytes.applyAsInt(check.id));
    }

    static boolean endsBefore(Path segment, CommitLogReach reach) throws IOException {
        return idOf(segment) == reach.segment() && read(segment).wholeBytes() < reach.syncedBytes();
    }

    /** No if nothing is known of this segment or of the one before it, since the notes may then have been lost. */
    static boolean hasAllThatWasSynced(Path segment, LongToIntFunction syncedBytes) throws IOException {
        long id = idOf(segment);
        int synced = syncedBytes.applyAsInt(id);
        return (synced > 0 || syncedBytes.applyAsInt(id - 1) > 0)
                && read(segment).wholeBytes() >= synced;
    }

    private static CommitLogCheck read(Path segment) throws IOException {
        return new CommitLogCheck(ByteBuffer.wrap(Files.readAllBytes(segment)), idOf(segment));
    }

    private static long idOf(Path segment) {
        Matcher name = NAME.matcher(segment.getFileName().toString());
        if (!name.matches()) {
            throw new IllegalArgumentException("not a segment: " + segment);
        }
        return Long.parseLong(name.group(1));
    }

    /** The end of the last whole section, or of the header if there is none. */
    private int wholeBytes() {
        int position = HEADER_BYTES;
        while (hasHeader() && isWholeSection(position)) {
            position = log.getInt(position);
        }
        return position;
    }

    private Verdict verdict(int syncedBytes) {
        int position = wholeBytes();
        int last = log.limit() - MARKER_BYTES;
        if (IntStream.rangeClosed(hasHeader() ? position + 1 : position, last).anyMatch(this::isMarker)) {
            return Verdict.DAMAGED;
        }
        if ((hasHeader() ? position : 0) < syncedBytes) {
            return Verdict.TORN;
        }
        return position > last || log.getLong(position) == 0 ? Verdict.WHOLE : Verdict.TORN;
    }

    /** Its checksum takes the id's low half first, and the length as four bytes. */
    private boolean hasHeader() {
        if (log.limit() < HEADER_BYTES) {
            return false;
        }
        ByteBuffer covered = ByteBuffer.allocate(18)
                .putInt(log.getInt(0))
                .putInt(log.getInt(8))
                .putInt(log.getInt(4))
                .putInt(log.getShort(12))
                .putShort(log.getShort(14));
        return log.getInt(16) == crc(covered.flip());
    }

    private boolean isMarker(int position) {
        return position <= log.limit() - MARKER_BYTES
                && log.getInt(position) >= position + MARKER_BYTES
                && log.getInt(position) <= log.limit()
                && log.getInt(position + 4)
                        == crc(ByteBuffer.allocate(12)
                                .putInt((int) id)
                                .putInt((int) (id >>> 32))
                                .putInt(position)
                                .flip());
    }

    /** A marker's checksum leaves out where it points, so the entries must end just there. */
    private boolean isWholeSection(int position) {
        if (!isMarker(position)) {
            return false;
        }
        int end = log.getInt(position);
        int entry = position + MARKER_BYTES;
        while (entry < end && isWholeEntry(entry, end)) {
            entry += log.getInt(entry) + ENTRY_OVERHEAD;
        }
        return entry == end;
    }

    private boolean isWholeEntry(int entry, int end) {
        int room = end - entry - ENTRY_OVERHEAD;
        int size = room < 0 ? 0 : log.getInt(entry);
        if (size <= 0 || size > room || log.getInt(entry + 4) != crc(log.slice(entry, 4))) {
            return false;
        }
        CRC32 crc = new CRC32();
        crc.update(log.slice(entry, 4));
        crc.update(log.slice(entry + 8, size));
        return log.getInt(entry + 8 + size) == (int) crc.getValue();
    }
}
