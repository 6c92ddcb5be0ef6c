package dev.decant.sim.batch;

import static dev.decant.sim.batch.Fleet.EAST;
import static dev.decant.sim.batch.Fleet.WEST;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.mover.config.Limits;
import dev.decant.operations.plan.DailyWindow;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.plan.PlanGoal;
import dev.decant.operations.plan.PlanProposal;
import dev.decant.operations.plan.Policy;
import dev.decant.operations.plan.PolicyRun;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedNode;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.FaultRates;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Policies, and the plans that they apply, on the production roles. */
class PolicyTest {
    private static final Duration IDLE = ofSeconds(40);
    private static final PlanGoal ARCHIVE = goal(PlanGoal.Kind.ARCHIVE, Optional.of(IDLE), Optional.empty());
    private static final PlanGoal WARM = goal(PlanGoal.Kind.WARM, Optional.empty(), Optional.of(2L));
    private static final PlanGoal SPLIT = goal(PlanGoal.Kind.SPLIT_HOT, Optional.empty(), Optional.of(10L));

    private Fleet fleet = new Fleet(1, Limits.STANDARD);

    /** While processes crash and pause and sites are cut off, each table that should move is ordered once, and no other ever is. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aSteadyLoadComesToASteadyLayoutWhateverFails(long seed) {
        fleet = new Fleet(seed, Limits.STANDARD);
        fleet.create(List.of("idle0", "idle1", "idle2", "pinned", "west", "hot", "one-key"), "hot", "", 3);
        fleet.create(List.of("wanted", "forgotten"), "cold", "", 3);
        fleet.pin(WEST, "pinned", true);
        fleet.read(WEST, "west", 1, n -> "k");
        fleet.read(EAST, "hot", 7, n -> "k" + n);
        fleet.read(WEST, "hot", 7, n -> "k" + n);
        fleet.read(WEST, "one-key", 14, n -> "k");
        fleet.read(WEST, "wanted", 4, n -> "k");
        set(WEST, policy("archive", ARCHIVE));
        set(EAST, policy("warm", WARM));
        set(EAST, policy("split", SPLIT));
        set(WEST, policy("even", goal(PlanGoal.Kind.REBALANCE, Optional.empty(), Optional.empty())));

        fleet.world.backend().setFaultRates(FaultRates.CHOPPY);
        SeededRandom random = fleet.world.random();
        for (int fault = 0; fault < 25; fault++) {
            Machine mover = random.pick(fleet.deployment.movers()).machine();
            switch (random.nextInt(5)) {
                case 0 -> mover.crash();
                case 1, 2 -> mover.pause(ofSeconds(random.oneOf(4, 12)).toNanos());
                case 3 -> fleet.world.backend().cutOff(WEST, true, random.chance(0.7));
                default -> fleet.world.backend().cutOff(WEST, false, false);
            }
            fleet.world.runFor(Duration.ofMillis(random.nextInt(8000)));
            fleet.deployment.movers().forEach(SimulatedProcess::restart);
        }
        fleet.world.backend().heal();
        fleet.world.runFor(ofMinutes(4));

        assertThat(fleet.ordered.stream().distinct())
                .containsExactlyInAnyOrder("idle0", "idle1", "idle2", "hot", "wanted");
        assertThat(fleet.ordered).doesNotHaveDuplicates();
        assertThat(Stream.of("idle0", "idle1", "idle2", "hot", "wanted").map(fleet::shapeOf))
                .containsExactly("cold/1", "cold/1", "cold/1", "hot/4", "hot/1");
        assertThat(lastRun("archive").skipped()).containsExactly(new PlanProposal.LeftOut("pinned", "it is pinned"));
        assertThat(lastRun("split").skipped())
                .singleElement()
                .satisfies(it -> assertThat(it.table() + it.why()).startsWith("one-keyone key or prefix"));
    }

    private static LongStream seeds() {
        return LongStream.rangeClosed(1, Integer.getInteger("policySeeds", 4));
    }

    @Test
    void aMoverThatWakesInTheMiddleOfARunSpendsNoBudgetAgain() {
        fleet.create(Fleet.names("t", 4), "hot", "", 10);
        List<Machine> paused = new ArrayList<>();
        fleet.world.backend().setFaultInjector(call -> {
            if (!paused.isEmpty()
                    || call.verb() != Call.Verb.WRITE
                    || !call.target().toString().startsWith("batch-items/")) {
                return Optional.empty();
            }
            paused.add(call.caller());
            call.caller().pause(ofMinutes(1).toNanos());
            return Optional.of(CallOutcome.HELD);
        });
        set(EAST, with(policy("p", ARCHIVE), Optional.empty(), Optional.of(25L * Fleet.DOCUMENT_BYTES), false));
        fleet.await(ofMinutes(2), () -> !paused.isEmpty());
        fleet.pin(EAST, "t0", true);
        fleet.await(ofSeconds(50), () -> fleet.ordered.size() == 2);
        fleet.pin(EAST, "t0", false);
        fleet.world.runFor(ofMinutes(3));

        assertThat(fleet.ordered).containsExactlyInAnyOrder("t1", "t2");
        assertThat(lastRun("p").skipped()).hasSize(2).allMatch(it -> it.why().contains("left of the budget"));
    }

    @Test
    void aSilentSiteMakesNoTableIdle() {
        fleet.create(List.of("t"), "hot", "", 1);
        set(EAST, with(policy("p", ARCHIVE), Optional.empty(), Optional.empty(), true));
        fleet.deployment.serversOf(WEST).get(0).machine().crash();
        fleet.world.runFor(ofMinutes(3));
        assertThat(lastRun("p").moves()).isEmpty();

        fleet.deployment.serversOf(WEST).get(0).restart();
        fleet.await(ofSeconds(30), () -> lastRun("p").moves().equals(List.of("t")));
        assertThat(lastRun("p").batch()).isEmpty();
        assertThat(fleet.ordered).isEmpty();
    }

    @Test
    void aUseThatAServerHasYetToPublishCounts() {
        List<String> tables = Fleet.names("t", 400);
        fleet.create(tables, "hot", "", 0);
        set(
                EAST,
                with(
                        policy("p", goal(PlanGoal.Kind.ARCHIVE, Optional.of(ofSeconds(8)), Optional.empty())),
                        Optional.empty(),
                        Optional.empty(),
                        true));
        for (int round = 0; round < 12; round++) {
            fleet.ask(WEST, server -> Async.map(tables, it -> server.documents().get(TableRef.named(it), Key.of("k"))));
            fleet.world.runFor(ofSeconds(4));
            assertThat(round < 3 ? List.of() : lastRun("p").moves()).isEmpty();
        }
        fleet.await(ofMinutes(1), () -> lastRun("p").moves().size() == tables.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void manyFirstUsesAtOnceCountEvenIfTheirServerThenDies(boolean dies) {
        List<String> tables = Fleet.names("t", 400);
        fleet.create(tables, "hot", "", 0);
        fleet.world.runFor(ofMinutes(3));
        fleet.ask(WEST, server -> Async.map(tables, it -> server.documents().get(TableRef.named(it), Key.of("k"))));
        fleet.world.runFor(ofSeconds(2));
        if (dies) {
            fleet.deployment.serversOf(WEST).get(0).machine().crash();
            fleet.deployment.serversOf(WEST).get(0).restart();
        }
        set(EAST, policy("p", ARCHIVE));
        fleet.world.runFor(IDLE.minusSeconds(5));

        assertThat(fleet.ordered).isEmpty();
        fleet.await(ofMinutes(3), () -> !fleet.ordered.isEmpty());
    }

    @Test
    void aCancelWaitsForNoWindow() {
        fleet.create(List.of("t"), "hot", "", 1000);
        fleet.cap(100_000);
        set(EAST, with(policy("p", ARCHIVE), Optional.of(windowInThreeMinutes()), Optional.empty(), false));
        fleet.await(ofMinutes(4), () -> !fleet.ordered.isEmpty());
        fleet.world.runFor(ofSeconds(70));
        MoveStatus stopped = fleet.table("t").move().orElseThrow();
        assertThat(stopped.waitingFor().orElseThrow()).contains("window");

        fleet.ask(EAST, server -> server.batches().cancel("policy.p.1"));

        fleet.await(ofMinutes(1), () -> fleet.table("t").move().orElseThrow().step() == Step.PURGED);
        assertThat(fleet.shapeOf("t")).isEqualTo("hot/1");
    }

    private DailyWindow windowInThreeMinutes() {
        long micros = fleet.ask(
                EAST,
                server -> CompletableFuture.completedFuture(server.traffic().micros()));
        int minute = (int) (micros / 60_000_000 % 1440);
        return new DailyWindow((minute + 3) % 1440, (minute + 4) % 1440);
    }

    @Test
    void outsideItsWindowNothingBeginsAndACopyWaits() {
        fleet.create(List.of("t"), "hot", "", 1000);
        fleet.cap(100_000);
        set(EAST, with(policy("p", ARCHIVE), Optional.of(windowInThreeMinutes()), Optional.empty(), false));
        fleet.world.runFor(ofSeconds(100));
        assertThat(lastRun("p").skipped())
                .singleElement()
                .satisfies(it -> assertThat(it.why()).contains("outside the window"));
        assertThat(fleet.ordered).isEmpty();

        fleet.await(ofMinutes(2), () -> !fleet.ordered.isEmpty());
        fleet.world.runFor(ofSeconds(70));
        MoveStatus stopped = fleet.table("t").move().orElseThrow();
        fleet.world.runFor(ofMinutes(3));
        MoveStatus later = fleet.now(stopped);
        assertThat(later.progress()).isEqualTo(stopped.progress());
        assertThat(later.progress().fraction()).isBetween(0.3, 0.9);
        assertThat(later.waitingFor().orElseThrow()).contains("window");

        fleet.ask(
                WEST,
                server -> server.policies().delete("p", OptionalLong.empty()).thenApply(deleted -> true));
        fleet.await(ofMinutes(2), () -> fleet.shapeOf("t").equals("cold/1"));
    }

    @Test
    void aCooldownKeepsWhatAnOperatorHasMoved() {
        fleet.create(List.of("moved", "fresh"), "hot", "", 1);
        fleet.start("moved", "hot", 2, false, 0);
        set(
                EAST,
                new Policy(
                        "p",
                        ARCHIVE,
                        ofSeconds(5),
                        Optional.empty(),
                        Optional.empty(),
                        ofMinutes(3),
                        Optional.empty(),
                        false));
        fleet.world.runFor(ofMinutes(2));
        assertThat(Stream.of("moved", "fresh").map(fleet::shapeOf)).containsExactly("hot/2", "cold/1");
        fleet.await(ofMinutes(2), () -> fleet.shapeOf("moved").equals("cold/2"));
    }

    @Test
    void aDestinationThatIsDownIsSkipped() {
        fleet.create(List.of("t"), "hot", "", 1);
        fleet.world.nodes().nodesOf("cold", WEST).forEach(SimulatedNode::kill);
        set(EAST, policy("p", ARCHIVE));
        fleet.world.runFor(ofMinutes(2));
        assertThat(lastRun("p").skipped()).containsExactly(new PlanProposal.LeftOut("t", "placement cold is down"));

        fleet.world.nodes().nodesOf("cold", WEST).forEach(SimulatedNode::restart);
        fleet.await(ofMinutes(2), () -> fleet.shapeOf("t").equals("cold/1"));
    }

    @Test
    void aProposedLineChecksItsReasonAndThePinAgainButABackupIsNoUse() {
        fleet.create(List.of("used", "pinned", "saved"), "hot", "", 1);
        fleet.world.runFor(ofMinutes(2));
        String plan = fleet.ask(EAST, server -> server.plans().propose("b", ARCHIVE::propose))
                .plan()
                .replaceFirst("batch b-.*", "batch b");
        fleet.ask(
                WEST, server -> server.documents().scan(TableRef.named("saved"), KeySpan.of(HashRange.ALL), 10, false));
        fleet.pin(WEST, "pinned", true);
        fleet.ask(WEST, server -> server.documents().get(TableRef.named("used"), Key.of("k")));
        fleet.ask(EAST, server -> server.batches().apply(MovePlan.parse(plan), "test"));
        fleet.await(ofMinutes(1), () -> fleet.batch().hasEnded());

        assertThat(fleet.ordered).containsExactly("saved");
        assertThat(fleet.batch().progress().problems())
                .extracting(MovePlan.Problem::message)
                .containsExactlyInAnyOrder(
                        "skipped: used, as a client has used it since", "skipped: pinned, as it is pinned");
    }

    @Test
    void aLineIsSkippedIfItsTableHasBeenMovedSinceThePlan() {
        fleet.create(List.of("moved", "left"), "hot", "", 1);
        fleet.world.runFor(ofMinutes(2));
        String plan = fleet.ask(EAST, server -> server.plans().propose("b", ARCHIVE::propose))
                .plan()
                .replaceFirst("batch b-.*", "batch b");
        fleet.start("moved", "hot", 2, false, 0);
        fleet.world.runFor(ofMinutes(1));
        fleet.ask(EAST, server -> server.batches().apply(MovePlan.parse(plan), "test"));
        fleet.await(ofMinutes(1), () -> fleet.batch().hasEnded());

        assertThat(Stream.of("moved", "left").map(fleet::shapeOf)).containsExactly("hot/2", "cold/1");
    }

    @Test
    void aMoveChecksItsReasonAgainIfItHasWaitedInTheQueue() {
        fleet = new Fleet(1, new Limits() {
            @Override
            public int movesAtOnce() {
                return 1;
            }
        });
        List<String> tables = Fleet.names("t", 4);
        fleet.create(tables, "hot", "", 100);
        fleet.cap(100_000);
        set(EAST, policy("p", ARCHIVE));
        fleet.await(ofMinutes(2), () -> fleet.ordered.size() == tables.size());
        fleet.world.runFor(ofSeconds(2));
        String queued = tables.stream()
                .filter(it -> fleet.table(it).move().orElseThrow().step() == Step.QUEUED)
                .findFirst()
                .orElseThrow();
        fleet.read(WEST, queued, 1, n -> "k");
        fleet.world.runFor(ofMinutes(3));

        assertThat(tables)
                .allSatisfy(it -> assertThat(fleet.shapeOf(it)).isEqualTo(it.equals(queued) ? "hot/1" : "cold/1"));
    }

    private static PlanGoal goal(PlanGoal.Kind kind, Optional<Duration> idle, Optional<Long> rate) {
        return new PlanGoal(kind, "", Optional.empty(), Optional.empty(), idle, rate);
    }

    private static Policy policy(String name, PlanGoal goal) {
        return new Policy(
                name,
                goal,
                ofSeconds(5),
                Optional.empty(),
                Optional.empty(),
                Duration.ZERO,
                Optional.of(Duration.ZERO),
                false);
    }

    private static Policy with(Policy it, Optional<DailyWindow> window, Optional<Long> budget, boolean dryRun) {
        return new Policy(it.name(), it.goal(), it.every(), window, budget, it.cooldown(), it.retain(), dryRun);
    }

    private void set(int site, Policy policy) {
        fleet.ask(site, server -> server.policies().set(policy, OptionalLong.empty()));
    }

    private PolicyRun lastRun(String name) {
        return fleet.ask(EAST, server -> server.policies().get(name)).lastRun().orElseThrow();
    }
}
