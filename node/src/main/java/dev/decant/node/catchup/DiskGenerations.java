package dev.decant.node.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The greatest generation that this disk knows of each node, its own among them. An entry never crosses a sector, so a
 * loss of power leaves it old or new, but whole.
 */
final class DiskGenerations {
    /** A node remembers about a dozen others, with three entries for each. */
    private static final int ENTRIES = 256;

    private static final int ENTRY_BYTES = 2 * Long.BYTES;

    private final MappedByteBuffer file;
    private final Map<Long, Integer> offsets = new HashMap<>();

    DiskGenerations(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path, CREATE, READ, WRITE)) {
            channel.truncate(ENTRIES * ENTRY_BYTES);
            // Written out now, since a mapped page that finds the disk full ends the process.
            channel.write(ByteBuffer.allocate(ENTRIES * ENTRY_BYTES - (int) channel.size()), channel.size());
            channel.force(true);
            file = channel.map(FileChannel.MapMode.READ_WRITE, 0, ENTRIES * ENTRY_BYTES);
        }
        for (int offset = 0; offset < file.limit() && file.getLong(offset) != 0; offset += ENTRY_BYTES) {
            offsets.put(file.getLong(offset), offset);
        }
    }

    /** Zero for a node that it has never heard of. */
    synchronized long of(long node) {
        return offsets.containsKey(node) ? file.getLong(offsets.get(node) + Long.BYTES) : 0;
    }

    /** A full book takes no further nodes. */
    synchronized void raise(long node, long generation) {
        if (!offsets.containsKey(node) && offsets.size() < ENTRIES) {
            offsets.put(node, offsets.size() * ENTRY_BYTES);
            file.putLong(offsets.get(node), node).putLong(offsets.get(node) + Long.BYTES, 0);
        }
        if (offsets.containsKey(node) && generation > of(node)) {
            file.putLong(offsets.get(node) + Long.BYTES, generation);
        }
    }

    /**
     * Gives the greatest call of a roll call that has been heard on this line. It is kept twice and the lesser counts, or one
     * bad byte would stop a node that lacks nothing.
     */
    synchronized long hear(String line, long call) {
        long one = idOf(line);
        long other = idOf(line + " again");
        raise(one, call);
        raise(other, call);
        return Math.min(of(one), of(other));
    }

    static long idOf(String name) {
        return Hashing.sha256().hashString(name, UTF_8).asLong();
    }

    void sync() {
        file.force();
    }
}
