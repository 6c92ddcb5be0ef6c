package dev.decant.node.changes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import dev.decant.bulk.LoggedChange;
import dev.decant.protocol.port.ChangeLog.Mark;
import dev.decant.protocol.row.HashRange;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/**
 * One file of the change log: the entries from position {@code first} up to {@code end}.
 *
 * <p>Its name holds the format's version, the log's id, its number, where the segment before it ended, and
 * {@code first}. An entry is a storage's id (16 bytes),
 * a keyspace's tag (4), a shard (4), a span (16), a source (1) and a CRC32C (4). The checksum is mixed with the id and
 * the position, so that an entry is good only in its own place.
 */
@SuppressWarnings("ByteBufferBackingArray") // every buffer here is a whole array on the heap
record ChangeSegment(Path folder, long log, long number, long previousEnd, long first, long end) {
    static final int ENTRY_BYTES = 45;
    static final String SUFFIX = ".changes";

    private static final int ID_BYTES = 16;
    private static final int CHECKED_BYTES = ENTRY_BYTES - Integer.BYTES;
    private static final Pattern NAME = Pattern.compile("v1" + "-(\\p{XDigit}{16})".repeat(4) + SUFFIX);

    /** Half an entry at the end is what a kill left of a write, and no mark lies beyond it. */
    static ChangeSegment of(Path file) throws IOException {
        Matcher name = NAME.matcher(file.getFileName().toString());
        if (!name.matches()) {
            throw new IOException(file + " is of another format");
        }
        long first = HexFormat.fromHexDigitsToLong(name.group(4));
        return new ChangeSegment(
                requireNonNull(file.getParent()),
                HexFormat.fromHexDigitsToLong(name.group(1)),
                HexFormat.fromHexDigitsToLong(name.group(2)),
                HexFormat.fromHexDigitsToLong(name.group(3)),
                first,
                first + Files.size(file) / ENTRY_BYTES);
    }

    /** Keyspaces with equal tags would only be told of each other's changes. */
    static int tag(String keyspace) {
        return Hashing.murmur3_32_fixed().hashString(keyspace, UTF_8).asInt();
    }

    Path file() {
        return folder.resolve("v1-%016x-%016x-%016x-%016x%s".formatted(log, number, previousEnd, first, SUFFIX));
    }

    ChangeSegment endingAt(long position) {
        return new ChangeSegment(folder, log, number, previousEnd, first, position);
    }

    /** Empty, and beginning at that position. */
    ChangeSegment next(long position) {
        return new ChangeSegment(folder, log, number + 1, end, position, position);
    }

    boolean follows(ChangeSegment other) {
        return log == other.log && number == other.number + 1 && previousEnd == other.end;
    }

    long entries() {
        return end - first;
    }

    boolean has(Mark mark) {
        return mark.log() == log && first <= mark.position() && mark.position() <= end;
    }

    void encode(long position, int keyspaceTag, LoggedChange change, ByteBuffer out) {
        int start = out.position();
        out.put(HexFormat.of().parseHex(change.storageId()), 0, ID_BYTES);
        out.putInt(keyspaceTag).putInt(change.shard());
        out.putLong(change.range().from()).putLong(change.range().to());
        out.put((byte) change.sourceCode());
        out.putInt(checksum(out, start, position));
    }

    /** Entries from that position on, all checked: a damaged one may seem to be about some other storage. */
    ByteBuffer read(long position, int count) throws IOException {
        ByteBuffer entries = ByteBuffer.allocate(count * ENTRY_BYTES);
        try (FileChannel channel = FileChannel.open(file())) {
            while (entries.hasRemaining()) {
                if (channel.read(entries, (position - first) * ENTRY_BYTES + entries.position()) < 0) {
                    throw new EOFException(file() + " has been cut short");
                }
            }
        }
        for (int i = 0; i < count; i++) {
            if (entries.getInt(i * ENTRY_BYTES + CHECKED_BYTES) != checksum(entries, i * ENTRY_BYTES, position + i)) {
                throw new IOException(file() + " is damaged at position " + (position + i));
            }
        }
        return entries;
    }

    /** An empty {@code storageId} matches every storage. */
    static boolean matches(ByteBuffer entries, int index, int keyspaceTag, byte[] storageId) {
        int start = index * ENTRY_BYTES;
        return entries.getInt(start + ID_BYTES) == keyspaceTag
                && Arrays.equals(entries.array(), start, start + storageId.length, storageId, 0, storageId.length);
    }

    static LoggedChange decode(ByteBuffer entries, int index) {
        int start = index * ENTRY_BYTES;
        String storageId = HexFormat.of().formatHex(entries.array(), start, start + ID_BYTES);
        entries.position(start + ID_BYTES + Integer.BYTES);
        return new LoggedChange(
                storageId, entries.getInt(), new HashRange(entries.getLong(), entries.getLong()), entries.get());
    }

    private int checksum(ByteBuffer entries, int start, long position) {
        CRC32C crc = new CRC32C();
        crc.update(entries.array(), start, CHECKED_BYTES);
        return (int) crc.getValue() ^ Long.hashCode(log + position);
    }
}
