package dev.decant.sim.run;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.machine.Machine;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.CallOutcome;
import dev.decant.sim.store.FaultInjector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Aims trouble at the moments when a move is most exposed. Each run picks one step: its writes land on one replica,
 * and cancels, faults and requests come thickly around it. Evenly spread faults would seldom meet in such a window.
 */
final class TargetedFaults implements FaultInjector {
    private static final Duration SOONEST = Duration.ofNanos(200_000);
    private static final Duration SLOWEST_CALL = Duration.ofSeconds(8);
    private static final Duration LATEST_WRITE = Duration.ofSeconds(25);
    private static final long FAR_AHEAD_MICROS = 60_000_000;

    private final Deployment deployment;
    private final World world;
    private final SeededRandom random;
    private final Operators operators;
    private final Nemesis nemesis;
    private final Traffic traffic;
    private final Duration lease;
    private final Step step;
    private final Duration window;
    private final double ghostSteps;
    private final double ghostOrders;
    private final double stepPauses;
    private final double slowCalls;
    private final double skimps;
    private final double cancels;
    private final double strikes;
    private final double rowPauses;
    private final double rowFailures;
    private final double lateWrites;
    private final double jams;
    private final double batchPauses;
    private final List<Machine> jammed = new ArrayList<>();

    TargetedFaults(Deployment deployment, Operators operators, Nemesis nemesis, Traffic traffic) {
        this.deployment = deployment;
        this.operators = operators;
        this.nemesis = nemesis;
        this.traffic = traffic;
        world = deployment.world();
        random = world.random();
        lease = deployment.shape().lease();
        // The deepest races need a ghost, a cancel and a pause at once, so some runs have plenty of all three.
        boolean haunted = random.chance(0.1);
        step = haunted
                ? Step.PROMOTED
                : random.oneOf(
                        Step.CREATED,
                        Step.MIRRORING,
                        Step.COPIED,
                        Step.PROMOTED,
                        Step.PROMOTED,
                        Step.EXPIRED,
                        Step.DROPPED);
        window = Duration.ofMillis(haunted ? 300 : random.oneOf(10, 200, 3_000));
        ghostSteps = haunted ? 0.7 : random.oneOf(0.0, 0.0, 0.2, 0.5);
        ghostOrders = random.oneOf(0.0, 0.0, 0.1, 0.4);
        stepPauses = haunted ? 0.3 : random.oneOf(0.0, 0.0, 0.02, 0.2);
        slowCalls = random.oneOf(0.0, 0.0, 0.002, 0.01);
        skimps = random.oneOf(0.0, 0.0, 0.0, 0.05, 0.3);
        cancels = haunted ? 0.8 : random.oneOf(0.0, 0.1, 0.5);
        strikes = random.oneOf(0.0, 0.0, 0.05);
        rowPauses = random.oneOf(0.0, 0.0, 0.003, 0.02);
        rowFailures = haunted ? 0.3 : random.oneOf(0.0, 0.0, 0.15);
        lateWrites = random.oneOf(0.0, 0.0, 0.0, 0.03);
        jams = random.oneOf(0.0, 0.1);
        batchPauses = random.oneOf(0.0, 0.03, 0.15);
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.STEP_REACHED && detail.equals(step.toString())) {
                spring(subject.substring(0, subject.indexOf(' ')));
            }
        });
    }

    @Override
    public Optional<CallOutcome> outcomeOf(Call call) {
        if (batchPauses > 0 && drivesABatch(call) && random.chance(batchPauses)) {
            // Mostly long enough for another mover to take the batch over, and to end it.
            call.caller().pause(random.between(Duration.ofSeconds(2), LATEST_WRITE));
            return Optional.of(random.oneOf(CallOutcome.HELD, CallOutcome.SMOOTH));
        }
        boolean isAboutATable =
                call.target() instanceof Storage || !call.table().isEmpty();
        if (isAboutATable && random.chance(slowCalls)) {
            if (!world.backend().hasParked()) {
                world.timeline()
                        .after(random.between(Duration.ofMillis(300), SLOWEST_CALL), world.backend()::releaseParked);
            }
            return Optional.of(random.oneOf(CallOutcome.PARKED, CallOutcome.ANSWER_PARKED));
        }
        if (random.chance(skimps)) {
            return Optional.of(CallOutcome.SKIMPED);
        }
        if (call.target() instanceof Storage) {
            return outcomeOfRows(call);
        }
        List<Fact.Reached> steps = ghostSteps + ghostOrders + stepPauses > 0 ? call.steps() : List.of();
        if (steps.isEmpty()) {
            return Optional.empty();
        }
        Fact.Reached first = steps.get(0);
        if (first.step() == step && random.chance(ghostSteps)) {
            spring(call.table());
            return Optional.of(random.oneOf(CallOutcome.GHOST, CallOutcome.GHOST, CallOutcome.SCATTERED));
        }
        if (first.order().kind() != Order.Kind.MOVE && random.chance(stepPauses)) {
            lieInWait(call);
            return Optional.of(CallOutcome.HELD);
        }
        boolean isNewOrder = !first.step().isAtLeast(Step.MIRRORING);
        return isNewOrder && random.chance(ghostOrders)
                ? Optional.of(random.oneOf(CallOutcome.GHOST, CallOutcome.SCATTERED))
                : Optional.empty();
    }

    /** A call for a batch's items, or the write of its turn, its report or one of its orders. */
    private static boolean drivesABatch(Call call) {
        if (call.target() instanceof String partition && partition.startsWith("batch")) {
            return call.verb() == Call.Verb.WRITE || partition.contains("/");
        }
        return call.steps().stream()
                .anyMatch(fact -> fact.step() == Step.QUEUED
                        && !fact.order().terms().batch().isEmpty());
    }

    /** A cancel or a replacement is held between its decision and its write, while ghosts surface and others act. */
    private void lieInWait(Call call) {
        String table = call.table();
        call.caller().pause(window.toNanos() * 2);
        soon(0.5, () -> world.backend().stirCatalog(call.caller().site()));
        for (int visit = 0; visit < 4; visit++) {
            soon(1, () -> traffic.visit(table));
            soon(0.5, () -> operators.move(table));
        }
    }

    private Optional<CallOutcome> outcomeOfRows(Call call) {
        if (call.verb() == Call.Verb.WRITE && isJammed(call.caller())) {
            return Optional.of(CallOutcome.PARKED);
        }
        if (call.verb() == Call.Verb.WRITE && !world.backend().hasParked() && random.chance(lateWrites)) {
            // Long enough for its storage to be purged meanwhile.
            world.timeline().after(random.between(SLOWEST_CALL, LATEST_WRITE), world.backend()::releaseParked);
            return Optional.of(CallOutcome.PARKED);
        }
        if (random.chance(rowPauses)) {
            call.caller().pause(random.between(Duration.ofMillis(100), lease.multipliedBy(3)));
            return Optional.of(random.oneOf(CallOutcome.HELD, CallOutcome.SMOOTH));
        }
        return call.verb() == Call.Verb.WRITE && random.chance(rowFailures)
                ? Optional.of(random.oneOf(
                        CallOutcome.REFUSED, CallOutcome.UNANSWERED, CallOutcome.GHOST, CallOutcome.SCATTERED))
                : Optional.empty();
    }

    /** Now and then all writes of a clock that is far ahead are stuck, so that one arrives late and above every other version. */
    private boolean isJammed(Machine caller) {
        if (!world.backend().hasParked()) {
            jammed.clear();
        }
        if (jammed.isEmpty() && random.chance(jams) && isFarAhead(caller)) {
            jammed.add(caller);
            world.timeline().after(LATEST_WRITE.toNanos(), world.backend()::releaseParked);
        }
        return jammed.contains(caller);
    }

    private boolean isFarAhead(Machine machine) {
        long ahead = machine.clocks().aheadMicros();
        return deployment.members().stream()
                .map(SimulatedProcess::machine)
                .allMatch(other -> other == machine || other.clocks().aheadMicros() < ahead - FAR_AHEAD_MICROS);
    }

    private void spring(String table) {
        soon(1, () -> traffic.visit(table));
        soon(1, () -> traffic.visit(table));
        soon(cancels, () -> operators.cancel(table));
        soon(cancels / 2, () -> operators.move(table));
        soon(strikes, nemesis::strike);
    }

    private void soon(double chance, Runnable action) {
        if (random.chance(chance)) {
            world.timeline().after(random.between(SOONEST, window), action);
        }
    }
}
