package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Ports;
import dev.decant.server.access.FirstToken;
import dev.decant.server.access.Tokens;
import dev.decant.sim.World;
import dev.decant.sim.store.Ring;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Processes that start with one configuration after another, on the simulator's store. */
class FirstTokenRestartsTest {
    private final World world = new World(1, List.of("east", "west"), Map.of("hot", false));
    private int runs;

    @Test
    void takingItOutOnlyOnTheHostsRevokesItToo() {
        assertThat(admits(start("one", "east", "first"), "first")).isTrue();
        assertThat(admits(start("one", "east", null), "first")).isFalse();

        assertThat(admits(start("one", "east", "first"), "first")).isFalse();
        assertThat(admits(start("new", "west", "first"), "first")).isFalse();
    }

    @Test
    void soDoesPuttingAnotherInItsPlace() {
        start("one", "east", "first");
        assertThat(admits(start("one", "east", "second"), "second")).isTrue();

        assertThat(admits(start("two", "east", "first"), "first")).isFalse();
        assertThat(admits(start("one", "east", "second"), "second")).isTrue();
    }

    @Test
    void aProcessThatNeverHadItRevokesNothing() {
        start("server-one", "east", "first");
        start("one", "east", null);

        assertThat(admits(start("server-one", "east", "first"), "first")).isTrue();
    }

    @Test
    void itNeedsTheCatalogOnceAndThenNoMore() {
        Ring catalog = world.store().ring(Store.CATALOG);
        catalog.setShut(0, true);
        Tokens tokens = start("one", "east", "first");
        assertThatThrownBy(() -> admits(tokens, "first")).hasMessageContaining("has not yet said");

        catalog.setShut(0, false);
        world.runFor(Duration.ofMinutes(1));
        catalog.setShut(0, true);
        assertThat(admits(tokens, "first")).isTrue();
    }

    private Tokens start(String process, String site, String secret) {
        Ports ports = world.ports(world.boot("run-" + runs++, site), (event, subject, detail) -> {});
        String digest = secret == null ? null : Tokens.digestOf(secret);
        FirstToken first = new FirstToken(ports.loop(), ports.metadata(), process, digest);
        first.start();
        world.runFor(Duration.ofSeconds(5));
        return new Tokens(ports.loop(), ports.metadata(), ports.loop().random(), digest, first::stands);
    }

    private boolean admits(Tokens tokens, String secret) {
        return world.await(tokens.check(secret)).isPresent();
    }
}
