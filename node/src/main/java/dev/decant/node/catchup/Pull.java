package dev.decant.node.catchup;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.repair.RepairParallelism;
import org.apache.cassandra.repair.messages.RepairOption;
import org.apache.cassandra.service.LoadBroadcaster;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;
import org.apache.cassandra.utils.progress.ProgressEventType;
import org.apache.cassandra.utils.progress.ProgressListener;

/** Brings here all that one peer has of one keyspace and this node should: Cassandra's own full repair, one way. */
record Pull(InetAddressAndPort peer, String keyspace) {
    private static final Duration LEAST_PATIENCE = Duration.ofMinutes(1);
    private static final double SLOWEST_BYTES_PER_SECOND = 10 << 20;

    /** A repair that loses a message can wait for ever, so each has a deadline, the longer the more have missed theirs. */
    void run(int missedDeadlines) throws InterruptedException, ExecutionException, TimeoutException {
        String ranges = sharedRanges();
        if (ranges.isEmpty()) {
            return;
        }
        CompletableFuture<Void> done = new CompletableFuture<>();
        ProgressListener listener = (tag, event) -> {
            if (event.getType() == ProgressEventType.SUCCESS) {
                done.complete(null);
            } else if (event.getType() == ProgressEventType.ERROR || event.getType() == ProgressEventType.COMPLETE) {
                done.completeExceptionally(new IllegalStateException(event.getMessage()));
            }
        };
        StorageService.instance.repair(keyspace, options(ranges), List.of(listener));
        double bytes = LoadBroadcaster.instance.getLoadInfo().getOrDefault(peer, 0.0);
        long seconds = LEAST_PATIENCE.toSeconds() + (long) (bytes / SLOWEST_BYTES_PER_SECOND);
        done.get(seconds << missedDeadlines, TimeUnit.SECONDS);
    }

    private String sharedRanges() {
        InetAddressAndPort self = FBUtilities.getBroadcastAddressAndPort();
        return StorageService.instance.getRangeToAddressMap(keyspace).entrySet().stream()
                .filter(range -> range.getValue().endpoints().containsAll(List.of(self, peer)))
                .map(range -> range.getKey().left + ":" + range.getKey().right)
                .collect(joining(","));
    }

    private RepairOption options(String ranges) {
        String hosts =
                FBUtilities.getBroadcastAddressAndPort().getHostAddressAndPort() + "," + peer.getHostAddressAndPort();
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
                        ranges),
                DatabaseDescriptor.getPartitioner());
    }
}
