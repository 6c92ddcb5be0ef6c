package dev.decant.sim.batch;

import static dev.decant.sim.batch.Fleet.EAST;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.catalog.CatalogIndexes;
import dev.decant.mover.config.Limits;
import dev.decant.operations.batch.MoveBatch;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.nodes.StoreWorld;
import dev.decant.store.port.StoreLimits;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchIndexTest {
    private static final MetadataPartition OPEN = MetadataPartition.everywhere("open-batches");

    private final Fleet fleet = new Fleet(1, Limits.STANDARD);

    @Test
    void aFinishedBatchLeavesTheOpenOnesAndIsStillListedAndNeverRunAgain() {
        finishBatch();
        fleet.world.runFor(ofMinutes(1));

        fleet.apply(List.of("t"), "placement=cold retain=0s");

        assertThat(fleet.world.backend().visible(EAST, OPEN))
                .extracting(MetadataRow::key)
                .containsExactly(" whole");
        List<MoveBatch> listed = fleet.ask(EAST, server -> server.batches().list());
        assertThat(listed).hasSize(1);
        assertThat(fleet.ordered).containsExactly("t");
    }

    @Test
    void theBatchesOfAnEarlierReleaseAreEnteredAndTheLastThousandListed() {
        finishBatch();
        List<MetadataRow> rows = fleet.world.backend().visible(EAST, CatalogIndexes.BATCHES);
        World world = StoreWorld.founded(1, SimulatedStore.Shape.of(1, StoreLimits.STANDARD), "east");
        IntStream.range(0, 1010)
                .forEach(number -> world.await(world.nodes()
                        .clientIn(0)
                        .metadata()
                        .write(
                                CatalogIndexes.BATCHES,
                                rows.stream()
                                        .map(it -> new MetadataRow(number + it.key(), it.stamp(), it.value()))
                                        .toList())));

        Deployment later = new Deployment(world, new Deployment.Shape(1, 1, ofSeconds(10), Limits.STANDARD)).ready();
        world.runFor(ofSeconds(30));

        var server = later.servers().get(0);
        List<MoveBatch> listed = world.await(server.ask(role -> role.batches().list()));
        assertThat(listed).hasSize(1000);
        assertThat(world.await(server.ask(role -> role.batches().status("999b")))
                        .state())
                .isEqualTo(MoveBatch.State.DONE);
    }

    private void finishBatch() {
        fleet.create(List.of("t"), "hot", "", 1);
        fleet.apply(List.of("t"), "placement=cold retain=0s");
        fleet.await(ofMinutes(1), () -> fleet.batch().progress().moves().purged() == 1);
    }
}
