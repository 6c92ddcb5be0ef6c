package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Step;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FullLogsTest {
    private record ShortLogs(long logBytes, Duration nearBatchEvery, int streamPages) implements StoreLimits {}

    private final StoreWorld store = new StoreWorld(
            1,
            SimulatedStore.Shape.of(3, new ShortLogs(1000, Duration.ofMillis(1500), 3)),
            Limits.STANDARD,
            "east",
            "west");

    @Test
    void replicasComeToRestAfterMoreSealsThanALogHolds() {
        List<String> tables = IntStream.range(0, 12).mapToObj(it -> "t" + it).toList();
        tables.forEach(it -> store.create(it, "hot", 8));
        tables.stream().map(it -> store.move(it, "cold", 1)).toList().forEach(it -> store.await(it, Step.PURGED));
        store.world().runFor(Duration.ofMinutes(2));

        long before = syncs();
        store.world().runFor(Duration.ofSeconds(40));

        assertThat(syncs()).isEqualTo(before);
    }

    private long syncs() {
        return store.node("east-hot1").drive().folders().stream()
                .mapToLong(it -> it.image().syncs())
                .sum();
    }
}
