package dev.decant.node.catchup;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import dev.decant.node.internals.EchoQuery;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ExecutorFactory;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Tells an old disk from one that merely lost its power, which after a reboot nothing on the machine can.
 *
 * <p>A node that has caught up raises a number on its disk, its <em>generation</em>, syncs it, and only then tells a few
 * peers, of this site and of others. So a disk that kept what it synced is never behind a peer, and one that is
 * behind has been put back. Every node remembers for its peers, also while it catches up.
 */
public final class StaleDiskDetector {
    private static final EchoQuery GENERATION = new EchoQuery("decant.mileage");
    private static final long TICK_MILLIS = 250;
    private static final int NEAR = 4;
    private static final int FAR = 9;

    private final DiskGenerations generations;
    private final long self = idOf(FBUtilities.getBroadcastAddressAndPort());
    private final List<InetAddressAndPort> near;
    private final List<InetAddressAndPort> far;
    private int ticks;

    /** Call it before the node listens: without the book, it would answer as if it had never heard of anyone. */
    public StaleDiskDetector(Path dataDir, List<InetAddressAndPort> neighbours, List<InetAddressAndPort> distant)
            throws IOException {
        generations = new DiskGenerations(dataDir.resolve("mileage"));
        generations.raise(self, 0);
        near = some(neighbours, NEAR);
        far = some(distant, FAR);
        GENERATION.answerWith(this::remember);
    }

    /** The same ones at each start, and others for each node. */
    private List<InetAddressAndPort> some(List<InetAddressAndPort> peers, int most) {
        return peers.stream()
                .sorted(Comparator.comparingLong(peer -> idOf(peer) * (self | 1)))
                .limit(most)
                .toList();
    }

    /** Whether a peer that answers in time has seen this node get further than this disk did. */
    boolean haveSeenALaterDisk() {
        List<CompletableFuture<Long>> answers = Stream.concat(near.stream(), far.stream())
                .map(peer -> tell(peer, 0))
                .toList();
        return answers.stream().anyMatch(seen -> seen.join() > generations.of(self));
    }

    /** From now until the process ends, the disk lacks nothing. */
    public void start() {
        ExecutorFactory.Global.executorFactory()
                .scheduled(false, "DiskGeneration")
                .scheduleWithFixedDelay(this::tick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** By the clock where it can, so that a disk that was emptied or old is at once ahead of the one before it. */
    private void tick() {
        long generation = Math.max(generations.of(self) + 1, System.currentTimeMillis());
        generations.raise(self, generation);
        // Before anyone is told, or a loss of power would look like an old disk, and keep a cut-off site down.
        generations.sync();
        ticks++;
        for (List<InetAddressAndPort> group : List.of(near, far)) {
            List<InetAddressAndPort> alive =
                    group.stream().filter(Gossiper.instance::isAlive).toList();
            if (!alive.isEmpty()) {
                // The answer matters if an earlier disk ran by a clock that was ahead.
                tell(alive.get(Math.floorMod(ticks, alive.size())), generation)
                        .thenAccept(seen -> generations.raise(self, seen));
            }
        }
    }

    /** Gives the most that the peer has been told. */
    private static CompletableFuture<Long> tell(InetAddressAndPort peer, long generation) {
        return GENERATION
                .ask(peer, Longs.toByteArray(generation))
                .thenApply(answer -> answer.map(Longs::fromByteArray).orElse(0L));
    }

    private byte[] remember(InetAddressAndPort peer, byte[] generation) {
        generations.raise(idOf(peer), Longs.fromByteArray(generation));
        return Longs.toByteArray(generations.of(idOf(peer)));
    }

    private static long idOf(InetAddressAndPort node) {
        return Hashing.sha256()
                .hashString(node.getHostAddressAndPort(), StandardCharsets.UTF_8)
                .asLong();
    }
}
