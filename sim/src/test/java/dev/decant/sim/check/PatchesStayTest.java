package dev.decant.sim.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.DocumentVersion;
import dev.decant.protocol.row.Version;
import dev.decant.sim.check.KeyRequest.Status;
import dev.decant.sim.check.KeyRequest.Told;
import dev.decant.sim.check.KeyRequest.Verb;
import dev.decant.sim.check.KeyRequest.Wish;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Site 0 patches twice, and loses its disks in between. Site 1 has shown the first patch, and loses nothing. */
class PatchesStayTest {
    private static final long LOSS = 70;

    private final RoundHistory history = new RoundHistory("t/k", 1);
    private long now;

    PatchesStayTest() {
        ask(0, Verb.PUT, 1, 0, "");
        ask(0, Verb.PATCH, 1, 5, "");
        ask(1, Verb.GET, 1, 5, "{\"id\":0,\"last\":1,\"q1\":1,\"s0\":{\"p1\":1}}");
        now = LOSS;
        ask(0, Verb.PATCH, 1, 6, "");
    }

    @Test
    void aFieldThatVanishesBeneathALaterPatchIsSeen() {
        ask(1, Verb.GET, 1, 6, "{\"id\":0,\"last\":3,\"q3\":1,\"s0\":{\"p3\":1}}");

        history.check(PatchesStayTest::until);
        assertThatThrownBy(() -> history.checkPatchesStay(PatchesStayTest::until))
                .hasMessageContaining("it lacks a patch of [GET 2");
    }

    @Test
    void theFieldThatBothPatchesSetMayBeTheLaterOnes() {
        ask(1, Verb.GET, 1, 6, "{\"id\":0,\"last\":3,\"q1\":1,\"q3\":1,\"s0\":{\"p3\":1}}");

        assertThatCode(() -> history.checkPatchesStay(PatchesStayTest::until)).doesNotThrowAnyException();
    }

    @Test
    void aPutEndsThem() {
        ask(1, Verb.PUT, 2, 0, "");
        ask(1, Verb.GET, 2, 0, "{\"id\":4}");

        assertThatCode(() -> history.checkPatchesStay(PatchesStayTest::until)).doesNotThrowAnyException();
    }

    private static long until(int site) {
        return site == 0 ? LOSS : Long.MAX_VALUE;
    }

    private void ask(int site, Verb verb, long root, long patched, String document) {
        DocumentVersion version = new DocumentVersion(
                new Version(root, 2), Amendments.NO_TURN, new TreeMap<>(patched == 0 ? Map.of() : Map.of(0, patched)));
        history.begin(site, new Wish(verb, Condition.ALWAYS, Duration.ZERO), now + 1, true)
                .hear(new Told(Status.OK, version.toString(), document), now + 10);
        now += 20;
    }
}
