package dev.decant.mover.nodes;

import static dev.decant.mover.nodes.PaperSite.TB;
import static dev.decant.store.format.Standing.Stage.ARRIVING;
import static dev.decant.store.format.Standing.Stage.DRAINING;
import static dev.decant.store.format.Standing.Stage.GIVEN_UP;
import static dev.decant.store.format.Standing.Stage.SETTLED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.catalog.GroupSizes;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlannerTest {
    private static final Duration AFTER = Duration.ofMinutes(15);

    @ParameterizedTest
    @CsvSource({
        "1, 2, 0, true",
        "3, 2, 0, true",
        "1, 2, 2, true",
        "3, 2, 2, true",
        "1, 2, 2, false",
        "3, 8, 0, true",
        "1, 8, 0, false",
        "1, 4, 0, true"
    })
    void aRingGrowsFromThreeNodesToSixAndShrinksBack(int racks, int hotGroups, int coldGroups, boolean isOneByOne) {
        for (int seed = 0; seed < 40; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            PaperSite site = new PaperSite();
            site.addNodes(3, racks, 8 * TB, SETTLED);
            long coldBytes = random.nextInt(3) * TB / 4;
            IntStream.range(0, hotGroups).forEach(it -> site.addGroup("hot", TB / 2 + random.nextLong(TB / 50)));
            IntStream.range(0, coldGroups)
                    .forEach(it -> site.addGroup("cold", coldBytes + random.nextLong(1 + coldBytes / 25)));

            long grown = 0;
            for (int i = 0; i < (isOneByOne ? 3 : 1); i++) {
                site.addNodes(isOneByOne ? 1 : 3, racks, 8 * TB, ARRIVING);
                grown += bytesOf(site.settle());
            }
            long least = site.displacedBytes();
            assertThat(site.unevenness()).as("seed %d", seed).isLessThan(0.15);
            assertThat(grown / (double) least).as("seed %d", seed).isLessThanOrEqualTo(1.2);
            assertThat(racks < 3 || site.isOnThreeRacks()).isTrue();

            long shrunk = 0;
            for (NodeRef node : site.nodes().subList(3, 6)) {
                site.set(node, DRAINING);
                shrunk += isOneByOne ? bytesOf(site.settle()) : 0;
            }
            assertThat((shrunk + bytesOf(site.settle())) / (double) least)
                    .as("seed %d", seed)
                    .isLessThanOrEqualTo(1.2);
            assertThat(site.displacedBytes()).isZero();
        }
    }

    @Test
    void aRingAtRestCopiesNothingHoweverUneven() {
        PaperSite site = new PaperSite();
        site.addNodes(6, 3, 8 * TB, SETTLED);
        IntStream.range(0, 8).forEach(it -> site.addGroup("hot", it % 2 * TB));

        assertThat(site.settle()).isEmpty();
    }

    @Test
    void ofTwoDrainsWithOneSpareOneEnds() {
        PaperSite site = ring(4, 1, 8);
        site.nodes().subList(0, 2).forEach(it -> site.set(it, DRAINING));

        site.settle();

        assertThat(site.survey().groupsOn(site.nodes().get(1))).isEmpty();
    }

    @Test
    void aDrainWaitsForItsNodesJoinUnlessThatHasNoRoom() {
        PaperSite site = ring(4, 1, 8);
        NodeRef node = site.nodes().get(0);
        site.joinWithout(node);
        site.set(node, DRAINING);
        assertThat(site.settle()).isEmpty();

        site.fill(node);
        site.settle();

        assertThat(site.survey().groupsOn(node)).isEmpty();
    }

    @Test
    void replicasThatAreAllTooFullToJoinAreDrainedOneAtATime() {
        PaperSite site = ring(3, 3, 8);
        List<NodeRef> old = site.nodes();
        site.addNodes(3, 3, 10 * TB, ARRIVING);
        old.forEach(site::fill);
        old.forEach(site::joinWithout);
        old.forEach(it -> site.set(it, DRAINING));
        site.silence(old.get(2));
        assertThat(site.settle()).isEmpty();

        site.joinWithout(old.get(2));
        site.settle();

        assertThat(old).allMatch(it -> site.survey().groupsOn(it).isEmpty());
        assertThat(site.isOnThreeRacks()).isTrue();
    }

    @Test
    void aNodeWithTwoSeatsOfAGroupGivesOneUp() {
        PaperSite site = ring(3, 1, 1);
        site.move(2, site.nodes().get(0));

        assertThat(site.settle())
                .extracting(Succession::to)
                .containsExactly(site.nodes().get(2));
    }

    @Test
    void theWordForASuccessorThatNeverVotedIsNoneForItsPredecessor() {
        PaperSite site = ring(5, 1, 1);
        List<NodeRef> nodes = site.nodes();
        Holder holding = site.survey().groups().get(0).admitted("east", 0);
        Holder lost = holding.successorOn(nodes.get(3), 0);
        Holder next = lost.successorOn(nodes.get(4), 0);
        Supplier<List<Succession>> round =
                () -> new ReplicaPlanner(site.survey().withHolders(List.of(lost, next)), Set.of()).next();
        site.set(holding.node(), DRAINING);
        site.set(lost.node(), GIVEN_UP);
        List.of(lost.node(), holding.node(), nodes.get(1)).forEach(site::silence);

        assertThat(round.get()).isEmpty();

        site.set(holding.node(), GIVEN_UP);
        assertThat(round.get()).containsExactly(new Succession(next, next.node(), 0, true));
    }

    @Test
    void aGoneNodeNeedsNoOperatorOnlyIfBothNeighboursHaveNeverMetIt() {
        PaperSite site = new PaperSite();
        List<NodeRef> nodes = site.addNodes(4, 1, TB, SETTLED);
        site.addGroup("hot", 0);
        nodes.subList(0, 2).forEach(site::silence);
        site.set(nodes.get(0), Standing.Stage.GONE);
        site.joinWithout(nodes.get(2), 0, 1);
        assertThat(new ReplicaPlanner(site.survey(), Set.of()).next()).isEmpty();

        site.joinWithout(nodes.get(1));
        assertThat(new ReplicaPlanner(site.survey(), Set.of()).next()).isEmpty();

        site.joinWithout(nodes.get(1), 0);
        site.set(nodes.get(0), Standing.Stage.REMOVED);
        assertThat(new ReplicaPlanner(site.survey(), Set.of()).next()).isEmpty();

        site.set(nodes.get(0), Standing.Stage.GONE);
        assertThat(new ReplicaPlanner(site.survey(), Set.of()).next())
                .singleElement()
                .matches(it -> it.isByWord() && it.to().equals(nodes.get(3)));
    }

    @Test
    void largerDisksTakeMore() {
        PaperSite site = ring(6, 3, 24);
        site.addNodes(3, 3, 16 * TB, ARRIVING);

        site.settle();

        assertThat(site.unevenness()).isLessThan(0.15);
    }

    @Test
    void aThirdRackTakesAReplicaOfEveryGroup() {
        PaperSite site = ring(5, 2, 5);
        site.addNodes(1, 3, 8 * TB, ARRIVING);

        assertThat(site.settle()).hasSize(5);
        assertThat(site.isOnThreeRacks()).isTrue();
    }

    @Test
    void aDrainWaitsForRoomInItsRackAndARebuildingDoesNot() {
        PaperSite site = ring(3, 3, 2);
        site.addNodes(1, 3, TB / 2, SETTLED);
        NodeRef inAnotherRack = site.addNodes(1, 3, 8 * TB, SETTLED).get(0);
        site.set(site.nodes().get(0), DRAINING);
        assertThat(site.settle()).isEmpty();

        site.silence(site.nodes().get(0));
        assertThat(site.settle("n0")).extracting(Succession::to).containsExactly(inAnotherRack, inAnotherRack);
    }

    @Test
    void aSilentNodeIsReplacedAfterItsTimeUnlessMuchOfItsSiteIsSilent() {
        PaperSite site = ring(150, 3, 100);
        Silences silences = new Silences();
        site.nodes().subList(0, 3).forEach(site::silence);
        assertThat(silences.note(site.survey(), AFTER, AFTER)).isEmpty();
        assertThat(silences.note(site.survey(), AFTER.minusSeconds(1), AFTER)).isEmpty();
        assertThat(silences.note(site.survey(), Duration.ofSeconds(1), AFTER))
                .containsExactlyInAnyOrder("n0", "n1", "n2");
        assertThat(site.settle("n0", "n1", "n2"))
                .as("no successor can join beside the dead")
                .isEmpty();

        site.silence(site.nodes().get(3));
        assertThat(silences.note(site.survey(), AFTER, AFTER)).isEmpty();

        site.joinWithout(site.nodes().get(3));
        assertThat(silences.note(site.survey(), AFTER, AFTER))
                .as("the time of an outage does not count")
                .isEmpty();
        assertThat(silences.note(site.survey(), AFTER, AFTER)).hasSize(3);
    }

    @Test
    void rebootsInASmallSiteDoNotKeepADeadNodeFromBeingReplaced() {
        PaperSite site = ring(20, 3, 10);
        Silences silences = new Silences();
        site.silence(site.nodes().get(0));
        silences.note(site.survey(), AFTER, AFTER);
        assertThat(silences.note(site.survey(), AFTER.dividedBy(2), AFTER)).isEmpty();

        site.silence(site.nodes().get(1));
        assertThat(silences.note(site.survey(), AFTER, AFTER)).isEmpty();
        site.joinWithout(site.nodes().get(1));
        assertThat(silences.note(site.survey(), AFTER, AFTER)).isEmpty();

        assertThat(silences.note(site.survey(), AFTER.dividedBy(4), AFTER)).isEmpty();
        assertThat(silences.note(site.survey(), AFTER.dividedBy(4), AFTER)).containsExactly("n0");
    }

    @Test
    void aSiteOf1100NodesAnd2900GroupsGrowsAndLosesNodes() {
        PaperSite site = ring(1050, 30, 2900);
        site.addNodes(50, 30, 8 * TB, ARRIVING);

        assertThat(bytesOf(site.settle())).isEqualTo(site.displacedBytes());
        assertThat(site.unevenness()).isLessThan(0.15);

        site.silence(site.nodes().get(7));
        assertThat(site.settle("n7"))
                .extracting(Succession::to)
                .hasSizeBetween(7, 9)
                .doesNotHaveDuplicates();
        assertThat(site.isOnThreeRacks()).isTrue();
    }

    /** The sizing of the manual: 4 TB on each disk of 5.4 TB, and no spare node. */
    @Test
    void aDeadNodeOfAFullSizedSiteIsRebuiltOnEightOthersAtOnce() {
        long disk = 54 * TB / 10;
        PaperSite site = new PaperSite();
        List<NodeRef> nodes = site.addNodes(1125, 3, disk, SETTLED);
        site.addPlannedGroups(GroupSizes.replicasPerNode(nodes.size(), disk, 0), 4 * TB);
        assertThat(Headroom.replicasWithNowhereToGo(site.survey(), "ring")).isZero();
        NodeRef dead = nodes.get(0);
        site.silence(dead);
        SiteSurvey survey = site.survey();

        assertThat(new ReplicaPlanner(survey, Set.of(dead.name())).next())
                .allMatch(it -> it.bytes() == TB / 2)
                .extracting(Succession::to)
                .hasSize(8)
                .doesNotHaveDuplicates();
        assertThat(survey.groupsOn(dead).stream()
                        .flatMap(it -> it.holders().stream())
                        .map(Holder::node)
                        .distinct())
                .as("its neighbours, which are the sources")
                .hasSizeGreaterThan(14);

        site.settle(dead.name());
        site.set(nodes.get(1), DRAINING);
        assertThat(site.settle(dead.name())).hasSize(8);
        assertThat(site.isOnThreeRacks()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"30, 2, 60", "30, 2, 75", "30, 8, 75", "30, 8, 88", "6, 8, 75", "6, 8, 80"})
    void theAlertFiresJustIfThePlannerWouldLeaveAReplicaUnbuilt(int nodes, int replicasPerNode, int percentFull) {
        PaperSite site = new PaperSite();
        NodeRef dead = site.addNodes(nodes, 3, 100 * TB, SETTLED).get(0);
        site.addPlannedGroups(replicasPerNode, percentFull * TB);
        int withNowhereToGo = Headroom.replicasWithNowhereToGo(site.survey(), "ring");

        site.silence(dead);
        site.settle(dead.name());

        assertThat(withNowhereToGo > 0).isEqualTo(!site.survey().groupsOn(dead).isEmpty());
    }

    @Test
    void aNodeIsRelievedFromNinetyPercentAndNoFurtherThanThat() {
        PaperSite site = ringOfTwelve(64);
        NodeRef node = site.nodes().get(0);
        site.clutter(node, 25 * TB);
        assertThat(site.settle()).isEmpty();

        site.clutter(node, 35 * TB);

        assertThat(site.settle()).extracting(it -> it.from().node()).containsExactly(node, node);
        assertThat(site.isOnThreeRacks()).isTrue();
    }

    @Test
    void aReplicaThatIsLeavingCountsAsGone() {
        PaperSite site = ringOfTwelve(64);
        site.clutter(site.nodes().get(0), 27 * TB);
        Succession first = new ReplicaPlanner(site.survey(), Set.of()).next().get(0);

        SiteSurvey meanwhile = site.survey().withHolders(List.of(first.from().successorOn(first.to(), 0)));

        assertThat(new ReplicaPlanner(meanwhile, Set.of()).next()).isEmpty();
    }

    @Test
    void noReplicaGoesToADiskThatItWouldTakePastEightyFivePercent() {
        PaperSite site = ringOfTwelve(76);
        site.clutter(site.nodes().get(0), 20 * TB);

        assertThat(site.settle()).isEmpty();
    }

    @Test
    void nodesOnOneFullDiskRelieveNobodyAndStillGrowAndDrain() {
        PaperSite site = new PaperSite();
        site.addNodes(3, 3, 100 * TB, SETTLED);
        IntStream.range(0, 4).forEach(it -> site.addGroup("hot", TB / 100));
        List<NodeRef> added = site.addNodes(3, 3, 100 * TB, ARRIVING);
        site.nodes().forEach(it -> site.clutter(it, 95 * TB));

        assertThat(site.settle()).hasSize(6);
        assertThat(site.settle()).isEmpty();

        site.set(added.get(0), DRAINING);
        assertThat(site.settle()).hasSize(2);
    }

    /** {@link PaperSite#settle} fails if replicas go round in circles. */
    @Test
    void reliefEndsOnAnyRingAndFillsNoOtherDisk() {
        int relieved = 0;
        for (int seed = 0; seed < 200; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            PaperSite site = ringOfTwelve(20 + random.nextInt(50));
            site.addNodes(random.nextInt(3), 3, 100 * TB, ARRIVING);
            for (NodeRef node : site.nodes()) {
                long free = site.survey().reports().get(node.name()).freeBytes();
                site.clutter(node, random.nextBoolean() ? free - random.nextLong(15 * TB) : 0);
                if (site.survey().reports().get(node.name()).freeBytes() < 3 * TB) {
                    site.fill(node);
                }
            }
            Set<String> before = overfullIn(site);

            site.settle();

            assertThat(before).as("seed %d", seed).containsAll(overfullIn(site));
            relieved += before.size() - overfullIn(site).size();
        }
        assertThat(relieved).isGreaterThan(400);
    }

    private static Set<String> overfullIn(PaperSite site) {
        return site.survey().reports().values().stream()
                .filter(it -> it.freeBytes() <= it.diskBytes() / 10)
                .map(it -> it.node().name())
                .collect(Collectors.toSet());
    }

    private static PaperSite ringOfTwelve(int percentFull) {
        PaperSite site = new PaperSite();
        site.addNodes(12, 3, 100 * TB, SETTLED);
        site.addPlannedGroups(8, percentFull * TB);
        return site;
    }

    private static PaperSite ring(int nodes, int racks, int groups) {
        PaperSite site = new PaperSite();
        site.addNodes(nodes, racks, 8 * TB, SETTLED);
        IntStream.range(0, groups).forEach(it -> site.addGroup("hot", TB / 2));
        return site;
    }

    private static long bytesOf(List<Succession> moves) {
        return moves.stream().mapToLong(Succession::bytes).sum();
    }
}
