package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class SlowJoinsTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final World world = store.world();
    private final SimulatedNode joiner = store.node("east-hot1");

    SlowJoinsTest() {
        store.create("t", "hot", 1);
    }

    @Test
    void aCopyWhosePagesAreSlowTakesFewOfThem() {
        putMegabytes(20);
        joiner.empty();
        List<WireCall> pages = delay("clone", ofMillis(700));
        joiner.restart();
        store.awaitNodes();

        assertThat(pages).hasSizeBetween(5, 30);
    }

    @Test
    void aLongJoinStopsBlamingANeighbourThatAnswersAgain() {
        joiner.cutPower();
        putMegabytes(20);
        store.node("east-hot2").machine().pause(ofSeconds(8).toNanos());
        delay("fetch", ofSeconds(4));
        joiner.restart();
        world.runFor(ofSeconds(7));
        assertThat(joiner.node().report().waitingFor()).contains("east-hot2");

        world.runFor(ofSeconds(35));
        assertThat(joiner.node().report().waitingFor()).contains("catching up").doesNotContain("east-hot2");
    }

    private void putMegabytes(int count) {
        for (int number = 0; number < 10 * count; number++) {
            store.put("east", "t", "k" + number, number + "x".repeat(100_000));
        }
    }

    private List<WireCall> delay(String kind, Duration by) {
        List<WireCall> delayed = new ArrayList<>();
        world.nodes().network().intercept(call -> {
            if (call.call().kind().name().equals(kind)) {
                delayed.add(call.call());
                call.holdAnswer(send -> world.timeline().after(by.toNanos(), send));
            }
            return false;
        });
        return delayed;
    }
}
