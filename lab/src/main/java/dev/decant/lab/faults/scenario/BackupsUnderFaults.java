package dev.decant.lab.faults.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.client.Backups;
import dev.decant.client.Call;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Document;
import dev.decant.client.Shape;
import dev.decant.client.Table;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterProcess.Role;
import dev.decant.lab.faults.ScenarioRun;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.Outcome;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.ReviewDocuments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Points are made of busy tables, across moves and a collection, while nodes and movers die, a site is cut off and the bucket is away.
 * Each point is then restored under faults, and held to the clients' record of writes.
 */
public final class BackupsUnderFaults {
    private static final String BACKUP = "under-faults";

    /** By the recorder's clock. */
    private record Point(String id, long began, long ended) {}

    private record Restored(Point point, int from, String table) {}

    private final ScenarioRun run;
    private final String site;
    private final Backups backups;
    private final List<Point> points = new ArrayList<>();

    private BackupsUnderFaults(ScenarioRun run) {
        this.run = run;
        this.site = run.sites().get(0);
        this.backups = run.cluster().client(site).backups();
    }

    public static void run(ScenarioRun run) {
        new BackupsUnderFaults(run).play();
    }

    private void play() {
        List<ClusterProcess> nodes = run.faultCluster().nodes(site, "hot");
        List<ClusterProcess> movers = run.cluster().processes(Role.MOVER, site);
        until(
                "the backup",
                backups.schedule(
                        BACKUP,
                        "main",
                        run.load().tables().get(0).name().replaceAll("[0-9]+$", ""),
                        Duration.ZERO,
                        null),
                any -> true);
        makePoint(() -> {});
        makePoint(() -> run.faultCluster().kill(nodes.get(0)));
        makePoint(() -> {});
        run.faultCluster().revive(nodes.subList(0, 1));
        Move move = run.subject(0).start("cold", false);
        makePoint(() -> {
            movers.forEach(run.faultCluster()::kill);
            run.faultCluster().revive(movers);
        });
        run.subject(0).await(move, "purged");
        makePointAcrossAnOutage();
        Move collection = run.subject(0).collect("hot", "1s", false);
        makePoint(() -> run.cluster().cut(run.lastSite()));
        run.cluster().heal();
        run.subject(0).await(collection, "purged");
        makePoint(() -> {});

        List<Restored> all = new ArrayList<>();
        for (Point point : points) {
            // The operators move the third table all the time.
            all.add(restore(point, 0, all.size()));
            all.add(restore(point, 2, all.size()));
        }
        run.faultCluster().kill(nodes.get(1));
        run.faultCluster().kill(movers.get(0));
        all.forEach(restored -> run.sites().forEach(in -> expectRestored(restored, in)));
        run.note("restored " + all.size() + " tables from " + points.size() + " points");
        until("the backup's end", backups.delete(BACKUP).map(deleted -> true), any -> true);
    }

    private <T> T until(String what, Call<T> call, Predicate<T> isEnough) {
        List<T> found = new ArrayList<>();
        run.await(what, () -> {
            try {
                return Optional.of(call.execute())
                        .filter(isEnough)
                        .map(found::add)
                        .isPresent();
            } catch (DecantException.Unanswered notNow) {
                return false;
            }
        });
        return found.get(0);
    }

    private void makePoint(Runnable meanwhile) {
        long began = run.load().recorder().now();
        String id = until("a point to begin", backups.startPoint(BACKUP), any -> true);
        meanwhile.run();
        Backups.Point point =
                until("point " + id, backups.point(BACKUP, id), it -> it.state() != Backups.State.RUNNING);
        run.expect(point.state() == Backups.State.DONE, "a point has failed: " + point);
        run.note(point.toString());
        points.add(new Point(id, began, run.load().recorder().now()));
    }

    private void makePointAcrossAnOutage() {
        run.faultCluster().bucket().setAway(true);
        makePoint(() -> {
            try {
                run.await(
                        "the point to name the bucket",
                        () -> backups.points(BACKUP).stream()
                                .anyMatch(it -> String.valueOf(it.waitingFor()).contains("bucket main")));
            } finally {
                run.faultCluster().bucket().setAway(false);
            }
        });
    }

    /** In each site in turn. */
    private Restored restore(Point point, int from, int number) {
        String name = "restored-" + point.id() + "-" + from;
        Backups.Source source = Backups.Source.ofPoint(
                "main", BACKUP, run.load().tables().get(from).name(), point.id());
        until(
                "the creation of " + name,
                run.cluster()
                        .client(run.sites().get(number / 2 % run.sites().size()))
                        .backups()
                        .restore(name, new Shape("hot", 2), null, source),
                any -> true);
        return new Restored(point, from, name);
    }

    private void expectRestored(Restored restored, String in) {
        DecantClient client = run.cluster().client(in);
        run.await(
                restored.table + " to be known in " + in,
                () -> client.tables().list(restored.table).stream().findAny().isPresent());
        Table table = until(
                "the restore of " + restored.table,
                client.tables().get(restored.table),
                it -> !it.restoring() || it.restoreFailed() != null);
        run.expect(table.restoreFailed() == null, restored.table + ": " + table.restoreFailed());
        Map<String, Document> documents =
                client.documents(restored.table).scan().stream().collect(Collectors.toMap(Document::key, it -> it));
        run.load().recorder().history().all(Access.class).stream()
                .filter(it -> it.table() == restored.from
                        && it.verb().writes()
                        && it.outcome().mayLand()
                        && it.start() < restored.point.ended)
                .collect(Collectors.groupingBy(Access::key))
                .forEach((key, writes) -> run.expect(
                        fits(restored, Optional.ofNullable(documents.remove(ReviewDocuments.key(key))), writes),
                        "in %s, %s has a wrong state of key %d, whose writes are %s"
                                .formatted(
                                        in,
                                        restored,
                                        key,
                                        writes.subList(Math.max(0, writes.size() - 5), writes.size()))));
        run.expect(documents.isEmpty(), restored + " has keys that nobody had written: " + documents.keySet());
    }

    /** Whether it is the key's last write that the site had acknowledged when the point began, or a later one from before its end. */
    private boolean fits(Restored restored, Optional<Document> document, List<Access> writes) {
        String owed = writes.stream()
                .filter(it -> it.site() == 0 && it.outcome() == Outcome.DONE && it.end() < restored.point.began)
                .map(Access::version)
                .max(Comparator.naturalOrder())
                .orElse("");
        if (document.isEmpty()) {
            return owed.isEmpty()
                    || writes.stream()
                            .anyMatch(it -> it.verb() == Verb.DELETE
                                    && (it.version().isEmpty() || it.version().compareTo(owed) >= 0));
        }
        String version = String.valueOf(document.get().version());
        long write = ReviewDocuments.identifyJson(
                run.load().tables().get(restored.from).name(),
                writes.get(0).key(),
                document.get().json().getBytes(UTF_8));
        return write != 0
                && version.compareTo(owed) >= 0
                && writes.stream()
                        .anyMatch(it -> it.write() == write
                                && (it.version().isEmpty() || it.version().equals(version)));
    }
}
