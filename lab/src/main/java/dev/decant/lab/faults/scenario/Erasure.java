package dev.decant.lab.faults.scenario;

import dev.decant.client.Document;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.DataFolderFaults;
import dev.decant.lab.faults.ProcessLogs;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.faults.ScenarioTable;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Op;
import dev.decant.lab.load.SiteConnections;
import dev.decant.protocol.catalog.TableHome;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Two tables collect their markers while a node dies twice, movers are killed and a site is cut off. One is busy, and its clients' record is held to
 * the promises. The other has keys and documents that are searched for in the nodes' files, and recorded ones that are deleted for good.
 */
public final class Erasure {
    private static final String TABLE = "erasure-secrets";
    private static final String DOCS = "/v1/tables/" + TABLE + "/docs/";
    private static final String AGE = "1s";
    private static final int KEYS = 24;

    /** No part of either repeats, so LZ4 leaves the first in each block as it is. */
    private static final String SECRET = "Qz7wXk2LpV9n";

    private static final String KEPT = "Hj4tRc8YmB3d";

    private final ScenarioRun run;
    private final Load load;
    private final ScenarioTable secrets;
    private final List<ScenarioTable> both;

    private Erasure(ScenarioRun run, Load load) {
        this.run = run;
        this.load = load;
        this.secrets = run.subjectOf(load);
        this.both = List.of(secrets, run.subject(0));
    }

    public static void run(ScenarioRun run) {
        try (Load load = run.besides("secrets", List.of(new Table(TABLE, "cold", 4, KEYS)))) {
            load.home(TableHome.ANY);
            load.createTables();
            try {
                new Erasure(run, load).play();
            } finally {
                run.note("the deleted documents: " + run.expectKept(load));
            }
        }
    }

    private void play() {
        IntStream.range(0, KEYS / 2).forEach(this::write);
        secrets.await(secrets.start("hot", false), "purged");
        IntStream.range(KEYS / 2, KEYS).forEach(this::write);
        record(load.clients().get(0), Verb.PUT);
        String reservation = call(0, "POST", "/v1/tables/" + TABLE + "/reservations/" + SECRET + 0, "", false)
                .json()
                .path("reservation")
                .asText();
        load.repair();

        List<ClusterProcess> nodes = run.faultCluster().nodes(run.lastSite(), "hot");
        ClusterProcess other = nodes.get(1);
        run.cluster().pause(other.name());
        Path othersDisk = new DataFolderFaults(other).snapshot();
        run.cluster().resume(other.name());
        ClusterProcess late = nodes.get(0);
        run.faultCluster().kill(late);
        Path oldDisk = new DataFolderFaults(late).snapshot();
        IntStream.range(0, KEYS).forEach(key -> call(key, "DELETE", DOCS + SECRET + key, "", key % 3 == 0));
        record(load.clients().get(0), Verb.DELETE);
        run.expect(
                everyNode().allMatch(it -> !filesWith(SECRET, it).isEmpty()),
                "the search misses what has not been erased");
        run.pass(2, 2);

        List<Move> moves =
                both.stream().map(it -> it.collect("cold", AGE, true)).toList();
        Move queued = secrets.await(
                moves.get(0), "wait for the dead node", it -> it.waitingFor().contains(late.name()));
        run.expect(queued.state().equals("queued"), "a collection is " + queued.state() + " though a node is dead");
        run.faultCluster().revive(List.of(late));
        List<ClusterProcess> movers =
                run.cluster().processes(Role.MOVER, run.sites().get(0));
        movers.forEach(run.faultCluster()::kill);
        run.cluster().cut(run.lastSite());
        run.faultCluster().revive(movers);
        run.cluster().heal();
        IntStream.range(0, both.size()).forEach(it -> both.get(it).await(moves.get(it), "consistent"));
        run.faultCluster().kill(late);
        IntStream.range(0, both.size()).forEach(it -> promoteAndPurge(both.get(it), moves.get(it)));
        Move waiting = secrets.await(
                moves.get(0),
                "wait for the dead node",
                it -> it.erased() || it.waitingFor().contains(late.name()));
        run.expect(!waiting.erased(), "a move is erased though a node is dead");
        run.note("purged, and waiting for " + waiting.waitingFor());

        run.faultCluster().revive(List.of(late));
        IntStream.range(0, both.size()).forEach(it -> both.get(it).await(moves.get(it), "be erased", Move::erased));
        List<Path> left =
                everyNode().flatMap(it -> filesWith(SECRET, it).stream()).toList();
        run.expect(left.isEmpty(), "erased keys or documents are in " + left);
        run.await(
                "the search to find the other documents",
                () -> everyNode().allMatch(it -> !filesWith(KEPT, it).isEmpty()));
        int status = call(0, "PUT", DOCS + SECRET + "0?reservation=" + reservation, "{}", false)
                .status();
        run.expect(status == 410, "a reservation from before the collection got " + status);
        expectOnlyKept("after the late node's return");

        run.rest();
        run.faultCluster().kill(other);
        new DataFolderFaults(other).putBack(othersDisk);
        run.expect(!filesWith(SECRET, other).isEmpty(), "the old disk lacks the keys");
        run.faultCluster().revive(List.of(other));
        run.await(
                "an old disk to be erased again", () -> filesWith(SECRET, other).isEmpty());

        // What a node salvages from a damaged folder is compared in full, and nothing shows that the table has had
        // those documents.
        run.faultCluster().kill(late);
        ProcessLogs logs = new ProcessLogs(run.cluster(), List.of(late));
        DataFolderFaults disk = new DataFolderFaults(late);
        disk.putBack(oldDisk);
        disk.files(".*MANIFEST-.*").forEach(it -> DataFolderFaults.flip(it, 20, 1));
        run.faultCluster().revive(List.of(late));
        run.expect(Files.isDirectory(disk.path().resolve("aside")), "no folder was set aside");
        Path aside = disk.path().resolve("aside");
        run.await(
                "the node to keep the folder with the deleted documents",
                () -> !logs.events("old-folder-kept").isEmpty());
        expectOnlyKept("after a damaged disk from before the deletions was put back");
        List<Path> holding =
                everyNode().flatMap(it -> filesWith(SECRET, it).stream()).toList();
        run.expect(
                !holding.isEmpty() && holding.stream().allMatch(it -> it.startsWith(aside)),
                "the deleted documents are not just in the kept folder, but in " + holding);
        run.faultCluster().kill(late);
        DataFolderFaults.delete(aside);
        run.faultCluster().revive(List.of(late));

        run.resume();
    }

    private void promoteAndPurge(ScenarioTable table, Move held) {

        expectOnlyKept("during a collection");
        table.await(table.tell(held, "promote"), "purged");
    }

    /** Some are patched, so that ballots have had them. Some have deadlines, and some are so large that they lie apart. */
    private void write(int key) {
        for (String text : List.of(SECRET, KEPT)) {
            String document =
                    "{\"text\":\"%s\",\"padding\":\"%s\"}".formatted(text, "-".repeat(key % 5 == 0 ? 100_000 : 0));
            call(key, "PUT", DOCS + text + key + (key % 4 == 1 ? "?ttl=1d" : ""), document, false);
            if (key % 4 >= 2) {
                call(key, "PATCH", DOCS + text + key, "{\"again\":\"" + text + "\"}", false);
            }
        }
    }

    /** Until it gets an answer that is final. Each key has its site. */
    private HttpAnswer call(int key, String method, String path, String body, boolean ifPresent) {
        SiteConnections site = load.clients().get(key % load.clients().size()).site();
        List<HttpAnswer> answers = new ArrayList<>();
        run.await(method + " " + path, () -> {
            answers.add(
                    0, (ifPresent ? site.callIfMatch("*", method, path, body) : site.call(method, path, body)).join());
            int status = answers.get(0).status();
            return status >= 200 && status < 500 && status != 429;
        });
        run.expect(
                List.of(200, 410, 412).contains(answers.get(0).status()),
                method + " " + path + " got " + answers.get(0));
        return answers.get(0);
    }

    /** One batch with every recorded key, until it succeeds. */
    private void record(Client client, Verb verb) {
        List<Op> batch =
                IntStream.range(0, KEYS).mapToObj(key -> new Op(verb, 0, key)).toList();
        run.await("a batch of " + verb, () -> client.send(batch).join().isEmpty());
    }

    private void expectOnlyKept(String when) {
        load.repair();
        load.clients().forEach(client -> record(client, Verb.GET));
        List<String> kept =
                IntStream.range(0, KEYS).mapToObj(key -> KEPT + key).sorted().toList();
        for (String site : run.sites()) {
            List<String> found = run.cluster().client(site).documents(TABLE).scan().stream()
                    .map(Document::key)
                    .sorted()
                    .toList();
            run.expect(found.equals(kept), "%s, %s has %s".formatted(when, site, found));
        }
        run.note("scanned " + when);
    }

    private Stream<ClusterProcess> everyNode() {
        return run.sites().stream().flatMap(site -> run.faultCluster().nodes(site, "hot").stream());
    }

    private static List<Path> filesWith(String text, ClusterProcess node) {
        return new FileSearch(text).in(new DataFolderFaults(node).path());
    }
}
