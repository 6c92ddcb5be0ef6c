package dev.decant.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.port.Ports;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import dev.decant.sim.World;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class MetricsGateTest {
    private final World world = World.small(1, List.of("a"));
    private final Ports ports = world.ports(world.boot("node", "a"), (event, subject, detail) -> {});
    private final Tokens tokens =
            new Tokens(ports.loop(), ports.metadata(), ports.loop().random(), null);
    private final MetricsGate gate = MetricsGate.of(tokens, Runnable::run);

    @Test
    void itAdmitsAValidTokenWithoutAPrefix() {
        Tokens.Issued whole = issue("prometheus", "");

        assertThat(world.await(gate.admits(whole.secret()))).isTrue();
        assertThat(world.await(gate.admits(issue("shop", "reviews:").secret()))).isFalse();
        assertThat(world.await(gate.admits("decant_" + "x".repeat(43)))).isFalse();
        world.await(tokens.revoke(whole.token().id()));
        assertThat(world.await(gate.admits(whole.secret()))).isFalse();
    }

    private Tokens.Issued issue(String name, String prefix) {
        return world.await(tokens.issue(
                new Tokens.Request(name, Role.READER, prefix, Optional.empty()),
                new Grant("operator", Role.OPERATOR, "")));
    }
}
