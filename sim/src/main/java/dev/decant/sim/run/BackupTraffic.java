package dev.decant.sim.run;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.operations.backup.BackupJob;
import dev.decant.operations.backup.JobOutcome;
import dev.decant.operations.backup.PointChoice;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.TableRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.support.Async;
import dev.decant.sim.Deployment;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.check.Client;
import dev.decant.sim.check.History;
import dev.decant.sim.check.InvariantChecker;
import dev.decant.sim.check.RecoveryChecks;
import dev.decant.sim.check.Violation;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.Clocks;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedBucket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * An operator who backs all tables up in one site, and restores points in any, while the bucket is slow, fails and loses objects. In the
 * end every restored table is held to what the backup's site had acknowledged when its point began.
 */
final class BackupTraffic {
    private static final String BACKUP = "b";
    private static final int MOST_RESTORES = 4;
    private static final int RESTORES_AT_THE_END = 10;

    /** While two of three clocks are right, the cluster's time is no further from the truth. */
    private static final long CLOCKS_ERR_MICROS = 100_000;

    /** @param began for each table */
    private record Point(String id, Map<String, History.Start> began, Map<String, History.Start> ended) {}

    private record Restore(Point point, String from, String table) {}

    private final InvariantChecker checker;
    private final Client client;
    private final Deployment deployment;
    private final World world;
    private final SeededRandom random;
    private final SimulatedBucket bucket;
    private final List<String> tables;
    private final Duration keep;
    private final List<Point> points = new ArrayList<>();
    private final List<Restore> restores = new ArrayList<>();
    private final Map<String, Long> endedMicros = new HashMap<>();

    /** The tables whose restores were accepted within their points' {@code keep}. From then on a restore holds its point. */
    private final Set<String> begunInTime = new HashSet<>();

    private final List<String> lostInTime = new ArrayList<>();
    private final int firstSite;
    private int site = -1;
    private boolean isOver;

    BackupTraffic(InvariantChecker checker, Client client, List<String> tables) {
        this.client = client;
        this.checker = checker;
        this.deployment = checker.deployment();
        this.world = deployment.world();
        this.random = world.random();
        this.bucket = world.nodes().bucket();
        this.tables = tables;
        this.keep = random.oneOf(Duration.ofDays(35), Duration.ofDays(35), Duration.ofSeconds(20));
        this.firstSite = random.nextInt(world.nodes().founders().size());
    }

    void start() {
        bucket.setFaults(Duration.ofMillis(random.oneOf(5, 50, 1_000)), random.oneOf(0.0, 0.02, 0.2));
        Duration every = Duration.ofSeconds(random.oneOf(0, 0, 5));
        repeat(
                Duration.ofSeconds(random.oneOf(3, 10)),
                () -> Answers.detach(site < 0 ? schedule(every) : beginPoint()));
        repeat(
                Duration.ofSeconds(2),
                () -> points.stream().filter(it -> it.ended.isEmpty()).forEach(it -> Answers.detach(stateOf(it))));
        repeat(Duration.ofSeconds(20), () -> {
            List<Point> done = done();
            if (!done.isEmpty() && restores.size() < MOST_RESTORES) {
                Answers.detach(restore(random.pick(deployment.servers()), random.pick(done), random.pick(tables)));
            }
        });
        if (random.chance(0.3)) {
            repeat(Duration.ofSeconds(20), () -> bucket.setDown(random.chance(0.3)));
        }
        if (random.chance(0.3)) {
            repeat(Duration.ofSeconds(20), this::spoilAnObject);
        }
    }

    private void spoilAnObject() {
        List<String> saved = bucket.names().stream()
                .filter(it -> !it.startsWith(SimulatedBucket.ARCHIVES))
                .toList();
        if (!saved.isEmpty()) {
            Consumer<String> fault =
                    random.pick(List.<Consumer<String>>of(bucket::lose, bucket::damage, bucket::freeze));
            fault.accept(random.pick(saved));
        }
    }

    void stop(RecoveryChecks ending) {
        ending.alsoAwait(this::unfinished);
        ending.onFailedExport((server, status) -> restores.stream()
                .filter(it -> it.table.equals(status.table().name()))
                .forEach(it -> deleteIfFailed(it, server, status)));
        isOver = true;
        bucket.setDown(false);
        bucket.setFaults(Duration.ofMillis(5), 0);
    }

    private void repeat(Duration atMost, Runnable action) {
        world.timeline().after(random.nextLong(atMost.toNanos()), () -> {
            if (!isOver) {
                action.run();
                repeat(atMost, action);
            }
        });
    }

    private SimulatedProcess<ServerRole> server() {
        return random.pick(isOver ? deployment.remainingServers() : deployment.serversOf(firstSite));
    }

    private CompletableFuture<Void> schedule(Duration every) {
        return server().ask(role -> role.backups().put(BACKUP, SimulatedBucket.NAME, "t", every, keep))
                .thenAccept(shown -> site = world.sites().indexOf(shown.site()));
    }

    private Map<String, History.Start> now() {
        return tables.stream()
                .collect(Collectors.toMap(it -> it, it -> checker.history(it).start(site)));
    }

    private CompletableFuture<Point> beginPoint() {
        Map<String, History.Start> began = now();
        return server().ask(role -> role.backups().beginPoint(BACKUP)).thenApply(id -> {
            points.add(new Point(id, began, new HashMap<>()));
            return points.get(points.size() - 1);
        });
    }

    private CompletableFuture<JobOutcome> stateOf(Point point) {
        return server().ask(role -> role.backups().status(BackupJob.Kind.POINT, BACKUP, point.id))
                .thenApply(outcome -> {
                    if (outcome.state() == JobOutcome.State.DONE && point.ended.isEmpty()) {
                        point.ended.putAll(now());
                        endedMicros.put(point.id, outcome.endedMicros());
                        world.trace().note("", () -> "point " + point.id + " is done");
                    }
                    return outcome;
                });
    }

    private List<Point> done() {
        return points.stream().filter(it -> !it.ended.isEmpty()).toList();
    }

    private CompletableFuture<?> restore(SimulatedProcess<ServerRole> server, Point point, String from) {
        Restore restore = new Restore(point, from, "r" + restores.size());
        restores.add(restore);
        checker.history(restore.table).restoreFrom(checker.history(from));
        world.trace().note(server, () -> "restores %s of point %s as %s".formatted(from, point.id, restore.table));
        TableRequest shape = new TableRequest(random.pick(world.placements()), random.oneOf(1, 4), "", 0);
        PointChoice choice =
                new PointChoice(SimulatedBucket.NAME, BACKUP, from, Optional.of(point.id), Optional.empty());
        return server.ask(role ->
                        role.backups().restore(TableRef.named(restore.table), shape, choice, Optional.empty(), "sim"))
                .whenComplete((created, failure) -> {
                    if (hasOutlived(point)) {
                        return;
                    } else if (failure == null) {
                        begunInTime.add(restore.table);
                    } else if (Async.cause(failure) instanceof RequestRefused refusal
                            && isOfALostPoint(String.valueOf(refusal.getMessage()), point)) {
                        lostInTime.add(String.valueOf(refusal.getMessage()));
                    }
                });
    }

    private boolean isOfALostPoint(String refusal, Point point) {
        return refusal.contains(point.id) && !bucket.explains(refusal) && !bucket.hasSpoiledAny(point.id);
    }

    /** After the recovery. A new point must end, and it and some earlier ones must restore. */
    void check(RecoveryChecks ending) {
        world.await(schedule(Duration.ZERO));
        int owner = site;
        // The points of a site that is retired may have been made by the one that took its backup over.
        if (owner != firstSite) {
            points.clear();
        }
        Point last = awaitNewPoint(ending);
        if (keep.toDays() == 0) {
            // Then only its keep holds that point, and prunings have their turn.
            awaitNewPoint(ending);
            world.runFor(keep.dividedBy(2));
        }
        List<Restore> earlier = List.copyOf(restores);
        tables.forEach(table -> restoreAtTheEnd(last, table));
        done().stream()
                .filter(it -> keep.toDays() == 0 && !it.equals(last) && !hasOutlived(it))
                .forEach(it -> restoreAtTheEnd(it, random.pick(tables)));
        for (int left = RESTORES_AT_THE_END - tables.size(); left > 0; left--) {
            restoreAtTheEnd(random.pick(done()), random.pick(tables));
        }
        if (!lostInTime.isEmpty()) {
            throw new Violation("backup", "a point is done and within its keep, but %s", lostInTime.get(0));
        }
        ending.eventually("restore", this::unfinished);
        for (Restore restore : restores) {
            if (owner == firstSite || !earlier.contains(restore)) {
                deployment
                        .remainingSites()
                        .forEach(it -> expectRestored(
                                restore,
                                deployment.serversOf(world.sites().indexOf(it)).get(0)));
            }
        }
    }

    private Point awaitNewPoint(RecoveryChecks ending) {
        List<Point> begun = new ArrayList<>();
        ending.eventually(
                "backup",
                () -> world.await((begun.isEmpty() ? beginPoint().thenAccept(begun::add) : Async.done())
                        .thenCompose(ok -> stateOf(begun.get(0)))
                        .handle((outcome, failure) -> failure != null
                                ? Async.cause(failure).toString()
                                : outcome.state() == JobOutcome.State.DONE ? "" : "a point is " + outcome)));
        return begun.get(0);
    }

    private void restoreAtTheEnd(Point point, String from) {
        Optional<Throwable> failure = world.await(restore(server(), point, from)
                .handle((created, thrown) -> Optional.ofNullable(thrown).map(Async::cause)));
        String cause = failure.map(Throwable::getMessage).orElse("");
        if (failure.isEmpty() || bucket.explains(cause) || mayHaveGone(point, from, server())) {
            return;
        } else if (!cause.contains("has the table")) {
            throw new Violation("backup", "point %s is done, but its restore is refused: %s", point.id, cause);
        }
        checker.history(from)
                .expectInPoint(
                        Objects.requireNonNull(point.began.get(from)),
                        Objects.requireNonNull(point.ended.get(from)),
                        List.of());
    }

    /** A keep goes by the cluster's clocks, and the end of a later point shows if those have run ahead. */
    private boolean hasOutlived(Point point) {
        long now = Math.max(Clocks.trueMicros(world.timeline()), Collections.max(endedMicros.values()));
        long age = now - Objects.requireNonNull(endedMicros.get(point.id));
        return age + CLOCKS_ERR_MICROS > keep.toMillis() * 1000;
    }

    /** A live table keeps its latest point for good. The schedule makes points too, so only the catalog knows which that is. */
    private boolean mayHaveGone(Point point, String table, SimulatedProcess<ServerRole> server) {
        long ended = Objects.requireNonNull(endedMicros.get(point.id));
        return hasOutlived(point)
                && (checker.history(table).isDeletionSent()
                        || world.await(server.ask(role -> role.backups().points(BACKUP, "", 1000))).items().stream()
                                .anyMatch(it -> !it.manifest().isEmpty() && it.endedMicros() > ended));
    }

    private Optional<TableStatus> statusOf(Restore restore, SimulatedProcess<ServerRole> server) {
        return world.await(server.ask(role -> role.tables().describe(restore.table))
                .thenApply(Optional::of)
                .exceptionallyCompose(failure -> Async.cause(failure) instanceof RequestRefused
                        ? completedFuture(Optional.empty())
                        : failedFuture(failure)));
    }

    private String unfinished() {
        for (Restore restore : restores) {
            for (SimulatedProcess<ServerRole> server : deployment.remainingServers()) {
                Optional<TableStatus> status = statusOf(restore, server);
                status.ifPresent(it -> deleteIfFailed(restore, server, it));
                if (status.filter(TableStatus::isRestoring).isPresent()) {
                    return restore.table + " is still being restored at " + server;
                }
            }
        }
        return "";
    }

    /** A table whose restore has failed is deleted, once its cause has been checked. */
    private void deleteIfFailed(Restore restore, SimulatedProcess<ServerRole> server, TableStatus status) {
        status.restoreFailure().ifPresent(cause -> {
            if (!bucket.explains(cause)
                    && (begunInTime.contains(restore.table) || !mayHaveGone(restore.point, restore.from, server))) {
                throw new Violation("backup", "point %s is done, but %s", restore.point.id, cause);
            }
            Answers.detach(
                    server.ask(role -> role.tables().delete(status.table(), Duration.ZERO, Optional.empty(), "sim")));
        });
    }

    private void expectRestored(Restore restore, SimulatedProcess<ServerRole> server) {
        // A restored table owes no more than any other once its own disks are lost beyond the limit.
        if (statusOf(restore, server).isPresent() && !checker.hasLostDisksOf(restore.table)) {
            checker.history(restore.from)
                    .expectInPoint(
                            Objects.requireNonNull(restore.point.began.get(restore.from)),
                            Objects.requireNonNull(restore.point.ended.get(restore.from)),
                            world.await(client.scanAll(server, restore.table)));
            checker.paths().merge("restore-checked", 1L, Long::sum);
        }
    }
}
