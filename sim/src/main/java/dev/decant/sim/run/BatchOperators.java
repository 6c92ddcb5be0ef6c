package dev.decant.sim.run;

import dev.decant.operations.batch.BatchCommands;
import dev.decant.operations.batch.MoveBatch;
import dev.decant.operations.plan.MovePlan;
import dev.decant.operations.role.ServerRole;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.check.BatchChecker;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operators who move tables by the batch, and then pause, resume, cancel and apply it again from any site. */
final class BatchOperators {
    /** It may be lost with either of the sites: the one that was asked, or the batch's home. */
    private record Accepted(MovePlan plan, List<String> sites) {}

    private final Operators operators;
    private final Deployment deployment;
    private final PlacementChanges placements;
    private final SeededRandom random;
    private final List<String> tables;
    private final List<Accepted> accepted = new ArrayList<>();
    private final BatchChecker checker;
    private @Nullable MovePlan latest;
    private int plans;

    BatchOperators(Operators operators, Deployment deployment, List<String> tables, PlacementChanges placements) {
        this.operators = operators;
        this.deployment = deployment;
        this.placements = placements;
        this.tables = tables;
        random = deployment.world().random();
        checker = new BatchChecker(deployment.world());
    }

    void act() {
        if (latest == null || random.chance(0.5)) {
            String name = "b" + plans++;
            operators.withRivals(() -> {
                latest = draft(name);
                checker.drafted(latest);
                apply(latest);
            });
            watch(name);
            return;
        }
        String name = latest.name();
        switch (random.nextInt(5)) {
            case 0 -> apply(latest);
            case 1 -> order("pause " + name, batches -> batches.pause(name));
            case 2 -> order("cancel " + name, batches -> batches.cancel(name));
            default -> order("resume " + name, batches -> batches.resume(name));
        }
    }

    /** Looks a few times, ever less often, as most batches end soon. */
    private void watch(String name) {
        for (int seconds = 2; seconds < 100; seconds += 1 + seconds / 3) {
            deployment
                    .world()
                    .timeline()
                    .after(
                            Duration.ofSeconds(seconds).toNanos(),
                            () -> operators.order(
                                    "watch " + name,
                                    role -> role.batches()
                                            .status(name)
                                            .thenAccept(batch -> checker.shown(
                                                    role.sites().facts().site(), batch))));
        }
    }

    /** Its shard counts are ones that single moves never ask for, or most plans would be refused for some line. */
    private MovePlan draft(String name) {
        StringBuilder text = new StringBuilder("batch " + name + "\n");
        int first = random.nextInt(tables.size());
        for (String table : tables.subList(first, Math.min(tables.size(), first + 1 + random.nextInt(3)))) {
            text.append("%s placement=%s shards=%s retain=0s hold=%s priority=%s\n"
                    .formatted(
                            table,
                            placements.anyName(),
                            random.oneOf(16, 32),
                            random.chance(0.1),
                            random.oneOf(0, 0, 0, 5)));
        }
        return MovePlan.parse(text.toString());
    }

    private void apply(MovePlan plan) {
        operators.order(
                "apply " + plan.name(),
                role -> role.batches()
                        .apply(plan, Operators.BY)
                        .thenAccept(batch -> accepted.add(new Accepted(
                                plan,
                                List.of(
                                        role.sites().facts().site(),
                                        batch.header().origin().site())))));
    }

    /** A batch that does not count every move of every plan that was accepted under its name, in words, or empty. */
    String unaccounted() {
        Map<String, Map<String, Integer>> acceptedMoves = new TreeMap<>();
        accepted.stream()
                .filter(it -> deployment.remainingSites().containsAll(it.sites()))
                .map(Accepted::plan)
                .forEach(plan -> acceptedMoves
                        .computeIfAbsent(plan.name(), first -> new TreeMap<>())
                        .put(plan.digest(), plan.moves().size()));
        for (String name : acceptedMoves.keySet()) {
            int owed = acceptedMoves.get(name).values().stream()
                    .mapToInt(moves -> moves)
                    .sum();
            for (SimulatedProcess<ServerRole> server : deployment.remainingServers()) {
                MoveBatch batch = deployment
                        .world()
                        .await(server.ask(role -> role.batches().status(name)));
                if (!batch.hasEnded() || batch.progress().moves().total() < owed) {
                    return "%d moves were accepted, and %s has %s".formatted(owed, server, batch);
                }
            }
        }
        return "";
    }

    private void order(String what, Function<BatchCommands, CompletableFuture<?>> call) {
        operators.order(what, role -> call.apply(role.batches()));
    }
}
