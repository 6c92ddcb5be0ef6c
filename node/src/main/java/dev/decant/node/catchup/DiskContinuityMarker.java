package dev.decant.node.catchup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.InstantSource;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Proves that a disk is as the node left it, even after {@code kill -9}, so that it need not be compared with its peers.
 *
 * <p>A node that has caught up writes the time a hundred times a second, both on its data disk and to a second file
 * elsewhere on the machine. An older copy of the disk has an older time than the second file. A reboot voids the second file,
 * since the whole machine may have been restored. Both files may also be put back together with no reboot, as volumes
 * may, so the time is kept in the {@link MachineMemory} too. Without that, as in a new container, the two files prove nothing.
 *
 * <p>Files that were restored, edited or deleted in place mostly have a change time later than the last beat, and that
 * condemns the disk too. It proves nothing, as it rests on the clock: the inventory and the checksums do that.
 */
public final class DiskContinuityMarker implements AutoCloseable {
    static final int MEMORY_BYTES = Beat.BYTES + NoteCount.BYTES;

    private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");
    private static final long BEAT_MILLIS = 10;
    /** The node itself may change things this long after its last beat. If it did so later, it catches up in vain. */
    static final long SLACK_MILLIS = 50;
    /** It writes into its files all the time, also while a starved machine holds the beat up, so that gets more slack. */
    private static final long WRITE_SLACK_MILLIS = 2_000;

    private record Beat(UUID boot, long nanos, long wallMillis) {
        static final int BYTES = 4 * Long.BYTES;

        static Optional<Beat> read(Path file) throws IOException {
            if (!Files.isRegularFile(file) || Files.size(file) != BYTES) {
                return Optional.empty();
            }
            return Optional.of(read(ByteBuffer.wrap(Files.readAllBytes(file))));
        }

        static Beat read(ByteBuffer in) {
            in.clear();
            return new Beat(new UUID(in.getLong(), in.getLong()), in.getLong(), in.getLong());
        }

        boolean isAheadOf(Beat other) {
            return boot.equals(other.boot) && nanos - other.nanos > 0;
        }

        void writeTo(ByteBuffer out) {
            out.clear().putLong(boot.getMostSignificantBits()).putLong(boot.getLeastSignificantBits());
            out.putLong(nanos).putLong(wallMillis);
        }
    }

    private final Path dataDir;
    private final Path onDisk;
    private final Path offDisk;
    private final ByteBuffer inMemory;
    private final NoteCount notes;
    private final UUID boot;
    private final InstantSource clock;
    private final ScheduledExecutorService writer = Executors.newSingleThreadScheduledExecutor(task -> {
        Thread thread = new Thread(task, "continuity-marker");
        thread.setDaemon(true);
        return thread;
    });

    /** It never goes back, or after the clock was set back the node's own files would seem changed since its last beat. */
    private volatile long wallMillis;

    DiskContinuityMarker(Path dataDir, Path runDir, ByteBuffer inMemory, UUID boot, InstantSource clock) {
        this.inMemory = inMemory;
        this.notes = new NoteCount(runDir.resolve("notes"), inMemory.slice(Beat.BYTES, NoteCount.BYTES));
        this.clock = clock;
        this.dataDir = dataDir;
        this.onDisk = dataDir.resolve("pulse");
        this.offDisk = runDir.resolve("pulse");
        this.boot = boot;
    }

    /** On a system that does not name its boots, every start is a new one. */
    public static DiskContinuityMarker of(String node, Path dataDir, Path runDir) throws IOException {
        UUID boot = Files.exists(BOOT_ID)
                ? UUID.fromString(Files.readString(BOOT_ID).trim())
                : UUID.randomUUID();
        ByteBuffer inMemory = MachineMemory.named(node + " " + runDir.toAbsolutePath(), MEMORY_BYTES);
        return new DiskContinuityMarker(dataDir, runDir, inMemory, boot, InstantSource.system());
    }

    /** Call it before anything touches the disk. If the node dies before {@link #start}, the next verdict is no better. */
    public DiskState judge() throws IOException {
        DiskState verdict = verdict();
        // The second file must not outlive this start: a disk that is put back later would lack what this run takes in.
        if (verdict == DiskState.DAMAGED) {
            markDamaged();
        }
        Files.deleteIfExists(offDisk);
        now().writeTo(inMemory);
        return verdict;
    }

    /** The disk is damaged at every start, until it has caught up. */
    public synchronized void markDamaged() throws IOException {
        Files.deleteIfExists(onDisk);
        // Before any damaged file is taken away, or a loss of power could keep the one change and not the other.
        syncFolder();
    }

    private DiskState verdict() throws IOException {
        Optional<Beat> kept = Beat.read(onDisk);
        Optional<Beat> last = Beat.read(offDisk).filter(beat -> beat.boot().equals(boot));
        wallMillis = lastChange();
        if (kept.isEmpty() || (last.isPresent() && wallMillis > last.get().wallMillis())) {
            return DiskState.DAMAGED;
        }
        if (last.isEmpty()) {
            return DiskState.UNPROVEN;
        }
        Beat remembered = Beat.read(inMemory);
        if (!kept.get().boot().equals(boot)
                || last.get().isAheadOf(kept.get())
                || remembered.isAheadOf(kept.get())
                || notes.isPutBack()) {
            return DiskState.DAMAGED;
        }
        return remembered.boot().equals(boot) ? DiskState.INTACT : DiskState.UNPROVEN;
    }

    /** The earliest time of a last beat that would account for every file. */
    private long lastChange() throws IOException {
        long latest = 0;
        try (Stream<Path> tree = Files.walk(dataDir, FileVisitOption.FOLLOW_LINKS)) {
            // Nothing rests on hints, and to call a disk damaged for them would cost a full repair of all that it
            // holds.
            for (Path path :
                    tree.filter(it -> !it.startsWith(dataDir.resolve("hints"))).toList()) {
                FileTime changed = (FileTime) Files.getAttribute(path, "unix:ctime");
                boolean written = Files.isRegularFile(path) && changed.equals(Files.getLastModifiedTime(path));
                latest = Math.max(latest, changed.toMillis() - (written ? WRITE_SLACK_MILLIS : SLACK_MILLIS));
            }
        }
        return latest;
    }

    /** From now on the disk lacks nothing. Whoever finds otherwise holds this object's lock until the process has ended. */
    public synchronized void start() throws IOException {
        notes.start();
        MappedByteBuffer kept = map(onDisk);
        MappedByteBuffer offDiskCopy = map(offDisk);
        Runnable beat = () -> {
            Beat now = now();
            // The disk first, so that a kill between the two leaves it ahead of the second file and not behind.
            now.writeTo(kept);
            now.writeTo(offDiskCopy);
            now.writeTo(inMemory);
        };
        now().writeTo(kept);
        // Were the file lost with the power, the disk would pass for an emptied one.
        kept.force();
        syncFolder();
        beat.run();
        writer.scheduleWithFixedDelay(beat, BEAT_MILLIS, BEAT_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Call it between each note in {@code run.dir} of the disk's progress, and the acknowledgement that rests on that. */
    public void countNote() {
        notes.raise();
    }

    private void syncFolder() throws IOException {
        try (FileChannel folder = FileChannel.open(dataDir, READ)) {
            folder.force(true);
        }
    }

    private Beat now() {
        long millis = Math.max(wallMillis, clock.millis());
        wallMillis = millis;
        return new Beat(boot, System.nanoTime(), millis);
    }

    private static MappedByteBuffer map(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, Beat.BYTES);
        }
    }

    /** Stops as a kill would. */
    @Override
    public void close() throws InterruptedException {
        stopBeating();
    }

    void stopBeating() throws InterruptedException {
        writer.shutdown();
        writer.awaitTermination(1, TimeUnit.MINUTES);
    }
}
