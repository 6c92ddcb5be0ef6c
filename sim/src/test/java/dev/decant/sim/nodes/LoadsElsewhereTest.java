package dev.decant.sim.nodes;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.BackgroundPolicy;
import dev.decant.store.call.Call;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadsElsewhereTest {
    private static final Limits SMALL_CHUNKS = new Limits() {
        @Override
        public long chunkBytes() {
            return 2000;
        }
    };

    @ParameterizedTest
    @CsvSource({"8, true", "3600, false"})
    void aSiteVerifiesOnlyOnceASlowerOneHasLoadedUnlessThatStandsStill(int westsSeconds, boolean waits) {
        StoreWorld store = StoreWorld.small(SMALL_CHUNKS, "east", "west");
        store.create("t", "hot", 1);
        IntStream.range(0, 100).forEach(it -> store.put("east", "t", "k" + it, "1".repeat(100)));
        store.world().runFor(ofSeconds(5));
        for (int site = 0; site < 2; site++) {
            BackgroundPolicy hold = new BackgroundPolicy(
                    0, 0, 1, ofSeconds(site == 0 ? 4 : westsSeconds).toMillis());
            store.world()
                    .nodes()
                    .nodesOf("hot", site)
                    .forEach(it -> it.workers().follow(hold));
        }
        List<Call<?, ?>> calls = new ArrayList<>();
        store.world().nodes().network().intercept(it -> !calls.add(it.call().kind()));

        store.move("t", "cold", 1);
        store.world().runFor(ofSeconds(30));

        assertThat(calls).contains(TransferCalls.VERIFY);
        if (waits) {
            assertThat(calls.indexOf(TransferCalls.VERIFY)).isGreaterThan(calls.lastIndexOf(TransferCalls.LOAD));
        }
    }
}
