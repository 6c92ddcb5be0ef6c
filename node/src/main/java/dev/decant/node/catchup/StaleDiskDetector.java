package dev.decant.node.catchup;

import com.google.common.primitives.Longs;
import dev.decant.node.internals.EchoQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ExecutorFactory;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Tells an old disk from one that merely lost its power, which after a reboot nothing on the machine can.
 *
 * <p>A node raises a number on its disk, its <em>generation</em>, syncs it, and only then tells its <em>witnesses</em>: a
 * few peers in each site. So a disk that kept what it synced is never behind a witness, and one that is behind has been
 * put back. Every node remembers for its peers, also while it catches up.
 */
public final class StaleDiskDetector {
    private static final EchoQuery GENERATION = new EchoQuery("decant.mileage");
    private static final long TICK_MILLIS = 250;
    private static final int NEAR = 4;
    private static final int IN_EACH_OTHER_SITE = 3;

    private final DiskGenerations generations;
    private final ResumeDetector resumes;
    private final long self = idOf(FBUtilities.getBroadcastAddressAndPort());
    private final long atStart;
    private final Testimony<InetAddressAndPort> testimony = new Testimony<>();
    private final Collection<List<InetAddressAndPort>> otherSites;
    private final List<InetAddressAndPort> near;
    private final List<InetAddressAndPort> far;
    private volatile Consumer<String> ifOld = why -> {};
    private volatile boolean isCaughtUp;
    private int ticks;

    /** Call it before the node listens: without the book, it would answer as if it had never heard of anyone. */
    public StaleDiskDetector(
            Path dataDir, List<InetAddressAndPort> neighbours, Collection<List<InetAddressAndPort>> otherSites)
            throws IOException {
        generations = new DiskGenerations(dataDir.resolve("mileage"));
        resumes = new ResumeDetector(generations);
        atStart = generations.of(self);
        // The node takes writes while it catches up. But just one step, or an old disk would overtake its witnesses.
        generations.raise(self, atStart + 1);
        generations.sync();
        this.otherSites = otherSites;
        near = some(neighbours, NEAR);
        far = otherSites.stream()
                .flatMap(site -> some(site, IN_EACH_OTHER_SITE).stream())
                .toList();
        GENERATION.answerWith(this::remember);
    }

    /** The same ones at each start, and others for each node. */
    private List<InetAddressAndPort> some(List<InetAddressAndPort> peers, int most) {
        return peers.stream()
                .sorted(Comparator.comparingLong(peer -> idOf(peer) * (self | 1)))
                .limit(most)
                .toList();
    }

    /** @param restartDamaged is called whenever a witness turns out to have seen a later disk than was thought */
    public void start(DiskState disk, Consumer<String> restartDamaged) {
        ifOld = disk == DiskState.DAMAGED ? why -> {} : restartDamaged;
        ExecutorFactory.Global.executorFactory()
                .scheduled(false, "DiskGeneration")
                .scheduleWithFixedDelay(() -> tick(restartDamaged), 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** For a node that is said never to have run: whichever witness knows better may be the last to come up. */
    public void awaitEveryWitness() throws InterruptedException {
        while (!testimony.silentAmong(near).isEmpty()
                || !testimony.silentAmong(far).isEmpty()) {
            Thread.sleep(TICK_MILLIS / 5);
        }
    }

    /**
     * For a disk that seems intact, as it also does if {@code run.dir} was put back with it. Such a node needs nobody's leave
     * to return, so this gives up soon. A later answer still ends the run.
     */
    public void askBriefly() {
        List<InetAddressAndPort> all =
                Stream.concat(near.stream(), far.stream()).toList();
        ask(all, witness -> true).completeOnTimeout(null, 1, TimeUnit.SECONDS).join();
    }

    /** Asks this site's witnesses, and gives those that are still needed to speak for the sites of these peers. */
    List<InetAddressAndPort> stillToHear(Collection<InetAddressAndPort> peers) {
        ask(near, Gossiper.instance::isAlive).join();
        return otherSites.stream()
                .filter(site -> site.stream().anyMatch(peers::contains))
                .map(site -> some(site, IN_EACH_OTHER_SITE))
                .filter(witnesses -> !testimony.speaksFor(witnesses))
                .flatMap(witnesses -> testimony.silentAmong(witnesses).stream())
                .toList();
    }

    /** From now until the process ends, the disk lacks nothing. */
    public void caughtUp() {
        isCaughtUp = true;
    }

    private void tick(Consumer<String> ifResumed) {
        alive(near).forEach(witness -> resumes.call(witness, ifResumed));
        inTurn(alive(far)).ifPresent(witness -> resumes.call(witness, ifResumed));
        ask(near, Gossiper.instance::isAlive);
        ask(far, Gossiper.instance::isAlive);
        if (isCaughtUp) {
            advance();
        }
        ticks++;
    }

    private static List<InetAddressAndPort> alive(List<InetAddressAndPort> witnesses) {
        return witnesses.stream().filter(Gossiper.instance::isAlive).toList();
    }

    private Optional<InetAddressAndPort> inTurn(List<InetAddressAndPort> witnesses) {
        return witnesses.isEmpty()
                ? Optional.empty()
                : Optional.of(witnesses.get(Math.floorMod(ticks, witnesses.size())));
    }

    private CompletableFuture<Void> ask(List<InetAddressAndPort> witnesses, Predicate<InetAddressAndPort> mayBeUp) {
        return CompletableFuture.allOf(testimony.silentAmong(witnesses).stream()
                .filter(mayBeUp)
                .map(witness -> GENERATION
                        .ask(witness, Longs.toByteArray(0))
                        .thenAccept(answer -> answer.ifPresent(seen -> hear(witness, Longs.fromByteArray(seen)))))
                .toArray(CompletableFuture<?>[]::new));
    }

    private synchronized void hear(InetAddressAndPort witness, long seen) {
        if (testimony.silentAmong(List.of(witness)).isEmpty()) {
            return;
        }
        if (seen > atStart) {
            // Before the answer counts, and before the disk takes a generation that would clear it at the next start.
            ifOld.accept("the disk is an old or emptied one: " + witness + " has seen this node get further");
            generations.raise(self, seen);
            generations.sync();
        }
        testimony.take(witness, seen);
        tell(witness, atStart + 1);
    }

    /** By the clock where it can, so that a disk that was emptied or old is at once ahead of the one before it. */
    private void advance() {
        long generation = Math.max(generations.of(self) + 1, System.currentTimeMillis());
        generations.raise(self, generation);
        // Before anyone is told, or a loss of power would look like an old disk.
        generations.sync();
        for (List<InetAddressAndPort> group : List.of(near, far)) {
            List<InetAddressAndPort> silent = testimony.silentAmong(group);
            inTurn(alive(group).stream()
                            .filter(witness -> !silent.contains(witness))
                            .toList())
                    .ifPresent(witness -> tell(witness, generation));
        }
    }

    /** A witness whose record has gone bad, and is ahead, would otherwise condemn this disk at its next start. */
    private void tell(InetAddressAndPort witness, long generation) {
        GENERATION
                .ask(witness, Longs.toByteArray(generation))
                .thenAccept(answer -> answer.ifPresent(seen -> generations.raise(self, Longs.fromByteArray(seen))));
    }

    private byte[] remember(InetAddressAndPort peer, byte[] generation) {
        generations.raise(idOf(peer), Longs.fromByteArray(generation));
        return Longs.toByteArray(generations.of(idOf(peer)));
    }

    private static long idOf(InetAddressAndPort node) {
        return DiskGenerations.idOf(node.getHostAddressAndPort());
    }
}
