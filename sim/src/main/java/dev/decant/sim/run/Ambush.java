package dev.decant.sim.run;

import dev.decant.core.Event;
import dev.decant.core.catalog.Fact;
import dev.decant.core.catalog.Order;
import dev.decant.core.catalog.Step;
import dev.decant.core.row.Storage;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.check.Auditor;
import dev.decant.sim.machine.Dice;
import dev.decant.sim.store.Call;
import dev.decant.sim.store.Fate;
import dev.decant.sim.store.Saboteur;
import dev.decant.sim.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Aims trouble at the moments when a move is most exposed. Each run picks one step: its writes land on one replica,
 * and cancels, faults and requests come thickly around it. Evenly spread faults would seldom meet in such a window.
 */
final class Ambush implements Saboteur {
    private static final Duration SOONEST = Duration.ofNanos(200_000);
    private static final Duration SLOWEST_CALL = Duration.ofSeconds(8);
    private static final Duration LATEST_WRITE = Duration.ofSeconds(25);

    private final World world;
    private final Dice dice;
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

    Ambush(Deployment deployment, Operators operators, Nemesis nemesis, Traffic traffic) {
        this.operators = operators;
        this.nemesis = nemesis;
        this.traffic = traffic;
        world = deployment.world();
        dice = world.dice();
        lease = deployment.shape().lease();
        // The deepest races need a ghost, a cancel and a pause at once, so some runs have plenty of all three.
        boolean haunted = dice.chance(0.1);
        step = haunted
                ? Step.PROMOTED
                : dice.oneOf(
                        Step.CREATED,
                        Step.MIRRORING,
                        Step.COPIED,
                        Step.PROMOTED,
                        Step.PROMOTED,
                        Step.EXPIRED,
                        Step.DROPPED);
        window = Duration.ofMillis(haunted ? 300 : dice.oneOf(10, 200, 3_000));
        ghostSteps = haunted ? 0.7 : dice.oneOf(0.0, 0.0, 0.2, 0.5);
        ghostOrders = dice.oneOf(0.0, 0.0, 0.1, 0.4);
        stepPauses = haunted ? 0.3 : dice.oneOf(0.0, 0.0, 0.02, 0.2);
        slowCalls = dice.oneOf(0.0, 0.0, 0.002, 0.01);
        skimps = dice.oneOf(0.0, 0.0, 0.0, 0.05, 0.3);
        cancels = haunted ? 0.8 : dice.oneOf(0.0, 0.1, 0.5);
        strikes = dice.oneOf(0.0, 0.0, 0.05);
        rowPauses = dice.oneOf(0.0, 0.0, 0.003, 0.02);
        rowFailures = haunted ? 0.3 : dice.oneOf(0.0, 0.0, 0.15);
        lateWrites = dice.oneOf(0.0, 0.0, 0.0, 0.03);
        deployment.listen((machine, event, subject, detail) -> {
            if (event == Event.STEP_REACHED && detail.equals(step.toString())) {
                spring(subject.substring(0, subject.indexOf(' ')));
            }
        });
    }

    @Override
    public Optional<Fate> fateOf(Call call) {
        boolean isAboutATable =
                call.target() instanceof Storage || !Auditor.tableOf(call).isEmpty();
        if (isAboutATable && dice.chance(slowCalls)) {
            if (!world.store().hasParked()) {
                world.timeline()
                        .after(dice.between(Duration.ofMillis(300), SLOWEST_CALL), world.store()::releaseParked);
            }
            return Optional.of(dice.oneOf(Fate.PARKED, Fate.ANSWER_PARKED));
        }
        if (dice.chance(skimps)) {
            return Optional.of(Fate.SKIMPED);
        }
        if (call.target() instanceof Storage) {
            return fateOfRows(call);
        }
        List<Fact.Reached> steps = ghostSteps + ghostOrders + stepPauses > 0 ? Auditor.stepsIn(call) : List.of();
        if (steps.isEmpty()) {
            return Optional.empty();
        }
        Fact.Reached first = steps.get(0);
        if (first.step() == step && dice.chance(ghostSteps)) {
            spring(Auditor.tableOf(call));
            return Optional.of(dice.oneOf(Fate.GHOST, Fate.GHOST, Fate.SCATTERED));
        }
        if (first.order().kind() != Order.Kind.MOVE && dice.chance(stepPauses)) {
            lieInWait(call);
            return Optional.of(Fate.HELD);
        }
        boolean isNewOrder = !first.step().isAtLeast(Step.MIRRORING);
        return isNewOrder && dice.chance(ghostOrders)
                ? Optional.of(dice.oneOf(Fate.GHOST, Fate.SCATTERED))
                : Optional.empty();
    }

    /** A cancel or a replacement is held between its decision and its write, while ghosts surface and others act. */
    private void lieInWait(Call call) {
        String table = Auditor.tableOf(call);
        call.caller().pause(window.toNanos() * 2);
        soon(
                0.5,
                () -> world.store().ring(Store.CATALOG).turnReads(call.caller().site()));
        for (int visit = 0; visit < 4; visit++) {
            soon(1, () -> traffic.visit(table));
            soon(0.5, () -> operators.move(table));
        }
    }

    private Optional<Fate> fateOfRows(Call call) {
        if (call.verb() == Call.Verb.WRITE && !world.store().hasParked() && dice.chance(lateWrites)) {
            // Long enough for its storage to be purged meanwhile.
            world.timeline().after(dice.between(SLOWEST_CALL, LATEST_WRITE), world.store()::releaseParked);
            return Optional.of(Fate.PARKED);
        }
        if (dice.chance(rowPauses)) {
            call.caller().pause(dice.between(Duration.ofMillis(100), lease.multipliedBy(3)));
            return Optional.of(dice.oneOf(Fate.HELD, Fate.SMOOTH));
        }
        return call.verb() == Call.Verb.WRITE && dice.chance(rowFailures)
                ? Optional.of(dice.oneOf(Fate.REFUSED, Fate.UNANSWERED, Fate.GHOST, Fate.SCATTERED))
                : Optional.empty();
    }

    private void spring(String table) {
        soon(1, () -> traffic.visit(table));
        soon(1, () -> traffic.visit(table));
        soon(cancels, () -> operators.cancel(table));
        soon(cancels / 2, () -> operators.move(table));
        soon(strikes, nemesis::strike);
    }

    private void soon(double chance, Runnable action) {
        if (dice.chance(chance)) {
            world.timeline().after(dice.between(SOONEST, window), action);
        }
    }
}
