package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.support.Async;
import dev.decant.sim.store.CallOutcome;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DocumentExpiryTest {
    private static final TableRef TABLE = TableRef.named("t");

    private final World world = World.small(1, List.of("east"));
    private final SimulatedProcess<ServerRole> server = new Deployment(
                    world, new Deployment.Shape(1, 1, Duration.ofSeconds(10), new Limits() {}))
            .ready()
            .servers()
            .get(0);

    @Test
    void aKeyWhoseExpiryAlwaysFailsHoldsUpNoOther() {
        world.await(server.ask(role -> role.tables().create("t", "hot", 1, Optional.empty(), "test")));
        world.runFor(Duration.ofMinutes(1));
        List<Key> keys = keys("k", 4000).stream().sorted().toList();
        put(TABLE, keys, Duration.ofSeconds(1));

        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(refused -> call.payload().stream()
                                .anyMatch(
                                        it -> it instanceof Row row && row.key().equals(keys.get(0)))));
        world.runFor(Duration.ofSeconds(61));

        assertThat(present(TABLE, keys)).containsExactly(keys.get(0));
    }

    @Test
    void aTableWithMuchToExpireHoldsUpNoOther() {
        TableRef locks = TableRef.named("locks");
        for (TableRef table : List.of(TABLE, locks)) {
            world.await(server.ask(role -> role.tables().create(table.name(), "hot", 64, Optional.empty(), "test")));
        }
        world.runFor(Duration.ofMinutes(1));
        List<Key> sessions = keys("session", 16_000);
        Set<Key> slow = new HashSet<>(sessions);
        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.PARKED)
                        .filter(parked -> call.caller() != server.machine()
                                && call.payload().stream()
                                        .anyMatch(it -> it instanceof Row row && slow.contains(row.key()))));
        put(TABLE, sessions, Duration.ofSeconds(1));
        expireSlowlyFor(46);

        List<Key> held = keys("lock", 8);
        put(locks, held, Duration.ofSeconds(1));
        expireSlowlyFor(60);

        assertThat(present(locks, held)).isEmpty();
        assertThat(present(TABLE, sessions.subList(0, 100))).hasSizeBetween(20, 99);
        world.backend().setFaultInjector(any -> Optional.empty());
        expireSlowlyFor(60);
        assertThat(present(TABLE, sessions)).isEmpty();
    }

    private void expireSlowlyFor(int seconds) {
        for (int passed = 0; passed < seconds; passed += 2) {
            world.runFor(Duration.ofSeconds(2));
            world.backend().releaseParked();
        }
    }

    private static List<Key> keys(String prefix, int count) {
        return IntStream.range(0, count).mapToObj(it -> Key.of(prefix + it)).toList();
    }

    private void put(TableRef table, List<Key> keys, Duration ttl) {
        Documents documents = server.role().documents();
        Amendments.Deadline deadline =
                world.await(server.ask(role -> role.counts().after(ttl)));
        world.await(Async.forEach(
                keys,
                50,
                key -> documents
                        .reserve(table, key, 0)
                        .thenCompose(it -> documents.put(it, new byte[] {'{', '}'}, deadline, () -> true))));
    }

    private List<Key> present(TableRef table, List<Key> keys) {
        return keys.stream()
                .filter(key ->
                        world.await(server.role().documents().get(table, key)).isPresent())
                .toList();
    }
}
