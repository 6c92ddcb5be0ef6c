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
import java.util.List;
import java.util.Optional;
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
        Documents documents = server.role().documents();
        List<Key> keys = IntStream.range(0, 4000)
                .mapToObj(it -> Key.of("k" + it))
                .sorted()
                .toList();
        Amendments.Deadline deadline =
                world.await(server.ask(role -> role.counts().after(Duration.ofSeconds(1))));
        world.await(Async.forEach(
                keys,
                50,
                key -> documents
                        .reserve(TABLE, key, 0)
                        .thenCompose(it -> documents.put(it, new byte[] {'{', '}'}, deadline, () -> true))));

        world.backend()
                .setFaultInjector(call -> Optional.of(CallOutcome.REFUSED)
                        .filter(refused -> call.payload().stream()
                                .anyMatch(
                                        it -> it instanceof Row row && row.key().equals(keys.get(0)))));
        world.runFor(Duration.ofSeconds(61));

        assertThat(keys)
                .filteredOn(key -> world.await(documents.get(TABLE, key)).isPresent())
                .containsExactly(keys.get(0));
    }
}
