package dev.decant.node.catchup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.node.fence.RetiredSites;
import dev.decant.node.internals.PeerRequests;
import dev.decant.node.replication.QuorumDeadline;
import dev.decant.protocol.catchup.ReplicaCatchUp;
import dev.decant.protocol.port.ReplicaPeers;
import dev.decant.protocol.port.Unavailable;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.TokenMetadata;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.NoSpamLogger;
import org.apache.cassandra.utils.concurrent.UncheckedInterruptedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the {@link ReplicaCatchUp} on this node's ring. */
public final class CatchUp implements ReplicaPeers {
    private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
    private static final NoSpamLogger NOW_AND_THEN = NoSpamLogger.getLogger(LOG, 10, TimeUnit.SECONDS);
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final StaleDiskDetector staleDiskDetector;
    private final OrderToGoOn goOn;
    private final List<InetAddressAndPort> neighbours;
    private final List<InetAddressAndPort> distant;
    private final Duration lease;
    private final RetiredSites retired;
    private final Predicate<InetAddressAndPort> hasFencedThisSite;
    private @Nullable UUID schema;
    private int missedDeadlines;

    /** Neighbours are the other nodes of this site; the distant are those of all other sites. */
    public CatchUp(
            StaleDiskDetector staleDiskDetector,
            OrderToGoOn goOn,
            List<InetAddressAndPort> neighbours,
            List<InetAddressAndPort> distant,
            Duration lease,
            RetiredSites retired,
            Predicate<InetAddressAndPort> hasFencedThisSite) {
        this.goOn = goOn;
        this.staleDiskDetector = staleDiskDetector;
        this.neighbours = neighbours;
        this.distant = distant;
        this.lease = lease;
        this.retired = retired;
        this.hasFencedThisSite = hasFencedThisSite;
    }

    /** Returns when the node may answer reads, however long that takes. The log says what it waits for. */
    public void run(DiskState disk) throws InterruptedException {
        if (disk == DiskState.INTACT) {
            return;
        }
        LOG.warn("The disk is {}: answering no reads until this node has caught up", disk);
        // Cassandra loads the schema before it replays the commit log, but takes its version from what it has
        // afterwards.
        // The node would then seem to agree with its peers, and pull nothing for the tables that it has not loaded.
        Schema.instance.reloadSchemaAndAnnounceVersion();
        ReplicaCatchUp protocol = new ReplicaCatchUp(this, disk == DiskState.DAMAGED);
        while (!succeeds(protocol)) {
            Thread.sleep(PAUSE.toMillis());
        }
        LOG.info(goOn.isGiven() ? "Caught up, as far as that went without the nodes that are down" : "Caught up");
    }

    private boolean succeeds(ReplicaCatchUp protocol) throws InterruptedException {
        // Noted before the keyspaces are listed: the list is whole only if every source turns out to have this version.
        schema = Schema.instance.getVersion();
        try {
            protocol.attempt().get();
            return true;
        } catch (ExecutionException failure) {
            if (!(failure.getCause() instanceof Unavailable waiting)) {
                throw new IllegalStateException("cannot catch up", failure.getCause());
            }
            NOW_AND_THEN.info("Catching up: " + waiting.getMessage());
            return false;
        }
    }

    @Override
    public List<String> inThisSite() {
        return sourcesAmong(neighbours);
    }

    @Override
    public List<String> inOtherSites() {
        return sourcesAmong(distant.stream()
                .filter(peer -> !retired.contains(peer))
                .filter(peer -> !goOn.isGiven() || (Gossiper.instance.isAlive(peer) && !hasFencedThisSite.test(peer)))
                .toList());
    }

    /** In a large ring, only the few that share data with this node. Without a schema or their tokens, any might. */
    private static List<String> sourcesAmong(List<InetAddressAndPort> peers) {
        TokenMetadata ring = StorageService.instance.getTokenMetadata();
        List<InetAddressAndPort> unknown =
                peers.stream().filter(peer -> !ring.isMember(peer)).toList();
        if (!unknown.isEmpty()) {
            throw new Unavailable("waiting for " + unknown + " to show their tokens");
        }
        List<InetAddressAndPort> sources = holdsNothing()
                ? peers
                : pullsFrom(peers).stream().map(OneWayRepair::peer).distinct().toList();
        return sources.stream().map(InetAddressAndPort::getHostAddressAndPort).toList();
    }

    /**
     * By its own schema, which may be only the one keyspace that was made while this node started. Nothing but a source can
     * show that a schema is not whole, so there must be one.
     */
    private static boolean holdsNothing() {
        return pullsFrom(List.of(FBUtilities.getBroadcastAddressAndPort())).isEmpty();
    }

    private static List<OneWayRepair> pullsFrom(List<InetAddressAndPort> peers) {
        return Schema.instance.getUserKeyspaces().stream()
                .flatMap(keyspace -> OneWayRepair.of(keyspace, peers).stream())
                .toList();
    }

    /** Like every call here it blocks, so that the protocol stays on one thread, and off Cassandra's. */
    @Override
    public CompletableFuture<Status> status(String peer) {
        return completedFuture(RunStatus.of(addressOf(peer))
                .join()
                .orElseThrow(() -> new Unavailable("waiting for " + peer + " to be up"
                        + (distant.contains(addressOf(peer)) ? ", in another site. " + goOn.howToGive() : ""))));
    }

    @Override
    public CompletableFuture<Void> pull(String peer) {
        InetAddressAndPort address = addressOf(peer);
        if (!PeerRequests.hasSchema(address, requireNonNull(schema)).join()) {
            if (distant.contains(address) && hasFencedThisSite.test(address)) {
                // Not by itself: the disk may be old, and this site's servers may still be answering reads.
                throw new Unavailable(peer + " has retired this site, and will give it nothing. " + goOn.howToGive());
            }
            PeerRequests.pullSchema(address).join();
            throw new Unavailable("waiting for " + peer + " to have the same schema");
        }
        retired.arrivals().letIn(pullsFrom(List.of(address)), OneWayRepair::peer, pulls -> pulls.forEach(this::run));
        return completedFuture(null);
    }

    private InetAddressAndPort addressOf(String peer) {
        return Stream.concat(neighbours.stream(), distant.stream())
                .filter(address -> address.getHostAddressAndPort().equals(peer))
                .findAny()
                .orElseThrow();
    }

    private void run(OneWayRepair pull) {
        try {
            pull.run(missedDeadlines, () -> retired.contains(pull.peer()));
        } catch (ExecutionException failure) {
            // Apart, since the quiet logger keeps each text that it has seen.
            LOG.warn("Catching up: {} failed: {}", pull, failure.getMessage());
            throw new Unavailable("trying " + pull + " again");
        } catch (TimeoutException late) {
            StorageService.instance.forceTerminateAllRepairSessions();
            missedDeadlines++;
            throw new Unavailable(pull + " took too long, and will be tried again");
        } catch (InterruptedException e) {
            throw new UncheckedInterruptedException(e);
        }
    }

    @Override
    public CompletableFuture<Void> hearWitnesses(List<String> inTheSitesOf) {
        List<InetAddressAndPort> silent = staleDiskDetector.stillToHear(
                inTheSitesOf.stream().map(this::addressOf).toList());
        if (!silent.isEmpty() && !goOn.isGiven()) {
            throw new Unavailable("waiting for the witnesses " + silent
                    + " in other sites, to tell a loss of power from an old disk. " + goOn.howToGive());
        }
        return completedFuture(null);
    }

    @Override
    public boolean isToldToGoOn() {
        return goOn.isGiven();
    }

    @Override
    public Duration uptime() {
        return Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
    }

    @Override
    public Duration lease() {
        return lease;
    }

    @Override
    public Duration requestTimeout() {
        return QuorumDeadline.timeout();
    }
}
