package dev.decant.sim.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.rounds.Change;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A simulated disk fails the run if one step loads more than two pages. Random runs seldom have enough large rows for that. */
class LargestRowsTest {
    private static final List<String> KEYS =
            IntStream.range(0, 8).mapToObj(it -> "k" + it).toList();

    private final StoreWorld store = new StoreWorld(1, "east", "west");

    @Test
    void aBacklogOfSmallWritesMeetsThemAfterAMove() {
        store.create("t", "hot", 1);
        writeInACut(" ".repeat(Change.DOCUMENT_BYTES - 2));
        store.await(store.move("t", "cold", 1), Step.PURGED);
        writeInACut("");
        store.end();

        KEYS.forEach(key -> assertThat(store.get("west", "t", key)).contains(key));
    }

    private void writeInACut(String padding) {
        store.world().backend().cutOff(1, true, true);
        store.world().runFor(Duration.ofSeconds(10));
        KEYS.forEach(key -> store.put("east", "t", key, key + padding));
        store.world().backend().heal();
    }
}
