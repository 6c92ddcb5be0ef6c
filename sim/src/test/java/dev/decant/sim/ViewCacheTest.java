package dev.decant.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.lease.ViewCache;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ViewCacheTest {
    private final World world = new World(1, List.of("a"), Map.of("hot", true));
    private final Ports real = world.ports(world.boot("server", "a"), (event, subject, detail) -> {});
    private final List<CompletableFuture<List<MetadataRow>>> reads = new ArrayList<>();
    private final Ports ports = new Ports(
            real.loop(), new SlowStore(), real.rows(), real.bulk(), real.changeLog(), real.wakeup(), real.events());
    private final ViewCache cache = new ViewCache(ports, new Catalog(ports, Limits.STANDARD), Limits.STANDARD);

    @Test
    void loadsWaitForASlowCatalogAndThenGoTogetherEvenAfterAFailure() {
        for (int table = 0; table < 10; table++) {
            cache.entry("table-" + table);
            world.await(Async.sleep(ports.loop(), Duration.ofMillis(1)));
        }
        assertThat(reads).hasSize(2);

        reads.get(0).completeExceptionally(new Unavailable("no quorum"));
        assertThat(reads).hasSize(10);
    }

    private final class SlowStore implements MetadataStore {
        @Override
        public CompletableFuture<List<MetadataRow>> read(MetadataPartition partition, String from, int limit) {
            reads.add(new CompletableFuture<>());
            return reads.get(reads.size() - 1);
        }

        @Override
        public CompletableFuture<List<MetadataRow>> settle(MetadataPartition partition, String from, int limit) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> write(MetadataPartition partition, List<MetadataRow> rows) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Void> erase(MetadataPartition partition, String first, String last, long stamp) {
            throw new UnsupportedOperationException();
        }
    }
}
