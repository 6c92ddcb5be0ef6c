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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A few bytes that outlive a process and lie on no volume, so that nobody puts them back with one. */
final class MachineMemory {
    private static final Logger LOG = LoggerFactory.getLogger(MachineMemory.class);
    private static final Path FOLDER = Path.of("/dev/shm");
    private static final Path THIS_PROCESS = Path.of("/proc/self");

    private MachineMemory() {}

    /** What the last process left under this name, or zeros. Where the system has no such memory, always zeros. */
    static ByteBuffer named(String name, int bytes) {
        Path file = FOLDER.resolve("decant-" + Hashing.sha256().hashString(name, UTF_8));
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE, NOFOLLOW_LINKS)) {
            if (!Files.getOwner(file, NOFOLLOW_LINKS).equals(Files.getOwner(THIS_PROCESS))) {
                throw new IOException(file + " is another user's");
            }
            if (channel.size() < bytes) {
                // Written out now, since a mapped page that finds no room ends the process.
                channel.write(ByteBuffer.allocate(bytes), 0);
            }
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
        } catch (IOException e) {
            LOG.warn("Only its witnesses can tell if this node's disk is put back with run.dir: {}", e.toString());
            return ByteBuffer.allocate(bytes);
        }
    }
}
