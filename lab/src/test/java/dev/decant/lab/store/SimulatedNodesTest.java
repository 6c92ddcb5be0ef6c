package dev.decant.lab.store;

import static java.time.Duration.ofSeconds;

import dev.decant.protocol.port.Ports;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.World;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.store.FaultRates;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Shard;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Nested;

/** Decant's own nodes, on the simulator's network and disks, keep the contracts of the ports. */
class SimulatedNodesTest {
    @Nested
    class Metadata extends MetadataStoreContract {
        Metadata() {
            super(new Nodes());
        }
    }

    @Nested
    class Rows extends RowsContract {
        Rows() {
            super(new Nodes());
        }
    }

    private static final class Nodes implements Subject {
        private final World world = new World(1, List.of("a", "b"), SimulatedStore.Shape.of(3, StoreLimits.STANDARD));
        private final List<SimulatedStore.Connection> connections = world.sites().stream()
                .map(site -> world.boot("tester", site))
                .map(machine -> world.connect(machine, world.eventsOf(machine)))
                .toList();

        Nodes() {
            world.found();
            world.backend().setFaultRates(FaultRates.CHOPPY);
        }

        @Override
        public <T> T call(int site, Function<Ports, CompletableFuture<T>> call) {
            return world.await(call.apply(connections.get(site).ports()));
        }

        @Override
        public Storage storage(String placement, int shards) {
            StoreClient client = connections.get(0).client();
            Storage storage = Samples.storage(placement, shards)
                    .spreadOver(world.await(client.directory().groupIds()));
            world.await(Async.map(
                    Shard.allOf(storage),
                    shard -> client.quorums()
                            .askAll(shard.group(), "a", TransferCalls.OPEN, new TransferCalls.Open(shard, "t"))));
            world.runFor(ofSeconds(1));
            return storage;
        }

        @Override
        public void whileCut(Runnable steps) {
            world.backend().cutOff(0, true, true);
            steps.run();
            world.backend().heal();
        }
    }
}
