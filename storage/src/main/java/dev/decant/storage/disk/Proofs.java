package dev.decant.storage.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.store.format.Charter;
import dev.decant.store.format.ReplicaId;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The machine's {@link Proof}s, as files in {@code /dev/shm}. Each is named for its replica and not for a folder, so its
 * lock also keeps out a second process that runs on a copy. Losing one costs only a join.
 */
public final class Proofs {
    private static final Logger LOG = LoggerFactory.getLogger("disk");

    /** Closing any descriptor of a file ends its process's lock on it, so these must not be opened a second time. */
    private static final Set<Path> OPEN = new HashSet<>();

    private final @Nullable Path folder;
    private final byte[] boot;

    Proofs(@Nullable Path folder, String boot) {
        this.folder = folder;
        this.boot = (Charter.FORMAT + " " + boot).getBytes(UTF_8);
    }

    public static Proofs ofMachine() {
        try {
            return new Proofs(
                    Folders.privateIn(Path.of("/dev/shm")),
                    Files.readAllLines(Path.of("/proc/sys/kernel/random/boot_id"))
                            .get(0));
        } catch (IOException e) {
            LOG.warn("cannot use /dev/shm, so after any restart a replica must join before it votes: {}", e.toString());
            return new Proofs(null, "");
        }
    }

    /** Does to a stopped node what a reboot would. */
    public static void drop(Path dataFolder) {
        String wanted = canonical(dataFolder).toString();
        ofMachine().dropWhere(wanted::equals);
    }

    /** Those of data folders that are gone would else stay until the next reboot. */
    void dropOrphans() {
        dropWhere(dataFolder -> !dataFolder.isEmpty() && !new File(dataFolder).exists());
    }

    /** Locks the replica's proof, and makes an empty one if there is none. */
    Proof take(long cluster, ReplicaId replica, Path dataFolder) throws IOException {
        return take(HexFormat.of().toHexDigits(cluster) + "-" + replica, "replica " + replica, dataFolder);
    }

    /** A page of the node itself, of which it uses only the note. It is named for the folder, so a copy beside that gets another. */
    Proof takeOfNode(Path dataFolder) throws IOException {
        byte[] path = canonical(dataFolder).toString().getBytes(UTF_8);
        return take("node-" + UUID.nameUUIDFromBytes(path), "the node of " + dataFolder, dataFolder);
    }

    private Proof take(String name, String what, Path dataFolder) throws IOException {
        if (folder == null) {
            return new Proof(ByteBuffer.allocateDirect(Proof.BYTES), boot, dataFolder, () -> {});
        }
        Path file = folder.resolve(name);
        Path owner = canonical(dataFolder);
        if (!Files.isDirectory(folder)) {
            // Systemd empties /dev/shm of what a user owns when that user logs out.
            Folders.privateIn(Folders.parentOf(folder));
        }
        synchronized (OPEN) {
            if (OPEN.contains(file)) {
                throw Failures.foreign(what + " is open already");
            }
            FileChannel channel = FileChannel.open(
                    file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
            try {
                if (channel.tryLock() == null) {
                    throw Failures.foreign(what + " is in use by another process, which holds " + file);
                }
                // A store into a hole of a full file system would kill the process.
                while (channel.size() < Proof.BYTES) {
                    channel.write(ByteBuffer.allocate(Proof.BYTES - (int) channel.size()), channel.size());
                }
                long changedAt = changedAt(file);
                ByteBuffer page = channel.map(FileChannel.MapMode.READ_WRITE, 0, Proof.BYTES);
                Proof proof = new Proof(page, boot, owner, () -> release(file, channel));
                proof.dropNoteIfCopied(changedAt);
                // The first stores through a mapping may have moved that time.
                proof.stamp(changedAt(file));
                OPEN.add(file);
                return proof;
            } catch (IOException | RuntimeException e) {
                channel.close();
                throw e;
            }
        }
    }

    private static long changedAt(Path file) throws IOException {
        return ((FileTime) Files.getAttribute(file, "unix:ctime")).to(TimeUnit.NANOSECONDS);
    }

    void drop(ReplicaId replica, Path dataFolder) {
        dropWhere("-" + replica, canonical(dataFolder).toString()::equals);
    }

    private void dropWhere(Predicate<String> dataFolder) {
        dropWhere("", dataFolder);
    }

    private void dropWhere(String suffix, Predicate<String> dataFolder) {
        if (folder == null) {
            return;
        }
        try {
            for (String name : Folders.names(folder)) {
                if (name.endsWith(suffix)) {
                    dropIf(folder.resolve(name), dataFolder);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void dropIf(Path file, Predicate<String> dataFolder) throws IOException {
        synchronized (OPEN) {
            if (OPEN.contains(file)) {
                return;
            }
            try (FileChannel channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
                ByteBuffer page = ByteBuffer.allocate(Proof.BYTES);
                channel.read(page);
                if (dataFolder.test(Proof.dataFolderIn(page)) && channel.tryLock() != null) {
                    Files.delete(file);
                }
            } catch (NoSuchFileException gone) {
                // Another node has dropped it just now.
            }
        }
    }

    private static void release(Path file, FileChannel channel) {
        synchronized (OPEN) {
            try {
                channel.close();
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            } finally {
                OPEN.remove(file);
            }
        }
    }

    private static Path canonical(Path dataFolder) {
        try {
            return dataFolder.toFile().getCanonicalFile().toPath();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
