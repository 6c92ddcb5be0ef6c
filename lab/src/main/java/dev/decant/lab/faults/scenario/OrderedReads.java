package dev.decant.lab.faults.scenario;

import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.client.Moves;
import dev.decant.client.Repairs;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.check.ReadsChecker;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.ReadsHistory;
import dev.decant.lab.load.ReadsClients;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/** Reads with {@code atLeast}, listings by prefix and feeds, while their table moves and processes fail. */
public final class OrderedReads {
    private static final String TABLE = "ordered";

    private final ScenarioRun run;
    private final String site;
    private final Map<String, DecantClient> clients = new LinkedHashMap<>();
    private final DecantClient operator;
    private final Moves moves;

    private OrderedReads(ScenarioRun run) {
        this.run = run;
        this.site = run.lastSite();
        run.sites().forEach(name -> clients.put(name, run.cluster().client(name)));
        this.operator = run.cluster().client(run.sites().get(0));
        this.moves = operator.moves();
    }

    public static void run(ScenarioRun run) {
        new OrderedReads(run).play();
    }

    private void play() {
        clients.values().forEach(client -> client.feeds().create(TABLE, TABLE).execute());
        operator.tables().create(TABLE, "hot", 4, "/").execute();
        run.await("the table", () -> clients.values().stream().allMatch(OrderedReads::isReady));
        ReadsClients readers = new ReadsClients(clients, TABLE);
        try (readers) {
            readers.start();
            dealFaults(readers.history());
        }
        String repair = operator.repairs().start(List.of(TABLE)).execute();
        run.await("a repair", () -> operator.repairs().state(repair).execute() == Repairs.State.DONE);
        long repaired = System.nanoTime();
        readers.readAll();
        Verdict verdict = ReadsChecker.check(readers.history(), repaired);
        run.note("ordered keys and feeds: " + verdict);
        verdict.examples().forEach(example -> run.expect(false, example));
    }

    private static boolean isReady(DecantClient client) {
        return client.tables().list(TABLE).stream().anyMatch(it -> it.primary() != null);
    }

    /** Each of a site's three nodes is away in turn, so its feed must change the replica that it reads in every group. */
    private void dealFaults(ReadsHistory history) {
        List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
        awaitAnswers(history);

        run.faultCluster().kill(nodes.get(0));
        await(
                moves.start(TABLE, MoveRequest.to("cold", 8).retaining(Duration.ZERO))
                        .execute(),
                Move.State.PURGED);
        run.endFaults();

        run.faultCluster().kill(nodes.get(1));
        run.cluster().emptyDisk(nodes.get(1).name());
        Move promoted = await(moves.start(TABLE, MoveRequest.to("hot", 2)).execute(), Move.State.PROMOTED);
        run.endFaults();

        run.faultCluster().kill(nodes.get(2));
        run.faultCluster().kill(run.cluster().processes(Role.SERVER, site).get(0));
        awaitAnswers(history);
        await(moves.cancel(TABLE, promoted.id()).execute(), Move.State.PROMOTED);
        Move held = await(moves.start(TABLE, MoveRequest.to("cold", 1).held()).execute(), Move.State.CONSISTENT);
        run.cluster().cut(site);
        run.pass(3, 60);
        run.endFaults();
        await(moves.cancel(TABLE, held.id()).execute(), Move.State.PROMOTED);
        awaitAnswers(history);
    }

    private void awaitAnswers(ReadsHistory history) {
        for (Queue<?> answers : List.of(history.reads(), history.listings(), history.feeds())) {
            int before = answers.size();
            run.await("answers of every kind", () -> answers.size() >= before + 10);
        }
    }

    private Move await(Move move, Move.State state) {
        run.await(
                "the ordered table to reach " + state,
                () -> moves.get(TABLE, move.id()).execute().state().hasReached(state));
        run.note("the ordered table's move is " + state);
        return move;
    }
}
