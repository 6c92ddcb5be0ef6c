package dev.decant.sim.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.sim.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The contract suite shows that this store is as good as the real one. These tests show that it is as bad. */
class StoreTest {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("sheet");
    private static final MetadataRow LINE = new MetadataRow("a", 1, new byte[0]);
    private static final Storage OLD = new Storage("0".repeat(32), "hot", 1);
    private static final Storage NEW = new Storage("1".repeat(32), "hot", 4);

    private final World world = new World(1, List.of("east", "west"), Map.of("hot", true));
    private final Store store = world.store();
    private final Ports east = world.ports(world.boot("e", "east"), (event, subject, detail) -> {});
    private final Ports west = world.ports(world.boot("w", "west"), (event, subject, detail) -> {});

    @Test
    void aFailedWriteHidesOnOneReplicaUntilAReadMeetsItAndThenStays() {
        store.setFaultInjector(
                call -> call.verb() == Call.Verb.WRITE ? Optional.of(CallOutcome.GHOST) : Optional.empty());
        assertThatThrownBy(() -> world.await(east.metadata().write(PARTITION, List.of(LINE))))
                .hasCauseInstanceOf(Unavailable.class);
        world.runFor(Duration.ofDays(3));
        assertThat(lines(east)).isEmpty();

        for (int turn = 0; turn < 3; turn++) {
            store.ring(Store.CATALOG).turnReads(0);
            assertThat(lines(east)).containsExactly(LINE);
        }
        assertThat(lines(west)).isEmpty();
        store.ring(Store.CATALOG).repair();
        assertThat(lines(west)).containsExactly(LINE);
    }

    /** The replacement falls into each step of the read in turn. */
    @Test
    void aRowThatAReadReturnsStaysThoughItsOnlyReplicaIsReplacedMeanwhile() {
        store.setFaultInjector(
                call -> Optional.of(call.verb() == Call.Verb.WRITE ? CallOutcome.GHOST : CallOutcome.RAGGED));
        int returned = 0;
        for (int delay = 1; delay <= 200; delay++) {
            Row row = Row.document(Key.of("k" + delay), new Version(1, 1), new byte[2]);
            int onlyHolder = (delay - 1) % Replicas.PER_SITE;
            world.await(east.rows().write(OLD, List.of(row)).exceptionally(failed -> null));
            store.ring("hot").turnReads(0);

            CompletableFuture<Optional<Row>> read = east.rows().read(OLD, row.key());
            world.runFor(Duration.ofNanos(delay * 75_000L));
            store.ring("hot").replaceNode(0, onlyHolder);

            if (world.await(read).isPresent()) {
                returned++;
                assertThat(store.assured(0, OLD, row.key())).isPresent();
            }
        }
        assertThat(returned).isBetween(1, 199);
    }

    @Test
    void aWriteDuringACutIsLostWithItsHintUntilItIsSettled() {
        store.replication().setCut(0, 1, true);
        world.await(east.metadata().write(PARTITION, List.of(LINE)));
        assertThatThrownBy(() -> world.await(west.metadata().settle(PARTITION, "", 9)))
                .hasCauseInstanceOf(Unavailable.class);
        world.runFor(Duration.ofSeconds(1));
        store.replication().loseHints();
        store.heal();
        world.runFor(Duration.ofHours(1));
        assertThat(lines(west)).isEmpty();

        world.await(west.metadata().settle(PARTITION, "", 9));
        assertThat(lines(west)).containsExactly(LINE);
    }

    @Test
    void anErasureIsForgotten() {
        world.await(east.metadata().erase(PARTITION, "a", "z", 1));
        world.await(east.metadata().write(PARTITION, List.of(LINE)));
        assertThat(lines(east)).isEmpty();

        world.runFor(Duration.ofHours(1));
        world.await(east.metadata().write(PARTITION, List.of(LINE)));
        assertThat(lines(east)).containsExactly(LINE);
    }

    @Test
    void aLoadMissesRowsAndAComparisonDoubtsJustThose() {
        List<Row> rows = plant(100);
        store.setFaultRates(FaultRates.CHOPPY);
        world.await(east.bulk().load(OLD, NEW, HashRange.ALL, Long.MAX_VALUE));

        List<Long> missing = rows.stream()
                .filter(row -> store.assured(0, NEW, row.key()).isEmpty())
                .map(row -> row.key().hash())
                .toList();
        assertThat(missing).isNotEmpty().hasSizeLessThan(rows.size());
        assertThat(world.await(east.bulk().compare(OLD, NEW, HashRange.ALL, Long.MAX_VALUE))
                        .doubts())
                .extracting(HashRange::from)
                .containsExactlyInAnyOrderElementsOf(missing);
        assertThat(store.visible(1, NEW)).isEmpty();
    }

    @Test
    void aPageThatIsTooLargeFails() {
        plant(100);
        store.setFaultRates(FaultRates.NONE.withPageBytes(50));
        assertThatThrownBy(() -> world.await(east.rows().scan(OLD, HashRange.ALL, 50)))
                .hasCauseInstanceOf(Unavailable.class);
        assertThat(world.await(east.rows().scan(OLD, HashRange.ALL, 5)).rows()).hasSize(5);
    }

    private List<MetadataRow> lines(Ports ports) {
        return world.await(ports.metadata().read(PARTITION, "", 9));
    }

    private List<Row> plant(int count) {
        List<Row> rows = IntStream.range(0, count)
                .mapToObj(number -> Row.document(Key.of("k" + number), new Version(1, 1), new byte[2]))
                .toList();
        rows.forEach(row -> store.plant(OLD, row));
        return rows;
    }
}
