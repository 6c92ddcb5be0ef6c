package dev.decant.lab.faults.scenario;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.RoundClients;
import dev.decant.lab.load.TargetServers;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.rounds.Condition;
import dev.decant.sim.check.KeyRequest;
import dev.decant.sim.check.KeyRequest.Status;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Conditional writes, patches and expiry, through a cancel, a move and a rollback, while servers, nodes and disks fail. */
public final class RoundsUnderFaults {
    private static final String SESSION = "session";
    private static final Duration SESSION_TTL = Duration.ofSeconds(25);

    private final ScenarioRun run;
    private final ScenarioTable table;
    private final RoundClients clients;
    private final String site;

    private RoundsUnderFaults(ScenarioRun run, ScenarioTable table, RoundClients clients) {
        this.run = run;
        this.table = table;
        this.clients = clients;
        this.site = run.sites().get(0);
    }

    /** Every site decides for itself. */
    public static void inEverySite(ScenarioRun run) {
        run(run, "rounds-raced", TableHome.ANY);
    }

    /** The site that meets the faults is the table's home. */
    public static void atHome(ScenarioRun run) {
        run(run, "home-raced", run.sites().get(0));
    }

    private static void run(ScenarioRun run, String name, String home) {
        try (Load load = run.besides("raced", List.of(new Table(name, "hot", 4, 1)))) {
            load.home(home);
            load.createTables();
            TargetServers servers = TargetServers.read(run.cluster().dir().resolve("cluster.json"));
            RoundClients clients = new RoundClients(servers, run.sites(), name, home, run.random());
            RoundsUnderFaults script = new RoundsUnderFaults(run, run.subjectOf(load), clients);
            try (clients) {
                script.play();
            }
            run.await("the session to expire", () -> script.readSession() == Status.NOT_FOUND);
            load.repair();
            run.note("%,d answers kept the rules of conditions, patches and expiry; %,d tries got none"
                    .formatted(clients.settleAndCheck(run::await), clients.unanswered()));
        }
    }

    private void play() {
        KeyRequest.Wish session = new KeyRequest.Wish(KeyRequest.Verb.PUT, Condition.ALWAYS, SESSION_TTL);
        run.await(
                "a session",
                () -> clients.write(0, SESSION, session, run.random()).told().status() == Status.OK);
        long before = clients.unanswered();
        table.await(table.cancel(table.await(table.start("cold", true), "consistent")), "purged");
        table.await(table.start("cold", false), "purged");
        run.demand(
                clients.unanswered() == before, "a move has failed " + (clients.unanswered() - before) + " requests");

        List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
        List<ClusterProcess> servers = run.cluster().processes(Role.SERVER, site);
        Move move = table.await(table.start("hot", Optional.of("1h"), true), "consistent");
        pause(servers.get(0));
        pause(nodes.get(0));
        restart(nodes.get(1), run.cluster()::emptyDisk);
        table.await(table.tell(move, "promote"), "promoted");
        Move rollback = table.cancel(move);
        restart(nodes.get(2), run.cluster()::loseMemory);
        restart(servers.get(1), name -> {});
        run.cluster().cut(site);
        goOn();
        run.endFaults();
        table.await(table.tell(table.await(rollback, "promoted"), "expire"), "purged");
        goOn();
    }

    private void pause(ClusterProcess process) {
        run.cluster().pause(process.name());
        run.pass(2, 15);
        run.cluster().resume(process.name());
        goOn();
    }

    private void restart(ClusterProcess process, Consumer<String> whileDead) {
        run.faultCluster().kill(process);
        whileDead.accept(process.name());
        goOn();
        run.faultCluster().revive(List.of(process));
        goOn();
    }

    private void goOn() {
        long enough = clients.writes() + run.form().of(100, 1000);
        run.await("clients to go on", () -> readSession() != Status.UNKNOWN && clients.writes() > enough);
    }

    private Status readSession() {
        return clients.read(0, SESSION, run.random()).told().status();
    }
}
