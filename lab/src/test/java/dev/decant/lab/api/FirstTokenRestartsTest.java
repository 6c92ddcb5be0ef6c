package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.Ports;
import dev.decant.server.access.FirstToken;
import dev.decant.server.access.Tokens;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.nodes.Drive;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.store.Backend;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Processes that start with one configuration after another, on the simulator's store. */
class FirstTokenRestartsTest {
    private final World world = World.small(1, List.of("east", "west"));
    private final List<Machine> machines = new ArrayList<>();

    @Test
    void takingItOutOnlyOnTheHostsRevokesItToo() {
        assertThat(admits(start("one", "east", "first"), "first")).isTrue();
        assertThat(admits(start("one", "east", null), "first")).isFalse();

        assertThat(admits(start("one", "east", "first"), "first")).isFalse();
        assertThat(admits(start("new", "west", "first"), "first")).isFalse();
    }

    @Test
    void aNewHostRevokesWhatItsFilesName() {
        start("old", "east", "first");
        start("new", "east", null, "first");

        assertThat(admits(start("old", "east", "first"), "first")).isFalse();
    }

    @Test
    void soDoesPuttingAnotherInItsPlace() {
        start("one", "east", "first");
        assertThat(admits(start("one", "east", "second"), "second")).isTrue();

        assertThat(admits(start("two", "east", "first"), "first")).isFalse();
        assertThat(admits(start("one", "east", "second"), "second")).isTrue();
    }

    /** Whoever took the second out may have meant it. A third in the files lets the operator in again. */
    @Test
    void goingBackToTheFirstRevokesBoth() {
        start("one", "east", "first");
        start("one", "east", "second");
        assertThat(admits(start("one", "east", "first"), "first")).isFalse();

        assertThat(admits(start("one", "east", "second"), "second")).isFalse();
        assertThat(admits(start("one", "east", "third"), "third")).isTrue();
    }

    @Test
    void aRevocationThatACutKeptFromASiteReachesIt() {
        start("one", "east", "first");
        world.backend().cutOff(1, true, true);
        start("one", "east", null);
        world.backend().cutOff(1, false, false);

        world.runFor(Duration.ofSeconds(5));

        assertThat(admits(start("two", "west", "first"), "first")).isFalse();
    }

    @Test
    void aProcessThatNeverHadItRevokesNothing() {
        start("server-one", "east", "first");
        start("one", "east", null);

        assertThat(admits(start("server-one", "east", "first"), "first")).isTrue();
    }

    @Test
    void itNeedsTheCatalogOnceAndThenNoMore() {

        world.nodes().killRing(Backend.CATALOG, 0);
        Tokens tokens = start("one", "east", "first");
        assertThatThrownBy(() -> admits(tokens, "first")).hasMessageContaining("has not yet said");

        world.backend().heal();
        world.runFor(Duration.ofMinutes(1));
        world.nodes().killRing(Backend.CATALOG, 0);
        assertThat(admits(tokens, "first")).isTrue();
    }

    @Test
    void aProcessThatRunsRefusesItOnceAnotherHasRevokedIt() {
        Tokens forgotten = start("forgotten", "west", "first");
        start("one", "east", "first");
        start("one", "east", null);
        world.runFor(Duration.ofSeconds(5));

        assertThat(admits(forgotten, "first")).isFalse();
    }

    @Test
    void aCatalogThatIsPutBackInEverySiteRevivesNone() {
        revokeAndPutTheCatalogBack(() -> {});

        assertThat(admits(start("one", "east", "first"), "first")).isFalse();
    }

    @Test
    void norIfOnlyTheFilesOfAProcessThatStartsLaterRemember() {
        revokeAndPutTheCatalogBack(() -> machines.forEach(Machine::crash));
        Tokens withOldFiles = start("one", "east", "first");
        start("two", "west", null, "first");
        world.runFor(Duration.ofSeconds(5));

        assertThat(admits(withOldFiles, "first")).isFalse();
    }

    /** The guarantees assume that this does not happen. Every disk, file and process is then as it was before the revocation. */
    @Test
    void itIsAdmittedAgainIfNothingRemembersItsRevocation() {
        revokeAndPutTheCatalogBack(() -> machines.forEach(Machine::crash));

        assertThat(admits(start("one", "east", "first"), "first")).isTrue();
    }

    private void revokeAndPutTheCatalogBack(Runnable justBefore) {
        start("one", "east", "first");
        Map<SimulatedNode, Drive.Copy> copies = new LinkedHashMap<>();
        world.nodes().nodes().forEach(it -> copies.put(it, it.drive().copy()));
        machines.forEach(Machine::crash);
        start("one", "east", null);
        justBefore.run();
        copies.forEach(SimulatedNode::putBack);
        copies.keySet().forEach(SimulatedNode::restart);
        world.runFor(Duration.ofMinutes(1));
    }

    private Tokens start(String process, String site, String secret, String... revoked) {
        Machine machine = world.boot("run-" + machines.size(), site);
        machines.add(machine);
        Ports ports = world.ports(machine, (event, subject, detail) -> {});
        String digest = secret == null ? null : Tokens.digestOf(secret);
        FirstToken first = new FirstToken(
                ports.loop(),
                ports.metadata(),
                process,
                digest,
                Stream.of(revoked).map(Tokens::digestOf).toList());
        first.start();
        world.runFor(Duration.ofSeconds(5));
        return new Tokens(
                ports.loop(),
                ports.loop()::wallMicros,
                ports.metadata(),
                ports.loop().random(),
                digest,
                first::stands);
    }

    private boolean admits(Tokens tokens, String secret) {
        return world.await(tokens.check(secret)).isPresent();
    }
}
