package dev.decant.node.fence;

import dev.decant.node.internals.PeerRequests;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.apache.cassandra.gms.Gossiper;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.Schema;
import org.apache.cassandra.utils.FBUtilities;

/**
 * Fetches the schema of a peer that shows another version. Cassandra does so too, but never again once an answer is lost, and
 * a node that is not yet sure of its fence drops both such questions and their answers.
 */
record SchemaPuller(Predicate<InetAddressAndPort> isShutOut) implements Runnable {

    @Override
    public void run() {
        UUID own = Schema.instance.getVersion();
        List<InetAddressAndPort> others = Gossiper.instance.getLiveTokenOwners().stream()
                .filter(peer -> !peer.equals(FBUtilities.getBroadcastAddressAndPort()) && !isShutOut.test(peer))
                .filter(peer -> !own.equals(Gossiper.instance.getSchemaVersion(peer)))
                .toList();
        if (!others.isEmpty()) {
            PeerRequests.pullSchema(others.get(ThreadLocalRandom.current().nextInt(others.size())));
        }
    }
}
