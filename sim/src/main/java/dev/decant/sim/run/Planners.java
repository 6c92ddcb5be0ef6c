package dev.decant.sim.run;

import dev.decant.core.batch.Batches;
import dev.decant.core.plan.Plan;
import dev.decant.sim.World;
import dev.decant.sim.machine.Dice;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Operators who move tables by the batch, and then pause, resume, cancel and apply it again from any site. */
final class Planners {
    private final Operators operators;
    private final World world;
    private final Dice dice;
    private final List<String> tables;
    private Plan latest;
    private int plans;

    Planners(Operators operators, World world, List<String> tables) {
        this.operators = operators;
        this.world = world;
        this.tables = tables;
        dice = world.dice();
    }

    void act() {
        if (latest == null || dice.chance(0.5)) {
            latest = draft();
            apply(latest);
            return;
        }
        String name = latest.name();
        switch (dice.nextInt(5)) {
            case 0 -> apply(latest);
            case 1 -> order("pause " + name, batches -> batches.pause(name));
            case 2 -> order("cancel " + name, batches -> batches.cancel(name));
            default -> order("resume " + name, batches -> batches.resume(name));
        }
    }

    /** Its shard counts are ones that single moves never ask for, or most plans would be refused for some line. */
    private Plan draft() {
        StringBuilder text = new StringBuilder("batch b" + plans++ + "\n");
        int first = dice.nextInt(tables.size());
        for (String table : tables.subList(first, Math.min(tables.size(), first + 1 + dice.nextInt(3)))) {
            text.append("%s placement=%s shards=%s retain=0s hold=%s\n"
                    .formatted(table, dice.pick(world.placements()), dice.oneOf(16, 32), dice.chance(0.1)));
        }
        return Plan.parse(text.toString());
    }

    private void apply(Plan plan) {
        order("apply " + plan.name(), batches -> batches.apply(plan, Operators.BY));
    }

    private void order(String what, Function<Batches, CompletableFuture<?>> call) {
        operators.order(what, role -> call.apply(role.batches()));
    }
}
