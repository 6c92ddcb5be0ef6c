package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.row.Key;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.transfer.TransferCalls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A damaged folder has several pages of rows, and its second comparison with the quorum keeps failing. */
class SalvageTest {
    private final StoreWorld store = new StoreWorld(
            1,
            SimulatedStore.Shape.of(3, new StoreLimits() {
                @Override
                public int pageBytes() {
                    return 2000;
                }
            }),
            Limits.STANDARD,
            "east");

    /** The first key of each page that was compared. */
    private final List<Key> pages = new ArrayList<>();

    SalvageTest() {
        store.create("t", "hot", 1);
        for (int i = 0; i < 10; i++) {
            store.put("east", "t", "k" + i, i + "0".repeat(1000));
        }
        store.world().nodes().network().intercept(call -> {
            if (!call.call().kind().equals(TransferCalls.HEADS)) {
                return false;
            }
            Key first = ((TransferCalls.AskHeads) call.call().body()).keys().get(0);
            if (call.address().equals("east-hot2")) {
                pages.add(first);
            }
            boolean isRefused = !pages.isEmpty() && !first.equals(pages.get(0));
            if (isRefused) {
                call.fail("the test refuses it");
            }
            return isRefused;
        });
        store.node("east-hot1").drive().folders().forEach(it -> it.rot(true));
        store.world().runFor(ofMinutes(2));
    }

    @Test
    void itGoesOnFromThePageThatFailed() {
        assertThat(pages).hasSizeGreaterThan(2).containsOnlyOnce(pages.get(0));
    }

    @Test
    void itTriesEverMoreRarely() {
        assertThat(Collections.frequency(pages, pages.get(1))).isBetween(5, 15);
    }
}
