package dev.decant.node.internals;

import org.apache.cassandra.gms.EndpointState;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.gms.HeartBeatState;
import org.apache.cassandra.locator.InetAddressAndPort;

/** The latest that gossip has heard of a node. */
public final class Heartbeats {
    private Heartbeats() {}

    /** Its generation and then its version, in the order in which gossip compares them. */
    public static long of(InetAddressAndPort node) {
        EndpointState state = Gossiper.instance.getEndpointStateForEndpoint(node);
        HeartBeatState beat = state == null ? HeartBeatState.empty() : state.getHeartBeatState();
        return (long) beat.getGeneration() << Integer.SIZE | Math.max(0, beat.getHeartBeatVersion());
    }
}
