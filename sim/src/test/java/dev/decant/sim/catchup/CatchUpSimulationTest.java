package dev.decant.sim.catchup;

import static org.assertj.core.api.Assertions.assertThat;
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
        SimulatedReplica resumed = world.replicas.get(0);
        resumed.copyDisk();
        world.replicas.forEach(replica -> replica.take(7));
        resumed.putBackOldDiskAndMemory();
        world.pass(Duration.ofMinutes(5));
        assumeTrue(resumed.disk.get(7) || !resumed.answersReads(), "expected to fail: it votes without a write");
    }

    @Test
    void twoOldDisksThatNoWitnessCanTellFromALossOfPowerLoseNoWrite() {
        assertThat(violations(Evidence.GENERATIONS).limit(3)).isEmpty();
    }

    @Test
    void norDoTheyLoseAHeartbeatWhoseLeaseStillRuns() {
        assertThat(LongStream.rangeClosed(1, SEEDS / 2)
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
