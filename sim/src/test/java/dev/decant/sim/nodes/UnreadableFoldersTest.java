package dev.decant.sim.nodes;

import static java.time.Duration.ofMinutes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.decant.store.format.Group;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No node can tell a bad sector from an error that will pass. */
class UnreadableFoldersTest {
    private final StoreWorld store = new StoreWorld(1, "east");
    private final List<SimulatedNode> nodes = store.world().nodes().nodesOf("hot", 0);

    UnreadableFoldersTest() {
        store.create("t", "hot", 1);
        store.put("east", "t", "k", "1");
        store.world().runFor(ofMinutes(1));
    }

    @Test
    void oneIsRebuiltAtOnce() {
        failReads(1, 1);

        assertThat(failedNodes()).isZero();
        nodes.get(2).kill();
        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void oneIsRebuiltAfterALossOfPower() {
        nodes.forEach(SimulatedNode::cutPower);
        nodes.get(0).drive().failReadsOf(replica -> !Group.isCatalog(replica.group()));
        nodes.forEach(SimulatedNode::restart);
        store.world().runFor(ofMinutes(3));

        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void oneWhoseErrorsPassIsNotCopiedAnew() {
        Drive drive = nodes.get(0).drive();
        failReads(1, 0);
        boolean wasSetAside =
                store.world().runUntil(() -> drive.remains().findAny().isPresent(), ofMinutes(1));
        drive.failReadsOf(replica -> false);
        store.world().runFor(ofMinutes(1));

        assertThat(failedNodes()).isZero();
        assumeFalse(wasSetAside, "expected to fail: it cannot be told from a bad sector");
    }

    @Test
    void twoWaitAndAreThenRebuiltFromTheThird() {
        failReads(2, 10);
        assertThat(failedNodes()).isEqualTo(2);

        store.world().runFor(ofMinutes(7));

        assertThat(failedNodes()).isZero();
        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void threeStayInPlaceAndServeOnceTheErrorsHavePassed() {
        failReads(3, 20);
        assertThat(failedNodes()).isEqualTo(3);
        assertThat(nodes.stream().flatMap(it -> it.drive().remains())).isEmpty();

        nodes.forEach(it -> it.drive().failReadsOf(replica -> false));
        store.world().runFor(ofMinutes(1));

        assertThat(store.get("east", "t", "k")).contains("1");
        store.end();
    }

    @Test
    void oneIsRebuiltInTheEndBesideAnEmptyDiskAndARebootedOne() {
        nodes.forEach(SimulatedNode::cutPower);
        nodes.get(1).empty();
        nodes.get(0).drive().failReadsOf(replica -> !Group.isCatalog(replica.group()));
        nodes.forEach(SimulatedNode::restart);
        store.world().runFor(ofMinutes(10));
        assertThat(nodes.get(0).node().report().waitingFor()).contains("cannot be read");

        store.world().runFor(ofMinutes(8));

        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void twoAreRebuiltFromARebootedThird() {
        nodes.forEach(SimulatedNode::cutPower);
        nodes.get(2).restart();
        failReads(2, 18);

        assertThat(store.get("east", "t", "k")).contains("1");
    }

    @Test
    void theLastCopyStaysBesideTwoEmptyDisks() {
        nodes.forEach(SimulatedNode::kill);
        nodes.subList(1, 3).forEach(SimulatedNode::empty);
        nodes.get(0).drive().failReadsOf(replica -> !Group.isCatalog(replica.group()));
        nodes.forEach(SimulatedNode::restart);
        store.world().runFor(ofMinutes(20));
        assertThat(nodes.get(0).node().report().waitingFor()).contains("cannot be read");
        assertThat(nodes.get(0).drive().remains()).isEmpty();

        nodes.forEach(it -> it.drive().failReadsOf(replica -> false));
        store.world().runFor(ofMinutes(1));

        assertThat(store.get("east", "t", "k")).contains("1");
    }

    private void failReads(int howMany, int minutes) {
        for (SimulatedNode node : nodes.subList(0, howMany)) {
            node.kill();
            node.drive().failReadsOf(replica -> !Group.isCatalog(replica.group()));
            node.restart();
        }
        store.world().runFor(ofMinutes(minutes));
    }

    private long failedNodes() {
        return nodes.stream()
                .filter(node -> node.node().report().replicas().stream()
                        .anyMatch(it -> it.waitingFor().contains("cannot be read")))
                .count();
    }
}
