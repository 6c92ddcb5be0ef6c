package dev.decant.sim.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Version;
import dev.decant.sim.check.KeyRequest.Status;
import dev.decant.sim.check.KeyRequest.Told;
import dev.decant.sim.check.KeyRequest.Verb;
import dev.decant.sim.check.KeyRequest.Wish;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Shows the checker histories that each site alone would pass. */
class WinnersAcrossSitesTest {
    private static final String ROOT = version(1);

    private final RoundHistory history = new RoundHistory("t/k", 1);

    private static String version(long micros) {
        return new Version(micros, 2).toString();
    }

    private void put(int site, Condition condition, Told told) {
        history.begin(site, new Wish(Verb.PUT, condition, Duration.ZERO), 10).hear(told, 20);
    }

    private static Told won(long turn) {
        return new Told(Status.OK, ROOT + version(turn), "");
    }

    @Test
    void twoWinnersFromOneVersionAreSeen() {
        put(0, Condition.ofVersion(ROOT), won(2));
        put(1, Condition.ofVersion(ROOT), won(3));

        assertThat(history.check(Long.MAX_VALUE)).isEqualTo(2);
        assertThatThrownBy(history::checkAcrossSites).hasMessageContaining("has won from the same version");
    }

    @Test
    void twoCreationsOfOneKeyAreSeen() {
        put(0, Condition.ABSENT, won(2));
        put(1, Condition.ABSENT, won(3));

        assertThat(history.check(Long.MAX_VALUE)).isEqualTo(2);
        assertThatThrownBy(history::checkAcrossSites).hasMessageContaining("it found no document");
    }

    @Test
    void oneWinnerBesideARefusalPasses() {
        put(0, Condition.ABSENT, won(2));
        put(1, Condition.ABSENT, Told.of(Status.NOT_HOME));

        assertThat(history.checkAcrossSites()).isEqualTo(1);
    }
}
