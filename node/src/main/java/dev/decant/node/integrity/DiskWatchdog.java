package dev.decant.node.integrity;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.decant.bulk.wire.RpcThreads;
import dev.decant.node.internals.EchoQuery;
import dev.decant.node.internals.FileHooks;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.TokenMetadata;
import org.apache.cassandra.net.Verb;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices a disk that has stopped, by syncing a byte to it each second, and by timing the reads of its SSTables.
 * Its node would go on answering from memory, so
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
    private static final int REPLICAS = 3;

    private final AtomicInteger ticksSinceSync = new AtomicInteger();
    private final ReadsInProgress reads = new ReadsInProgress();
    private volatile int ticksOfOldestRead;

    /** The others of this site that hold any of this node's shards, with the last that was heard of each. */
    private final Map<InetAddressAndPort, Health> otherReplicas = new ConcurrentHashMap<>();

    enum Health {
        SOUND,
        /** Stalled too, or catching up. */
        UNFIT,
        UNHEARD
    }

    DiskWatchdog() {}

    /** Each of them is the second or third replica of some shard. If none is heard, the fault may well be here. */
    public boolean isSilent() {
        return isStalled() && otherReplicas.size() >= REPLICAS - 1 && (allAre(Health.SOUND) || allAre(Health.UNHEARD));
    }

    private boolean allAre(Health health) {
        return otherReplicas.values().stream().allMatch(health::equals);
    }

    public boolean isStalled() {
        return Math.max(ticksSinceSync.get(), ticksOfOldestRead) >= PATIENCE_TICKS;
    }

    void beginOrEndRead() {
        reads.beginOrEnd();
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
        threads.scheduleWithFixedDelay(() -> ask(neighbours), 0, BETWEEN_PROBES.toMillis(), MILLISECONDS);
        FileHooks.aroundReads(this::beginOrEndRead);
        MessageHooks.filterInbound(message -> !isSilent() || message.verb() == Verb.ECHO_RSP);
        // Last, so that a silent node answers this too.
        IS_STALLED.answerWith((from, question) -> new byte[] {(byte) (isStalled() || isCatchingUp() ? 1 : 0)});
    }

    private static boolean isCatchingUp() {
        return !StorageService.instance.isNativeTransportRunning();
    }

    private void ask(List<InetAddressAndPort> neighbours) {
        TokenMetadata ring = StorageService.instance.getTokenMetadata();
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        List<InetAddressAndPort> site = ring.sortedTokens().stream()
                .map(ring::getEndpoint)
                .filter(node -> self.equals(node) || (node != null && neighbours.contains(node)))
                .toList();
        for (InetAddressAndPort other : placeAmong(site, self)) {
            if (isStalled()) {
                IS_STALLED
                        .ask(other, new byte[0])
                        .thenAccept(answer ->
                                hear(other, answer.map(DiskWatchdog::healthIn).orElse(Health.UNHEARD)));
            } else {
                hear(other, Gossiper.instance.isAlive(other) ? Health.SOUND : Health.UNHEARD);
            }
        }
    }

    private static Health healthIn(byte[] answer) {
        return answer.length > 0 && answer[0] == 1 ? Health.UNFIT : Health.SOUND;
    }

    /**
     * Gives the nodes that share shards with this one: a shard lies on three that follow each other.
     *
     * @param site in the order of its tokens, of which each node has one
     */
    Set<InetAddressAndPort> placeAmong(List<InetAddressAndPort> site, InetAddressAndPort self) {
        int place = site.indexOf(self);
        Set<InetAddressAndPort> others = new HashSet<>();
        for (int step = 1 - REPLICAS; place >= 0 && step < REPLICAS; step++) {
            others.add(site.get(Math.floorMod(place + step, site.size())));
        }
        others.remove(self);
        otherReplicas.keySet().retainAll(others);
        others.forEach(other -> otherReplicas.putIfAbsent(other, Health.UNHEARD));
        return others;
    }

    void hear(InetAddressAndPort neighbour, Health health) {
        otherReplicas.replace(neighbour, health);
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
        int before = ticksOfOldestRead;
        int now = reads.tick();
        ticksOfOldestRead = now;
        if (now == PATIENCE_TICKS) {
            logStall("left a read unanswered");
        } else if (before >= PATIENCE_TICKS && now < PATIENCE_TICKS) {
            LOG.warn("The disk answers reads again");
        }
        if (ticksSinceSync.get() < PATIENCE_TICKS && ticksSinceSync.incrementAndGet() == PATIENCE_TICKS) {
            logStall("synced nothing");
        }
    }

    private static void logStall(String how) {
        LOG.error(
                "A disk has {} for {} s: meanwhile this node answers nobody, if others can take its place",
                how,
                TICK.multipliedBy(PATIENCE_TICKS).toSeconds());
    }
}
