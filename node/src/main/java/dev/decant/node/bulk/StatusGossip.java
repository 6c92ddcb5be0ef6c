package dev.decant.node.bulk;

import dev.decant.bulk.NodeStatus;
import dev.decant.bulk.NodeStatus.Figures;
import dev.decant.node.internals.Overrides;
import java.io.File;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.ColumnFamilyStore;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.EndpointState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.gms.VersionedValue;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.metrics.StorageMetrics;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;

/** Tells the whole ring how this node does, so that any node that is up can tell an operator of all the others. */
public final class StatusGossip {
    /** One of those that Cassandra leaves to others. It holds the state and the figures, with spaces between. */
    private static final ApplicationState STATE = ApplicationState.X2;

    private static final Duration EVERY = Duration.ofSeconds(4);

    /** Cassandra's own detector can take over half a minute. Nothing but what operators see rests on this. */
    private static final Duration SILENT_AFTER = Duration.ofSeconds(12);

    public record RingMember(String name, String site, String address) {}

    private final List<RingMember> members;
    private final IntSupplier filesSetAside;
    private final IntSupplier pendingCompactions;
    private String state = NodeStatus.CATCHING_UP;
    private long requests = countRequests();
    private long countedAt = System.nanoTime();

    /** Only once the node gossips. */
    public StatusGossip(List<RingMember> members, IntSupplier filesSetAside, IntSupplier pendingCompactions) {
        this.pendingCompactions = pendingCompactions;
        this.filesSetAside = filesSetAside;
        this.members = members;
        ScheduledExecutors.optionalTasks.scheduleWithFixedDelay(this::tell, 0, EVERY.toMillis(), TimeUnit.MILLISECONDS);
    }

    public synchronized void sayUp() {
        state = NodeStatus.UP;
        tell();
    }

    private synchronized void tell() {
        String figures = LongStream.of(
                        StorageMetrics.load.getCount(),
                        DataDisks.freeBytes(),
                        requestRate(),
                        hintBytes(),
                        pendingCompactions(),
                        filesSetAside.getAsInt())
                .mapToObj(Long::toString)
                .collect(Collectors.joining(" "));
        Overrides.gossip(STATE, state + " " + figures);
    }

    int pendingCompactions() {
        return pendingCompactions.getAsInt();
    }

    private long requestRate() {
        long before = requests;
        long since = countedAt;
        requests = countRequests();
        countedAt = System.nanoTime();
        return Math.max(0, Math.round((requests - before) * 1e9 / Math.max(1_000_000_000, countedAt - since)));
    }

    private static long countRequests() {
        long count = 0;
        for (ColumnFamilyStore store : ColumnFamilyStore.all()) {
            count += store.metric.readLatency.latency.getCount() + store.metric.writeLatency.latency.getCount();
        }
        return count;
    }

    private static long hintBytes() {
        File[] files = DatabaseDescriptor.getHintsDirectory().toJavaIOFile().listFiles();
        return Stream.of(Objects.requireNonNullElse(files, new File[0]))
                .mapToLong(File::length)
                .sum();
    }

    String ownName() {
        return members.stream()
                .filter(member -> member.address()
                        .equals(FBUtilities.getBroadcastAddressAndPort().getHostAddress(false)))
                .map(RingMember::name)
                .findFirst()
                .orElseGet(FBUtilities.getBroadcastAddressAndPort()::toString);
    }

    List<NodeStatus> ring() {
        return members.stream().map(StatusGossip::statusOf).toList();
    }

    /** Null if the node is down. */
    private static @Nullable EndpointState heardOf(RingMember member) {
        try {
            InetAddressAndPort node = InetAddressAndPort.getByName(member.address());
            EndpointState heard = Gossiper.instance.getEndpointStateForEndpoint(node);
            // A node never hears of itself.
            return node.equals(FBUtilities.getBroadcastAddressAndPort()) || isFresh(heard) ? heard : null;
        } catch (UnknownHostException gone) {
            return null;
        }
    }

    private static boolean isFresh(EndpointState heard) {
        return heard != null
                && heard.isAlive()
                && System.nanoTime() - heard.getUpdateTimestamp() < SILENT_AFTER.toNanos();
    }

    private static NodeStatus statusOf(RingMember member) {
        EndpointState heard = heardOf(member);
        if (heard == null) {
            return NodeStatus.down(member.name(), member.site());
        }
        VersionedValue told = heard.getApplicationState(STATE);
        if (told == null) {
            return new NodeStatus(member.name(), member.site(), NodeStatus.CATCHING_UP, Figures.UNKNOWN);
        }
        String[] words = told.value.split(" ", -1);
        long[] n = Stream.of(words).skip(1).mapToLong(Long::parseLong).toArray();
        return new NodeStatus(member.name(), member.site(), words[0], new Figures(n[0], n[1], n[2], n[3], n[4], n[5]));
    }
}
