package dev.decant.lab.store;

import dev.decant.protocol.port.Ports;
import dev.decant.sim.World;
import dev.decant.sim.store.FaultRates;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Nested;

/** The simulator's store keeps the contracts that Cassandra keeps in {@link CassandraStoreIT}. */
class SimulatedStoreTest {
    @Nested
    class Metadata extends MetadataStoreContract {
        Metadata() {
            super(new Simulated());
        }
    }

    @Nested
    class Rows extends CassandraRowsContract {
        Rows() {
            super(new Simulated());
        }
    }

    @Nested
    class Bulk extends BulkContract {
        Bulk() {
            super(new Simulated());
        }
    }

    @Nested
    class Changes extends ChangeLogContract {
        Changes() {
            super(new Simulated());
        }
    }

    private static final class Simulated implements Subject {
        private final World world = new World(1, List.of("a", "b"), Map.of("hot", true, "cold", true));
        private final List<Ports> ports = world.sites().stream()
                .map(site -> world.ports(world.boot("tester", site), (event, subject, detail) -> {}))
                .toList();

        Simulated() {
            world.store().setFaultRates(FaultRates.CHOPPY);
        }

        @Override
        public <T> T call(int site, Function<Ports, CompletableFuture<T>> call) {
            return world.await(call.apply(ports.get(site)));
        }

        @Override
        public void whileCut(Runnable steps) {
            setCut(true);
            steps.run();
            setCut(false);
        }

        private void setCut(boolean isCut) {
            world.store().replication().setCut(0, 1, isCut);
            world.store().replication().setCut(1, 0, isCut);
        }
    }
}
