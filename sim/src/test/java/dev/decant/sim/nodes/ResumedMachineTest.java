package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.NodeCalls.Heard;
import dev.decant.store.call.NodeCalls.Roll;
import dev.decant.store.replica.LocalReplica;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The simulator cannot put a process's memory back. So the witnesses are told what the node's forgotten future would have told them. */
class ResumedMachineTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final SimulatedNode resumed = store.node("east-hot1");

    @Test
    void itStopsVotingWithinAQuarterOfASecondAndIsRebuilt() {
        List<LocalReplica> before = afterCallsFromItsFuture(true);

        assertThat(before).isNotEmpty().noneMatch(it -> it.voice().voting());
        store.awaitNodes();
        assertThat(store.get("east", "t", "k")).contains("1");
        store.end();
    }

    @Test
    void aLateCallThatHasNotHeardItsWitnessAccusesNobody() {
        assertThat(afterCallsFromItsFuture(false))
                .isNotEmpty()
                .allMatch(it -> it.voice().voting());
    }

    private List<LocalReplica> afterCallsFromItsFuture(boolean hasHeardTheWitness) {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        store.world()
                .await(store.world().nodes().operator().clientIn(0).charters().get());
        List<LocalReplica> before = new ArrayList<>(resumed.node().replicas());
        for (String witness : List.of("east-hot2", "east-hot3")) {
            Heard heard = call(witness, 0, 0);
            call(witness, heard.greatest() + 3, hasHeardTheWitness ? heard.start() : 0);
        }
        store.world().runFor(ofMillis(260));
        return before;
    }

    private Heard call(String witness, long number, long start) {
        return store.world()
                .await(store.world()
                        .nodes()
                        .operator()
                        .clientIn(0)
                        .quorums()
                        .peers()
                        .call(
                                store.node(witness).self(),
                                NodeCalls.ROLL,
                                new Roll(resumed.self(), number, start),
                                ofSeconds(1)));
    }
}
