package dev.decant.lab.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.Ports;
import dev.decant.server.access.Grant;
import dev.decant.server.access.Role;
import dev.decant.server.access.Tokens;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.store.FaultRates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random runs in which three sites issue, revoke and check tokens, under the simulator's failed and late writes, cuts,
 * crashes and clock steps. It is here since the simulator's own module does not see the server's.
 */
class TokenRunsTest {
    private static final List<String> SITES = List.of("east", "west", "north");
    private static final Grant ISSUER = new Grant("alice", Role.OPERATOR, "");
    private static final long TRUSTED_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long NEVER = Long.MAX_VALUE;

    private int revocations;
    private int refusals;

    @Test
    @Tag("slow")
    void noSiteAcceptsARevokedTokenOrRefusesAGoodOne() {
        LongStream.rangeClosed(1, 60).forEach(seed -> new Run(seed).play());

        assertThat(revocations).isGreaterThan(500);
        assertThat(refusals).isGreaterThan(500);
    }

    /** A token whose issue was acknowledged, and from when each site must refuse it. */
    private static final class Held {
        final Tokens.Issued issued;
        final int home;
        final long[] refusedFrom = new long[SITES.size()];
        boolean mayBeRevoked;
        boolean isRevoked;

        Held(Tokens.Issued issued, int home) {
            this.issued = issued;
            this.home = home;
            Arrays.fill(refusedFrom, NEVER);
        }
    }

    private record Server(Machine machine, Tokens tokens) {}

    private final class Run {
        final long seed;
        final World world;
        final SeededRandom random;
        final Server[] servers = new Server[2 * SITES.size()];
        final List<Held> held = new ArrayList<>();
        int names;

        Run(long seed) {
            this.seed = seed;
            world = World.small(seed, SITES);
            random = world.random();
            Arrays.setAll(servers, this::boot);
            new Deployment(world, new Deployment.Shape(0, 1, Duration.ofSeconds(10), Limits.STANDARD));
        }

        void play() {
            world.backend().setFaultRates(FaultRates.draw(random));
            for (int step = 0; step < 600; step++) {
                act(random.nextInt(servers.length));
                world.runFor(Duration.ofMillis(random.nextInt(400)));
            }
            world.backend().setFaultRates(FaultRates.NONE);
            world.backend().heal();
            world.backend().surfaceAll();
            world.runFor(Duration.ofMinutes(1));
            for (Server server : servers) {
                held.forEach(token -> expectSettled(server, token));
            }
        }

        void act(int number) {
            Server server = servers[number];
            if (held.isEmpty() || random.chance(0.05)) {
                String name = "token-" + names++;
                issue(server, name);
                if (random.chance(0.3)) {
                    issue(random.oneOf(servers), name);
                }
            } else if (random.chance(0.04)) {
                revoke(server, recent());
            } else if (random.chance(0.03)) {
                random.<Runnable>oneOf(
                                () -> world.backend().cutOff(server.machine().site(), true, true),
                                () -> world.backend().heal(),
                                () -> world.backend()
                                        .stirCatalog(server.machine().site()),
                                () -> server.machine()
                                        .clocks()
                                        .stepWall(random.oneOf(-1, 1)
                                                * Duration.ofHours(1).toNanos()),
                                () -> {
                                    server.machine().crash();
                                    servers[number] = boot(number);
                                })
                        .run();
            } else {
                check(server, recent());
            }
        }

        Held recent() {
            return random.pick(held.subList(Math.max(0, held.size() - 6), held.size()));
        }

        void issue(Server server, String name) {
            ask(server, tokens -> tokens.issue(new Tokens.Request(name, Role.READER, "", Optional.empty()), ISSUER))
                    .thenAccept(issued -> world.check(() -> {
                        assertThat(held)
                                .as("seed %d: two tokens named %s", seed, name)
                                .noneMatch(other -> other.issued.token().name().equals(name)
                                        && !other.mayBeRevoked
                                        && (other.home == server.machine().site()
                                                || (other.issued.everywhere() && issued.everywhere())));
                        held.add(new Held(issued, server.machine().site()));
                    }));
        }

        void revoke(Server server, Held token) {
            token.mayBeRevoked = true;
            ask(server, tokens -> tokens.revoke(token.issued.token().id()))
                    .thenAccept(answer -> answer.ifPresent(revoked -> {
                        revocations++;
                        token.isRevoked = true;
                        for (int site = 0; site < SITES.size(); site++) {
                            if (revoked.everywhere() || site == server.machine().site()) {
                                token.refusedFrom[site] = Math.min(
                                        token.refusedFrom[site],
                                        world.timeline().now() + TRUSTED_NANOS);
                            }
                        }
                    }));
        }

        void check(Server server, Held token) {
            int site = server.machine().site();
            boolean mustRefuse = world.timeline().now() > token.refusedFrom[site];
            ask(server, tokens -> tokens.check(token.issued.secret()))
                    .thenAccept(grant -> world.check(() -> {
                        if (mustRefuse) {
                            refusals++;
                            assertThat(grant)
                                    .as("seed %d: a revoked token", seed)
                                    .isEmpty();
                        } else if (site == token.home && !token.mayBeRevoked) {
                            assertThat(grant)
                                    .as("seed %d: a good token, at home", seed)
                                    .isPresent();
                        }
                    }));
        }

        void expectSettled(Server server, Held token) {
            if (token.isRevoked || !token.mayBeRevoked) {
                assertThat(world.await(ask(server, tokens -> tokens.check(token.issued.secret())))
                                .isEmpty())
                        .as("seed %d: in the end %s refuses %s", seed, server.machine(), token.issued.token())
                        .isEqualTo(token.isRevoked);
            }
        }

        <T> CompletableFuture<T> ask(Server server, Function<Tokens, CompletableFuture<T>> call) {
            CompletableFuture<Void> accepted = new CompletableFuture<>();
            server.machine().accept(() -> accepted.complete(null));
            return accepted.thenCompose(running -> call.apply(server.tokens()));
        }

        Server boot(int number) {
            Machine machine = world.boot("server-" + number, SITES.get(number % SITES.size()));
            Ports ports = world.ports(machine, (event, subject, detail) -> {});
            return new Server(machine, new Tokens(machine, ports.metadata(), machine.random(), null));
        }
    }
}
