package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.sim.World;
import dev.decant.store.transfer.TransferCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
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

    @Test
    void aDrainDoesNotWaitForAFillWhosePiecesTheOthersHave() {
        drainAmidAFill(call -> false);
        assertThat(joiner.node().replicas()).isEmpty();

        world.nodes().network().intercept(call -> false);
        store.end();
    }

    @Test
    void butKeepsTheLastCopyOfAPiece() {
        drainAmidAFill(call -> {
            boolean isForJoiner = call.address().equals("east-hot1");
            // A successor copies whichever replica answers it first, and a copy of this one would have the piece too.
            if (isForJoiner && call.call().kind().name().equals("ping")) {
                call.holdAnswer(send -> world.timeline().after(ofMillis(50).toNanos(), send));
            }
            return call.call().kind().equals(TransferCalls.LOAD) && !isForJoiner;
        });
        assertThat(joiner.node().replicas()).hasSize(1);

        world.nodes().network().intercept(call -> false);
        store.end();
    }

    private void drainAmidAFill(Predicate<SimulatedNetwork.Exchange> isLost) {
        store.create("moving", "cold", 1);
        for (int number = 0; number < 20; number++) {
            store.put("east", "moving", "k" + number, "v" + number);
        }
        world.runFor(ofSeconds(30));
        world.nodes().network().intercept(call -> call.call().kind().equals(TransferCalls.VERIFY) || isLost.test(call));
        store.move("moving", "hot", 1);
        world.runFor(ofSeconds(5));

        SimulatedNode spare = world.nodes().addNode("east", "hot");
        store.ask(role -> role.nodes().add(spare.self()).thenCompose(role.nodes()::order));
        store.ask(role -> role.nodes().drain("east-hot1").thenCompose(role.nodes()::order));
        world.runFor(ofSeconds(60));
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
