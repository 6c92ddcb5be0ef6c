package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.internals.EchoQuery;
import dev.decant.node.internals.MessageHooks;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.Verb;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a disk that has stopped, by syncing a byte to it each second. Its node would go on answering from memory, so
 * that others keep choosing it, and then wait in vain for it to take a write. So for as long as the disk stands the node
 * hears no other, and refuses its clients: it is passed over like one that is cut off, and loses nothing by that.
 * Unless too few are left to take its place, as when all disks of a site stand. Then reads from memory are better than none.
 */
public final class DiskWatchdog {
    public static final DiskWatchdog NODE = new DiskWatchdog();

    /** Ten seconds, but counted in ticks: a pause of the whole process, however long, is only one. */
    static final int PATIENCE_TICKS = 40;

    private static final Logger LOG = LoggerFactory.getLogger(DiskWatchdog.class);
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration BETWEEN_PROBES = Duration.ofSeconds(1);

    private static final EchoQuery IS_STALLED = new EchoQuery("decant.stalled");
    private static final int QUORUM = 2;

    private final AtomicInteger ticksSinceSync = new AtomicInteger();
    private final Set<InetAddressAndPort> standIns = ConcurrentHashMap.newKeySet();

    DiskWatchdog() {}

    public boolean isSilent() {
        return isStalled() && standIns.size() >= QUORUM;
    }

    public boolean isStalled() {
        return ticksSinceSync.get() >= PATIENCE_TICKS;
    }

    /** Once Cassandra has made its folders, and before the node vouches for them: this touches them once. */
    public void start(List<InetAddressAndPort> neighbours) throws IOException {
        List<FileChannel> probes = new ArrayList<>();
        for (Path folder : aFolderOnEachDisk()) {
            // It loses its name at once, so that it is no file of the node's to whoever looks.
            probes.add(FileChannel.open(folder.resolve("probe"), CREATE, WRITE, DELETE_ON_CLOSE));
        }
        DiskAction syncAll = () -> {
            for (FileChannel probe : probes) {
                probe.write(ByteBuffer.allocate(1), 0);
                probe.force(false);
            }
        };
        ScheduledExecutorService threads = Executors.newScheduledThreadPool(3, RpcThreads.named("disk-watchdog"));
        threads.scheduleWithFixedDelay(() -> probe(syncAll), 0, BETWEEN_PROBES.toMillis(), MILLISECONDS);
        threads.scheduleWithFixedDelay(this::tick, 0, TICK.toMillis(), MILLISECONDS);
        threads.scheduleWithFixedDelay(() -> neighbours.forEach(this::ask), 0, BETWEEN_PROBES.toMillis(), MILLISECONDS);
        MessageHooks.filterInbound(message -> !isSilent() || message.verb() == Verb.ECHO_RSP);
        // Last, so that a silent node answers this too.
        IS_STALLED.answerWith((from, question) -> new byte[] {(byte) (isStalled() ? 1 : 0)});
    }

    private void ask(InetAddressAndPort neighbour) {
        if (isStalled()) {
            IS_STALLED
                    .ask(neighbour, new byte[0])
                    .thenAccept(answer ->
                            hear(neighbour, answer.filter(it -> it[0] == 1).isPresent()));
        } else {
            hear(neighbour, /* isStalledToo= */ false);
        }
    }

    /** One that does not answer counts as sound, since the fault may be here. */
    void hear(InetAddressAndPort neighbour, boolean isStalledToo) {
        if (isStalledToo) {
            standIns.remove(neighbour);
        } else {
            standIns.add(neighbour);
        }
    }

    private static Iterable<Path> aFolderOnEachDisk() throws IOException {
        List<String> folders = new ArrayList<>(List.of(DatabaseDescriptor.getAllDataFileLocations()));
        folders.add(DatabaseDescriptor.getCommitLogLocation());
        Map<FileStore, Path> disks = new HashMap<>();
        for (String folder : folders) {
            disks.putIfAbsent(Files.getFileStore(Path.of(folder)), Path.of(folder));
        }
        return disks.values();
    }

    void probe(DiskAction sync) {
        try {
            sync.run();
        } catch (IOException e) {
            LOG.debug("A disk could not be synced", e);
            return;
        }
        if (ticksSinceSync.getAndSet(0) >= PATIENCE_TICKS) {
            LOG.warn("The disk syncs again, and this node answers again");
        }
    }

    /** The count comes first, since the log may lie on that disk too. */
    void tick() {
        if (!isStalled() && ticksSinceSync.incrementAndGet() == PATIENCE_TICKS) {
            LOG.error(
                    "A disk has synced nothing for {} s: until it does, this node answers nobody, if others can take its place",
                    TICK.multipliedBy(PATIENCE_TICKS).toSeconds());
        }
    }
}
