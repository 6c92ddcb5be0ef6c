package dev.decant.cassandra;

import static dev.decant.cassandra.CatalogRestarts.DOWN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Unavailable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CatalogRestartsTest {
    private static final int A_LEASE_AND_A_TENTH = 11;

    private long nanos;
    private final CatalogRestarts<Integer> restarts = new CatalogRestarts<>(Duration.ofSeconds(10), () -> nanos);

    @Test
    void aNewProcessCannotKnowAndWaits() {
        assertThat(secondsOfDistrust(1, 1, 1)).isEqualTo(A_LEASE_AND_A_TENTH);
    }

    @Test
    void aSitesOnlyNodeMayHaveLostItsDisk() {
        secondsOfDistrust(1);
        assertThat(secondsOfDistrust(2)).isEqualTo(A_LEASE_AND_A_TENTH);
    }

    @Test
    void soMayTwoThatRestartedWhileNobodyLooked() {
        secondsOfDistrust(1, 1, 1);
        nanos += TimeUnit.HOURS.toNanos(1);
        assertThat(secondsOfDistrust(2, 2, 1)).isEqualTo(A_LEASE_AND_A_TENTH);
    }

    @Test
    void oneOfThreeCostsNothingUnlessAnotherIsDown() {
        secondsOfDistrust(1, 1, 1);
        assertThat(secondsOfDistrust(DOWN, 1, 1)).isZero();
        assertThat(secondsOfDistrust(2, 1, 1)).isZero();
        assertThat(secondsOfDistrust(DOWN, 1, 1)).isZero();
        nanos += TimeUnit.HOURS.toNanos(1);
        assertThat(secondsOfDistrust(DOWN, 2, 1)).isEqualTo(A_LEASE_AND_A_TENTH);
    }

    @Test
    void twoThatStayDownInALargeRingHoldNothingUpForGood() {
        secondsOfDistrust(1, 1, 1, 1, 1, 1);
        assertThat(secondsOfDistrust(DOWN, 1, 1, DOWN, 1, 1)).isEqualTo(A_LEASE_AND_A_TENTH);
    }

    private long secondsOfDistrust(long... connections) {
        Map<Integer, Long> nodes = new HashMap<>();
        for (long connection : connections) {
            nodes.put(nodes.size(), connection);
        }
        long began = nanos;
        while (!trusts(nodes) && nanos - began < TimeUnit.MINUTES.toNanos(1)) {
            nanos += TimeUnit.MILLISECONDS.toNanos(100);
        }
        return TimeUnit.NANOSECONDS.toSeconds(nanos - began);
    }

    private boolean trusts(Map<Integer, Long> nodes) {
        try {
            restarts.requireLeasesLapsed(nodes);
            return true;
        } catch (Unavailable waiting) {
            return false;
        }
    }
}
