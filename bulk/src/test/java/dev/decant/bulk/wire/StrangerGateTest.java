package dev.decant.bulk.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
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

    /** Or a crowd's hellos would use up the budget, and all would give up before any had got it back. */
    @Test
    void ofACrowdTheFirstAuthenticateBeforeTheLastHaveBegun() throws UnknownHostException {
        StrangerGate roomy = new StrangerGate(1000);
        Queue<Runnable> granted = new ArrayDeque<>();
        List<Login> crowd = new ArrayList<>();
        for (int i = 0; i < 600; i++) {
            InetAddress from = InetAddress.getByAddress(new byte[] {127, 0, (byte) (i >> 8), (byte) i});
            crowd.add(new Login(roomy.visit(from, () -> {}), granted));
            crowd.get(i).visit.awaitAdmission(() -> {});
        }
        crowd.forEach(Login::send);

        long mostHalfwayIn = 0;
        while (!granted.isEmpty()) {
            granted.remove().run();
            mostHalfwayIn = Math.max(
                    mostHalfwayIn, crowd.stream().filter(Login::isHalfwayIn).count());
        }
        assertThat(mostHalfwayIn).isLessThan(50);
        assertThat(roomy.size()).isZero();
    }

    /** A hello, the end of TLS, and the three messages of a login to CQL. */
    private static final class Login {
        private static final int TURNS = 5;

        final StrangerGate.Visit visit;
        final Queue<Runnable> granted;
        int turns;

        Login(StrangerGate.Visit visit, Queue<Runnable> granted) {
            this.visit = visit;
            this.granted = granted;
        }

        void send() {
            visit.awaitTurn(() -> granted.add(this::work));
        }

        private void work() {
            visit.endTurn(StrangerGate.cpuNanos());
            if (++turns < TURNS) {
                send();
            } else {
                visit.authenticated();
            }
        }

        boolean isHalfwayIn() {
            return turns > 0 && turns < TURNS;
        }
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
