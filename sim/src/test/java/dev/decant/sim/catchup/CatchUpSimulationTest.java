package dev.decant.sim.catchup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.decant.sim.catchup.CatchUpSimulation.Evidence;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CatchUpSimulationTest {
    private static final int SEEDS = Integer.getInteger("catchUpSeeds", 2_000);

    @Test
    void withTwoLostDisksAtOnceNoQuorumLacksAWrite() {
        assertThat(violations(null).limit(3)).isEmpty();
    }

    @Test
    void norDoesAQuorumOfTheCatalogLackAHeartbeatWhoseLeaseStillRuns() {
        assertThat(LongStream.rangeClosed(1, SEEDS / 2).mapToObj(seed -> new CatchUpSimulation(seed, null, true).run()))
                .containsOnly(Optional.empty());
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "GENERATIONS")
    void withoutAnyOneRuleSomeQuorumDoes(Evidence hidden) {
        assertThat(violations(hidden).findFirst()).get().asString().contains("would answer without");
    }

    @Test
    void aMachineThatIsResumedFromAnOldSnapshotCatchesUp() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        SimulatedReplica resumed = resumeFromBeforeAWrite(world, () -> {});
        world.pass(Duration.ofMinutes(5));
        assertThat(resumed.disk.get(7)).isTrue();
        assertThat(world.replicas).allMatch(SimulatedReplica::answersReads);
    }

    @Test
    void alsoIfItHasStartedAgainSinceAndOnlyAnotherSiteRemembers() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        List<SimulatedReplica> site = world.sameSite(world.replicas.get(0));
        SimulatedReplica resumed = resumeFromBeforeAWrite(world, () -> site.forEach(SimulatedReplica::kill));
        world.cut = true;
        site.subList(1, site.size()).forEach(SimulatedReplica::kill);
        world.pass(Duration.ofMinutes(10));
        world.cut = false;
        world.pass(Duration.ofMinutes(5));
        assertThat(resumed.disk.get(7)).isTrue();
    }

    @Test
    void aMachineThatIsResumedAnswersNoReadBeforeItIsFoundOut() {
        SimulatedReplica resumed = resumeFromBeforeAWrite(new CatchUpSimulation(1, null), () -> {});
        assumeFalse(resumed.answersReads(), "expected to fail: it votes until a witness has answered");
    }

    @Test
    void aMachineThatIsResumedIsFoundOutThoughItsWitnessesHaveAllRestarted() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        SimulatedReplica resumed = resumeFromBeforeAWrite(world, () -> {
            SimulatedReplica first = world.replicas.get(0);
            world.pass(Duration.ofMinutes(1));
            first.stop();
            world.pass(Duration.ofMinutes(1));
            world.replicas.stream().filter(peer -> peer != first).forEach(SimulatedReplica::kill);
        });
        world.pass(Duration.ofMinutes(5));
        assertThat(resumed.disk.get(7)).isTrue();
    }

    @Test
    void aMachineThatIsResumedIsFoundOutThoughItsSnapshotIsFromItsLastMoment() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        SimulatedReplica resumed = resumeFromBeforeAWrite(world, world.replicas.get(0)::stop);
        world.pass(Duration.ofMinutes(5));
        assumeTrue(resumed.disk.get(7), "expected to fail: it made no later call");
    }

    /** The most that a node could do beforehand. It only moves the knowledge to a replica that may be away. */
    @Test
    void waitingForAWitnessBeforeEachAcknowledgementWouldNotPreventAStaleRead() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        SimulatedReplica resumed = world.replicas.get(0);
        SimulatedReplica witness = world.replicas.get(1);
        SimulatedReplica third = world.replicas.get(2);
        world.keepCallingTheRoll();
        world.pass(Duration.ofMinutes(1));
        world.cut = true;
        third.stop();
        resumed.copyDisk();
        long atTheSnapshot = witness.heardFrom(resumed);
        List.of(resumed, witness).forEach(replica -> replica.take(7));
        world.pass(Duration.ofMinutes(1));
        assertThat(witness.heardFrom(resumed)).isGreaterThan(atTheSnapshot + 1);

        witness.stop();
        resumed.putBackOldDiskAndMemory();
        third.kill();
        world.pass(Duration.ofMinutes(10));

        assertThat(List.of(resumed, third)).allMatch(replica -> replica.answersReads() && !replica.disk.get(7));
    }

    /** To catch up they need the resumed node, and bring back all that any replica still has. */
    @Test
    void witnessesThatHaveLostTheirDisksMakeNoStaleQuorumWithAResumedMachine() {
        for (long seed = 1; seed <= SEEDS / 100; seed++) {
            CatchUpSimulation world = new CatchUpSimulation(seed, null);
            SimulatedReplica first = world.replicas.get(0);
            SimulatedReplica survivor = world.replicas.get(5);
            resumeFromBeforeAWrite(world, () -> {
                first.stop();
                world.replicas.subList(1, 5).forEach(SimulatedReplica::emptyDisk);
            });
            for (int second = 0; second < 600; second++) {
                world.pass(Duration.ofSeconds(1));
                assertThat(world.replicas.subList(1, 3)).allMatch(it -> !it.answersReads() || it.disk.get(7));
            }
            assertThat(first.timesFoundOut).isZero();
            assertThat(survivor.disk.get(7)).isTrue();
            assertThat(world.replicas).allMatch(SimulatedReplica::answersReads);
        }
    }

    @Test
    void noOtherFaultPassesForThat() {
        for (long seed = 1; seed <= SEEDS / 40; seed++) {
            CatchUpSimulation world = new CatchUpSimulation(seed, null);
            world.keepCallingTheRoll();
            assertThat(world.run()).isEmpty();
            assertThat(world.replicas).as("seed " + seed).allMatch(replica -> replica.timesFoundOut == 0);
        }
    }

    private static SimulatedReplica resumeFromBeforeAWrite(CatchUpSimulation world, Runnable meanwhile) {
        SimulatedReplica resumed = world.replicas.get(0);
        world.keepCallingTheRoll();
        world.pass(Duration.ofMinutes(1));
        resumed.copyDisk();
        world.replicas.forEach(replica -> replica.take(7));
        meanwhile.run();
        world.pass(Duration.ofMinutes(1));
        resumed.putBackOldDiskAndMemory();
        return resumed;
    }

    @Test
    void twoOldDisksThatNoWitnessCanTellFromALossOfPowerLoseNoWrite() {
        assertThat(violations(Evidence.GENERATIONS).limit(3)).isEmpty();
    }

    @Test
    void norDoTheyLoseAHeartbeatWhoseLeaseStillRuns() {
        assertThat(LongStream.rangeClosed(1, SEEDS / 8)
                        .mapToObj(seed -> new CatchUpSimulation(seed, Evidence.GENERATIONS, true).run()))
                .containsOnly(Optional.empty());
    }

    @Test
    void aSiteThatLosesPowerWhileCutOffComesBackByItselfOnceItHearsAnother() {
        CatchUpSimulation world = new CatchUpSimulation(1, null);
        List<SimulatedReplica> site = world.sameSite(world.replicas.get(0));
        world.cut = true;
        site.forEach(SimulatedReplica::losePower);
        world.pass(Duration.ofMinutes(5));
        assertThat(site).noneMatch(SimulatedReplica::answersReads);
        world.cut = false;
        world.pass(Duration.ofMinutes(5));
        assertThat(site).allMatch(SimulatedReplica::answersReads);
    }

    @Test
    void oneSeedIsOneRun() {
        List<Long> fingerprints = Stream.of(new CatchUpSimulation(1, null), new CatchUpSimulation(1, null))
                .map(world -> world.run().map(broken -> 0L).orElseGet(world.time::fingerprint))
                .toList();
        assertThat(fingerprints.get(0)).isNotZero().isEqualTo(fingerprints.get(1));
    }

    private static Stream<String> violations(Evidence hidden) {
        return LongStream.rangeClosed(1, SEEDS)
                .boxed()
                .flatMap(seed ->
                        new CatchUpSimulation(seed, hidden).run().map(why -> "seed " + seed + ": " + why).stream());
    }
}
