package dev.decant.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.node.bulk.StatusGossip.RingMember;
import dev.decant.node.internals.Overrides;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.cassandra.db.SystemKeyspace;
import org.apache.cassandra.dht.Murmur3Partitioner.LongToken;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.locator.TokenMetadata;
import org.apache.cassandra.service.StorageService;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedRingTest {
    /** This node is the first of east, and south has been given up. */
    private static final List<String> SITES = List.of("east", "east", "west", "west", "west", "west", "south");

    @Test
    void aNodeThatGossipNeverTellsOfIsInTheRing(@TempDir Path dir) throws IOException {
        StorageEngine.start(dir);
        List<RingMember> members = IntStream.range(0, SITES.size())
                .mapToObj(it -> new RingMember("n" + it, SITES.get(it), "127.0.0." + (it + 1)))
                .toList();
        InetAddressAndPort heard = InetAddressAndPort.getByName("127.0.0.2");
        InetAddressAndPort down = InetAddressAndPort.getByName("127.0.0.4");
        Overrides.savePeer(heard, new UUID(1, 2), "east", 7);

        SavedRing.complete(
                members, members.subList(1, 6).stream().map(RingMember::address).toList());
        StorageService.instance.populateTokenMetadata();

        TokenMetadata ring = StorageService.instance.getTokenMetadata();
        assertThat(ring.getAllEndpoints()).hasSize(5);
        assertThat(ring.getTokens(heard)).containsExactly(new LongToken(7));
        assertThat(ring.getTokens(down)).containsExactly(new LongToken(Long.MIN_VALUE / 2 + 2));
        assertThat(ring.getHostId(down)).isEqualTo(SavedRing.hostIdOf(down));
        assertThat(SystemKeyspace.loadDcRackInfo().get(down)).containsEntry("data_center", "west");
    }
}
