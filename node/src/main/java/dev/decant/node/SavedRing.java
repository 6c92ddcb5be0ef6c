package dev.decant.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.bulk.RingTokens;
import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.internals.Overrides;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.locator.InetAddressAndPort;

/**
 * Gives a disk what it lacks of the ring, from the configuration. Gossip does not tell of a node that has been down since
 * before its peers started. In a ring without it the next node would pass for a replica, and count toward a quorum.
 */
final class SavedRing {
    private SavedRing() {}

    /** The same on every disk, so that an emptied node is still itself to drivers, and still gets its hints. */
    static UUID hostIdOf(InetAddressAndPort node) {
        return UUID.nameUUIDFromBytes((DatabaseDescriptor.getClusterName() + node).getBytes(UTF_8));
    }

    /**
     * Call it before Cassandra loads the ring, since the snitch reads the saved sites only once.
     *
     * @param peers the addresses of the other members, but for those that an operator has given up
     */
    static void complete(List<RingMember> members, List<String> peers) throws IOException {
        Set<InetAddressAndPort> saved =
                new HashSet<>(SystemKeyspace.loadTokens().keySet());
        saved.retainAll(SystemKeyspace.loadHostIds().keySet());
        saved.retainAll(SystemKeyspace.loadDcRackInfo().keySet());
        List<String> sites = members.stream().map(RingMember::site).toList();
        for (int place = 0; place < members.size(); place++) {
            RingMember member = members.get(place);
            if (peers.contains(member.address())) {
                InetAddressAndPort peer = InetAddressAndPort.getByName(member.address());
                if (!saved.contains(peer)) {
                    Overrides.savePeer(peer, hostIdOf(peer), member.site(), RingTokens.of(sites, place));
                }
            }
        }
    }
}
