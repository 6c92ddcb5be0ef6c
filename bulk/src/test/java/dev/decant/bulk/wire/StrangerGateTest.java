package dev.decant.bulk.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StrangerGateTest {
    private final StrangerGate gate = new StrangerGate(8);
    private final List<Integer> admitted = new ArrayList<>();
    private final List<Integer> closed = new ArrayList<>();

    @Test
    void failuresUseUpTheBudget() throws UnknownHostException {
        spendAnHour(arrive(1)).leave();
        arrive(2);

        assertThat(admitted).containsExactly(1);
    }

    @Test
    void oneThatAuthenticatesGetsBackWhatItPaidAndTheNewestIsServedFirst() throws UnknownHostException {
        StrangerGate.Visit rightful = spendAnHour(arrive(1));
        arrive(2, 2);
        arrive(2, 3);
        arrive(4, 4);
        rightful.authenticated();

        assertThat(admitted).containsExactly(1, 3, 4, 2);
    }

    @Test
    void aFloodFromManyAddressesNeitherDelaysNorPushesOutAKnownOne() throws UnknownHostException {
        arrive(1).authenticated();
        spendAnHour(arrive(2)).leave();
        for (int other = 10; other < 100; other++) {
            arrive(other);
            if (other % 30 == 0) {
                arrive(1);
            }
        }

        assertThat(admitted).containsExactly(1, 2, 1, 1, 1);
        assertThat(closed).isNotEmpty().doesNotContain(1);
        assertThat(gate.size()).isEqualTo(8);
    }

    @Test
    void aFloodThatWaitsDoesNotPushOutOneOfItsAddressThatHasBegun() throws UnknownHostException {
        spendAnHour(arrive(1));
        for (int other = 10; other < 100; other++) {
            arrive(1, other);
        }

        assertThat(closed).isNotEmpty().doesNotContain(1);
    }

    private static StrangerGate.Visit spendAnHour(StrangerGate.Visit visit) {
        visit.awaitTurn(() -> {});
        visit.endTurn(StrangerGate.cpuNanos() - Duration.ofHours(1).toNanos());
        return visit;
    }

    private StrangerGate.Visit arrive(int host) throws UnknownHostException {
        return arrive(host, host);
    }

    private StrangerGate.Visit arrive(int host, int name) throws UnknownHostException {
        StrangerGate.Visit visit = gate.visit(InetAddress.getByName("127.0.0." + host), () -> closed.add(name));
        visit.awaitAdmission(() -> admitted.add(name));
        return visit;
    }
}
