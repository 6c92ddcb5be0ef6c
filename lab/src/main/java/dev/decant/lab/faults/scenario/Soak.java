package dev.decant.lab.faults.scenario;

import static java.util.Objects.requireNonNull;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.load.RetryingCalls;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Faults at random, a few at a time and with hardly a break, until enough moves have been promoted. */
public final class Soak {

    private static final Duration LONGEST_STANDSTILL = Duration.ofMinutes(4);

    private Soak() {}

    public static void run(ScenarioRun run) {
        Map<String, Integer> faults = new TreeMap<>();
        long lastProgress = System.nanoTime();
        while (run.operators().promoted() < run.runner().soakMoves()) {
            int before = run.operators().promoted();
            List<String> round = new ArrayList<>();
            for (int count = run.random().nextInt(1, 4); count > 0; count--) {
                round.add(inject(run));
            }
            round.forEach(fault -> faults.merge(fault, 1, Integer::sum));
            RetryingCalls.sleep(Duration.ofSeconds(run.random().nextInt(2, 16)));
            run.endFaults();
            run.note("%s; %,d moves so far; %s".formatted(round, run.operators().promoted(), run.sample()));
            RetryingCalls.sleep(Duration.ofSeconds(run.random().nextInt(1, 6)));
            lastProgress = run.operators().promoted() > before ? System.nanoTime() : lastProgress;
            if (System.nanoTime() - lastProgress > LONGEST_STANDSTILL.toNanos()) {
                throw new IllegalStateException(
                        "no move was promoted for " + LONGEST_STANDSTILL.toMinutes() + " minutes");
            }
        }
        run.note("faults: " + faults);
    }

    private static String inject(ScenarioRun run) {
        LocalCluster cluster = run.cluster();
        List<ClusterProcess> running = cluster.processes().stream()
                .filter(member -> cluster.isRunning(member.name()))
                .toList();
        ClusterProcess victim = running.get(run.random().nextInt(running.size()));
        String role = victim.role().name().toLowerCase(Locale.ROOT);
        switch (run.random().nextInt(9)) {
            case 0, 1 -> {
                run.faultCluster().kill(victim);
                return "killed " + role;
            }
            case 2, 3 -> {
                if (victim.role() == Role.STORAGE) {
                    cluster.lag(
                            requireNonNull(victim.ring()),
                            Duration.ofSeconds(run.random().nextInt(1, 30)));
                    return "lag";
                }
                cluster.isolate(victim.name());
                return "isolated " + role;
            }
            case 4 -> {
                NetworkScenarios.cutSomething(run, run.random().nextBoolean());
                return "cut";
            }
            case 5 -> {
                NetworkScenarios.skewAll(run);
                return "clocks";
            }
            default -> {
                cluster.pause(victim.name());
                return "paused " + role;
            }
        }
    }
}
