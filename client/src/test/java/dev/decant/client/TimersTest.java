package dev.decant.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class TimersTest {
    @Test
    void aCallbackThatWaitsForAnotherCallStopsNoTimeoutOrRetry() throws IOException {
        try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Call<?> get = DecantClient.builder()
                    .servers(List.of(URI.create("http://127.0.0.1:" + silent.getLocalPort())))
                    .token("secret")
                    .attempts(2)
                    .timeout(Duration.ofMillis(200))
                    .build()
                    .documents("reviews")
                    .get("k");

            assertThat(get.async().handle((none, unanswered) -> get.execute()))
                    .failsWithin(Duration.ofMinutes(1))
                    .withThrowableThat()
                    .withCauseInstanceOf(DecantException.Unanswered.class);
        }
    }
}
