package dev.decant.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class LoopbackAddressesTest {
    @Test
    @EnabledOnOs(OS.LINUX)
    void theAddressesOfARunningClusterAreNotDrawnAgain() throws IOException {
        String first = LoopbackAddresses.draw(new Random(1)).of(2, 3);
        try (ServerSocket node = new ServerSocket(0, 1, InetAddress.getByName(first))) {
            assertThat(LoopbackAddresses.draw(new Random(1)))
                    .isNotEqualTo(LoopbackAddresses.around(node.getInetAddress().getHostAddress()));
        }
    }

    @Test
    void everyProcessOfTheLargestClusterHasItsOwnNumberAndTellsItsSite() throws Exception {
        LoopbackAddresses addresses = new LoopbackAddresses("127.16.200");
        Set<Integer> numbers = new HashSet<>();
        for (int site = 0; site < LoopbackAddresses.MAX_SITES; site++) {
            for (int index = 0; index < LoopbackAddresses.MAX_PER_SITE; index++) {
                String address = addresses.of(site, index);
                assertThat(LoopbackAddresses.site(InetAddress.getByName(address)))
                        .isEqualTo(site);
                assertThat(numbers.add(LoopbackAddresses.process(address))).isTrue();
            }
        }
        assertThat(numbers).allMatch(it -> it < LoopbackAddresses.TIERS * LoopbackAddresses.PER_TIER);
    }
}
