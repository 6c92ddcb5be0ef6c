package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.Disk;
import dev.decant.lab.faults.Logs;
import dev.decant.lab.faults.ScenarioLength;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Processes that end, politely or not. */
public final class Crashes {

    private Crashes() {}

    /** As moves are at each step: kill -9 of a server, both movers and a storage node of some site. */
    public static void atEachStep(ScenarioRun trial) {
        int turn = 0;
        for (String step : PausedProcesses.STEPS) {
            String site = trial.sites().get(turn++ % trial.sites().size());
            List<ClusterProcess> victims = new ArrayList<>(trial.cluster().processes(Role.MOVER, site));
            victims.add(trial.cluster().processes(Role.SERVER, site).get(turn / 2 % 2));
            // A storage node is slow to start, so the short form kills one only once.
            if (trial.form() == ScenarioLength.LONG || step.equals("mirroring")) {
                victims.add(trial.stage().nodes(site, "hot").get(turn % 3));
            }
            // Only a held move stays at this step, and the operators hold one only by chance.
            ScenarioTable subject = trial.subject(0);
            Optional<Move> held =
                    step.equals("consistent") ? Optional.of(subject.start("cold", true)) : Optional.empty();
            boolean seen = held.map(move -> RetryingCalls.await(
                            Duration.ofSeconds(60),
                            () -> subject.status(move).state().equals(step)))
                    .orElseGet(() -> trial.catchMoveIn(step));
            trial.demand(seen, "no move was seen at " + step);
            victims.parallelStream().forEach(trial.stage()::kill);
            trial.stage().revive(victims);
            trial.note("killed %s at %s; %s"
                    .formatted(victims.stream().map(ClusterProcess::name).toList(), step, trial.sample()));
            int before = trial.operators().promoted();
            trial.await(
                    "moves to go on",
                    () -> trial.form() == ScenarioLength.SHORT
                            || trial.operators().promoted() > before + 4);
            held.ifPresent(move -> {
                subject.tell(move, "promote");
                subject.await(move, "purged");
            });
        }
    }

    /**
     * A site is cut off for longer than the network keeps bytes, and a coordinator on each side dies with its hints.
     * Clients then nearly stop, so that new writes do not hide the missing ones.
     */
    public static void lostHints(ScenarioRun trial) {
        if (trial.form() == ScenarioLength.LONG) {
            // First for a repair that is asked for: the moment it is done, nothing may be missing.
            loseHints(trial);
            trial.operators().rest(true);
            trial.endFaults();
            trial.load().repair();
            trial.load().audit();
            trial.operators().rest(false);
            trial.traffic().rate(trial.rate());
        }
        loseHints(trial);
    }

    private static void loseHints(ScenarioRun trial) {
        trial.cluster().cut(trial.lastSite());
        trial.pass(33, 60);
        trial.traffic().rate(2);
        long lost = 0;
        List<ClusterProcess> coordinators = Stream.of(trial.sites().get(0), trial.lastSite())
                .map(site -> trial.stage().nodes(site, "hot").get(1))
                .toList();
        for (ClusterProcess coordinator : coordinators) {
            trial.stage().kill(coordinator);
            lost += new Disk(coordinator).loseHints();
        }
        trial.note("%,d bytes of hints are lost".formatted(lost));
        trial.expect(lost > 0, "the coordinators had no hints to lose");
    }

    /** Every process of a site dies at once, and all are started together. The kernel's cache survives this. */
    public static void wholeSite(ScenarioRun trial) {
        for (int round = trial.form().of(1, 3); round > 0; round--) {
            String site = trial.sites().get(round);
            List<ClusterProcess> victims = trial.cluster().processes().stream()
                    .filter(member -> member.site().equals(site))
                    .toList();
            trial.catchMoveIn("mirroring");
            trial.sample();
            victims.parallelStream().forEach(trial.stage()::kill);
            trial.pass(2, 15);
            trial.stage().revive(victims);
            Stats meanwhile = trial.sample();
            trial.expect(meanwhile.in(site).failed() > 0, "the dead site's clients noticed nothing");
            trial.expectServed(
                    "in another site while " + site + " was down",
                    meanwhile.in(trial.sites().get(0)),
                    0.999);
            trial.pass(2, 20);
        }
    }

    /** Each server in turn gets SIGTERM and is started again. No request may fail, and no handshake wait for a lease. */
    public static void rollingRestart(ScenarioRun trial) {
        Logs logs = new Logs(trial.cluster());
        for (ClusterProcess server : trial.cluster().processes(Role.SERVER)) {
            trial.cluster().terminate(server.name());
            trial.stage().revive(List.of(server));
            trial.pass(1, 5);
        }
        trial.expectServed("through the restarts", trial.sample(), 1);
        List<String> waits = logs.events("handshake-outwaited");
        trial.demand(
                waits.isEmpty(),
                "a handshake waited for a lease: " + waits.stream().findFirst().orElse(""));
    }
}
