package dev.decant.node.catchup;

import static java.util.stream.Collectors.joining;

import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.dht.Range;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.locator.EndpointsByRange;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.repair.RepairParallelism;
import org.apache.cassandra.repair.messages.RepairOption;
import org.apache.cassandra.service.LoadBroadcaster;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.progress.ProgressEventType;
import org.apache.cassandra.utils.progress.ProgressListener;

/** Brings here all that one peer has of one keyspace and this node should: Cassandra's own full repair, one way. */
record OneWayRepair(InetAddressAndPort peer, String keyspace, List<Range<Token>> ranges) {
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);
    private static final double SLOWEST_BYTES_PER_SECOND = 10 << 20;
    private static final long LOOK_MILLIS = 100;

    /** One for each of the peers that shares some of the keyspace with this node. */
    static List<OneWayRepair> of(String keyspace, List<InetAddressAndPort> peers) {
        EndpointsByRange replicas = StorageService.instance.getRangeToAddressMap(keyspace);
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        List<Range<Token>> own = replicas.asMap().keySet().stream()
                .filter(range -> replicas.get(range).contains(self))
                .toList();
        return peers.stream()
                .map(peer -> new OneWayRepair(
                        peer,
                        keyspace,
                        own.stream()
                                .filter(range -> replicas.get(range).contains(peer))
                                .toList()))
                .filter(pull -> !pull.ranges.isEmpty())
                .toList();
    }

    /**
     * A repair that loses a message can wait for ever, so each has a deadline, the longer the more have missed theirs.
     *
     * @param isPeerRetired ends it at once. The fence's filter sees no streams, and the fence waits for this to return
     */
    void run(int missedDeadlines, BooleanSupplier isPeerRetired)
            throws InterruptedException, ExecutionException, TimeoutException {
        CompletableFuture<Void> done = new CompletableFuture<>();
        CountDownLatch ended = new CountDownLatch(1);
        done.whenComplete((success, failure) -> ended.countDown());
        ProgressListener listener = (tag, event) -> {
            if (event.getType() == ProgressEventType.SUCCESS) {
                done.complete(null);
            } else if (event.getType() == ProgressEventType.ERROR || event.getType() == ProgressEventType.COMPLETE) {
                done.completeExceptionally(new IllegalStateException(event.getMessage()));
            }
        };
        StorageService.instance.repair(keyspace, options(), List.of(listener));
        double bytes = LoadBroadcaster.instance.getLoadInfo().getOrDefault(peer, 0.0);
        long seconds = LEAST_PATIENCE.toSeconds() + (long) (bytes / SLOWEST_BYTES_PER_SECOND);
        long since = System.nanoTime();
        while (!ended.await(LOOK_MILLIS, TimeUnit.MILLISECONDS)) {
            if (isPeerRetired.getAsBoolean()) {
                StorageService.instance.forceTerminateAllRepairSessions();
                throw new Unavailable("giving up " + this + ", whose site is retired");
            }
            if (System.nanoTime() - since > TimeUnit.SECONDS.toNanos(seconds << missedDeadlines)) {
                throw new TimeoutException();
            }
        }
        done.get();
    }

    /** Leaves the ranges out, which are many. */
    @Override
    public String toString() {
        return "the pull of " + keyspace + " from " + peer;
    }

    private RepairOption options() {
        String hosts =
                FBUtilities.getBroadcastAddressAndPort().getHostAddressAndPort() + "," + peer.getHostAddressAndPort();
        String tokens =
                ranges.stream().map(range -> range.left + ":" + range.right).collect(joining(","));
        return RepairOption.parse(
                Map.of(
                        RepairOption.PULL_REPAIR_KEY,
                        "true",
                        RepairOption.INCREMENTAL_KEY,
                        "false",
                        RepairOption.REPAIR_PAXOS_KEY,
                        "false",
                        RepairOption.PARALLELISM_KEY,
                        RepairParallelism.PARALLEL.getName(),
                        RepairOption.HOSTS_KEY,
                        hosts,
                        RepairOption.RANGES_KEY,
                        tokens),
                DatabaseDescriptor.getPartitioner());
    }
}
