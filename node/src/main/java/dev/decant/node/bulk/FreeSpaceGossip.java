package dev.decant.node.bulk;

import dev.decant.node.internals.Overrides;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.concurrent.ScheduledExecutors;
import org.apache.cassandra.gms.ApplicationState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Tells the whole ring how much room this node has for moves. A quorum would take rows that one replica has no room
 * for, and hints and repairs would then fill that one, in whatever site it is.
 */
final class FreeSpaceGossip {
    /** One of those that Cassandra leaves to others. It holds mebibytes, in decimal. */
    private static final ApplicationState STATE = ApplicationState.X1;

    /** Any more is reported as this much, so that a node with room has nothing new to gossip. */
    private static final long PLENTY_MIB = 4096;

    private long told = -1;

    void start() {
        ScheduledExecutors.optionalTasks.scheduleWithFixedDelay(this::tell, 0, 1, TimeUnit.SECONDS);
    }

    private void tell() {
        long room = Math.min(PLENTY_MIB, DataDisks.roomForMoves() >> 20);
        if (room != told) {
            told = room;
            Overrides.gossip(STATE, Long.toString(room));
        }
    }

    /** Names a replica that lacks room for the bytes. One that is down holds up nobody. */
    static Optional<String> objection(Set<InetAddressAndPort> replicas, long bytes) {
        return replicas.stream()
                .flatMap(node -> roomOf(node)
                        .filter(room -> room <= bytes)
                        .map(room ->
                                "disk space on storage node %s: its disk is nearly full, with %d MiB left for moves"
                                        .formatted(node.getHostAddress(false), room >> 20))
                        .stream())
                .findFirst();
    }

    /** Empty if it is plenty, or unknown. */
    private static Optional<Long> roomOf(InetAddressAndPort node) {
        if (node.equals(FBUtilities.getBroadcastAddressAndPort())) {
            return Optional.of(DataDisks.roomForMoves());
        }
        return Optional.ofNullable(Gossiper.instance.getEndpointStateForEndpoint(node))
                .filter(state -> state.isAlive())
                .map(state -> state.getApplicationState(STATE))
                .map(room -> Long.parseLong(room.value))
                .filter(mebibytes -> mebibytes < PLENTY_MIB)
                .map(mebibytes -> mebibytes << 20);
    }
}
