package dev.decant.node.catchup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few bytes that outlive a process and lie on no volume, so that nobody puts them back with one. Their file ends with its
 * own change time. No copy keeps that, and writing through the mapping leaves it alone, so a copy counts as no memory.
 */
final class MachineMemory {
    private static final Logger LOG = LoggerFactory.getLogger(MachineMemory.class);
    private static final Path FOLDER = Path.of("/dev/shm");
    private static final Path THIS_PROCESS = Path.of("/proc/self");

    private MachineMemory() {}

    static Path fileOf(String name) {
        return FOLDER.resolve("decant-" + Hashing.sha256().hashString(name, UTF_8));
    }

    /** What the last process left under this name, or zeros. Where the system has no such memory, always zeros. */
    static ByteBuffer named(String name, int bytes) {
        Path file = fileOf(name);
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
            if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(THIS_PROCESS))) {
                throw new IOException(file + " is another user's");
            }
            ByteBuffer left = ByteBuffer.allocate(bytes + Long.BYTES);
            channel.read(left, 0);
            if (left.getLong(bytes) != changeTime(file)) {
                // Written out now, since a mapped page that finds no room ends the process.
                channel.write(ByteBuffer.allocate(left.capacity()), 0);
            }
            ByteBuffer memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, left.capacity());
            // Only the first write through a mapping moves the change time, so that comes before the time is read.
            memory.putLong(bytes, 0);
            memory.putLong(bytes, changeTime(file));
            return memory.slice(0, bytes);
        } catch (IOException e) {
            LOG.warn("This node cannot prove its disk, and will catch up at every start: {}", e.toString());
            return ByteBuffer.allocate(bytes);
        }
    }

    private static long changeTime(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime", NOFOLLOW_LINKS)).to(TimeUnit.NANOSECONDS);
    }
}
