package dev.decant.sim.run;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.row.PlacementName;
import dev.decant.sim.Deployment;
import dev.decant.sim.World;
import dev.decant.sim.machine.SeededRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** In some runs, operators add the same few names on different rings and remove them, while others put tables there. */
final class PlacementChanges {
    private static final double SHARE_OF_RUNS = 0.3;
    private static final Duration LONGEST_GAP = Duration.ofSeconds(12);
    private static final List<String> ADDED = List.of("annex", "loft");

    private final Operators operators;
    private final Deployment deployment;
    private final World world;
    private final SeededRandom random;
    private final List<String> names;
    private final boolean isActive;

    PlacementChanges(Operators operators, Deployment deployment) {
        this.operators = operators;
        this.deployment = deployment;
        world = deployment.world();
        random = world.random();
        isActive = random.chance(SHARE_OF_RUNS);
        names = new ArrayList<>(world.placements());
        names.addAll(isActive ? ADDED : List.of());
    }

    /** Before any fault, adds two placements that are in some sites only. Most moves then go to one of those. */
    void addSomeAbroad() {
        for (String ring : world.placements()) {
            List<String> rest = new ArrayList<>(world.nodes().founders());
            List<String> sites = new ArrayList<>();
            for (int left = 1 + random.nextInt(rest.size() - 1); left > 0; left--) {
                sites.add(rest.remove(random.nextInt(rest.size())));
            }
            Placement placement =
                    new Placement(new PlacementName("far-" + ring, ring).fullName(), false, false).onlyIn(sites);
            world.trace().note("", () -> "adds " + placement);
            world.await(deployment.servers().get(0).ask(role -> deployment.addPlacement(role, placement)));
            names.addAll(List.of(placement.shortName(), placement.shortName()));
        }
    }

    void start() {
        if (isActive) {
            operators.keepDoing(LONGEST_GAP.toNanos(), this::act);
        }
    }

    /** A short name, which the server that is asked may not know, or may take for another ring's than its peers do. */
    String anyName() {
        return random.pick(names);
    }

    private void act() {
        String name = random.pick(ADDED);
        if (random.chance(0.3)) {
            operators.order("remove " + name, role -> role.plans().remove(name));
        } else if (random.chance(0.3)) {
            // What a removal does when an order slips in behind its survey.
            operators.order("close " + name, role -> role.plans().placements().close(name));
        } else {
            for (int rivals = random.oneOf(1, 2, 3); rivals > 0; rivals--) {
                Placement placement = new Placement(
                        new PlacementName(name, random.pick(world.placements())).fullName(), false, false);
                world.timeline()
                        .after(
                                random.between(Duration.ofNanos(1000), Duration.ofSeconds(1)),
                                () -> operators.order(
                                        "add " + placement.name(), role -> deployment.addPlacement(role, placement)));
            }
        }
    }

    /** Two servers whose lists of placements differ, in words, or empty. */
    String disagreement() {
        List<List<Placement>> lists = deployment.remainingServers().stream()
                .map(server -> server.role().plans().placements().all())
                .distinct()
                .toList();
        return lists.size() == 1 ? "" : "the servers disagree on the placements: " + lists;
    }
}
