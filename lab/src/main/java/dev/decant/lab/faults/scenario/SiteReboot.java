package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Op;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A site loses its power, and all its machines come back together. No replica can then prove that its disk is whole, so all of
 * them join at once, with the help of the other sites. Writes that were not synced survive this, unlike a real loss of power.
 */
public final class SiteReboot {
    private static final Duration SERVES_WITHIN = Duration.ofSeconds(30);

    private SiteReboot() {}

    public static void run(ScenarioRun run) {
        for (int round = run.form().of(1, 3); round > 0; round--) {
            reboot(run, run.sites().get(round));
        }
    }

    private static void reboot(ScenarioRun run, String site) {
        List<ClusterProcess> victims = run.cluster().processes().stream()
                .filter(member -> member.site().equals(site))
                .toList();
        List<ClusterProcess> nodes = run.cluster().processes(Role.STORAGE, site);
        run.catchMoveIn("mirroring");
        run.sample();
        victims.parallelStream().forEach(run.faultCluster()::kill);
        nodes.forEach(node -> run.cluster().loseMemory(node.name()));
        run.pass(2, 15);

        ProcessLogs logs = new ProcessLogs(run.cluster(), nodes);
        long returned = System.nanoTime();
        victims.forEach(member -> run.cluster().start(member.name()));
        run.await(site + " to serve every table", () -> servesEveryTable(run, site));
        Duration took = Duration.ofNanos(System.nanoTime() - returned);
        run.note("%s served every table %.1f s after its return".formatted(site, took.toMillis() / 1e3));
        run.demand(took.compareTo(SERVES_WITHIN) <= 0, site + " took over 30 s to serve");

        run.endFaults();
        run.expect(!logs.events("replica-joined").isEmpty(), "no replica had to join");
        run.expectServed(
                "in another site while " + site + " was down",
                run.sample().in(run.sites().get(0)),
                0.999);
        run.pass(2, 20);
    }

    private static boolean servesEveryTable(ScenarioRun run, String site) {
        Client client = run.load().clients().get(run.sites().indexOf(site));
        return Stream.of(Verb.GET, Verb.PUT)
                .map(verb -> IntStream.range(0, run.load().tables().size())
                        .mapToObj(table -> new Op(verb, table, 0))
                        .toList())
                .allMatch(batch -> client.send(batch).join().isEmpty());
    }
}
