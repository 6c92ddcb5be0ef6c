package dev.decant.cluster.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Random;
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
}
