package dev.decant.sim.nodes;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.call.NodeCalls.Roll;
import dev.decant.store.format.LogVector;
import dev.decant.store.replica.LocalReplica;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The roll call. Where a test needs an exact position, it tells the witnesses what the node's forgotten future would have told them. */
class ResumedMachineTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final SimulatedNode resumed = store.node("east-hot1");

    @Test
    void itStopsVotingWithinAQuarterOfASecondAndIsRebuilt() {
        List<LocalReplica> before = afterCallsAheadBy(1);

        assertThat(before).isNotEmpty().noneMatch(it -> it.voice().voting());
        store.awaitNodes();
        assertThat(store.get("east", "t", "k")).contains("1");
        store.end();
    }

    @Test
    void aLateCallAccusesNobody() {
        assertThat(afterCallsAheadBy(0)).isNotEmpty().allMatch(it -> it.voice().voting());
    }

    @Test
    void soItIsIfItsProcessAndAllOfItsWitnessesHaveRestarted() {
        store.create("t", "hot", 1);
        Runnable resume = resumed.snapshot(it -> it.pause(Long.MAX_VALUE / 2));
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(1));

        resume.run();
        store.world().nodes().nodes().forEach(SimulatedNode::kill);
        store.world().nodes().nodes().forEach(SimulatedNode::restart);

        assertThat(store.world()
                        .runUntil(() -> resumed.node().report().waitingFor().contains("resumed"), ofMillis(250)))
                .isTrue();
        store.end();
    }

    private List<LocalReplica> afterCallsAheadBy(long entries) {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofSeconds(5));
        store.world()
                .await(store.world().nodes().operator().clientIn(0).charters().get());
        List<LocalReplica> before = new ArrayList<>(resumed.node().replicas());
        for (String witness : List.of("east-hot2", "east-hot3")) {
            before.stream()
                    .map(LocalReplica::unwritten)
                    .forEach(it -> it.logs().forEach(log -> call(witness, LogVector.of(log, it.at(log) + entries))));
        }
        store.world().runFor(ofMillis(260));
        return before;
    }

    private void call(String witness, LogVector reached) {
        store.world()
                .await(store.world()
                        .nodes()
                        .operator()
                        .clientIn(0)
                        .quorums()
                        .peers()
                        .call(store.node(witness).self(), NodeCalls.ROLL, new Roll(witness, reached), ofSeconds(1)));
    }
}
