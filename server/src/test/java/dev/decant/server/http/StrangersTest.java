package dev.decant.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StrangersTest {
    private final InetAddress client = InetAddress.getByAddress(new byte[] {127, 0, 0, 1});
    private final InetAddress flood = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    private final Strangers<String> strangers = new Strangers<>();

    StrangersTest() throws UnknownHostException {}

    @Test
    void aFloodPushesOutOnlyItsOwnOldest() {
        strangers.add(client, "client");
        strangers.add(flood, "0");
        assertThat(strangers.takeBeyond(2)).isEmpty();

        for (int i = 0; i < 10; i++) {
            strangers.add(flood, String.valueOf(i + 1));
            assertThat(strangers.takeBeyond(2)).contains(String.valueOf(i));
        }
    }

    @Test
    void addressesTakeTurns() {
        Stream.of("a", "b", "c").forEach(name -> strangers.add(flood, name));
        strangers.add(client, "client");

        assertThat(Stream.generate(strangers::takeInTurn).limit(5).flatMap(Optional::stream))
                .containsExactly("a", "client", "b", "c");
    }
}
