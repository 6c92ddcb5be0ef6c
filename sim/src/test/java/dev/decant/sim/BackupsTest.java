package dev.decant.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.mover.config.Limits;
import dev.decant.operations.backup.BackupCommands;
import dev.decant.operations.backup.BackupJob;
import dev.decant.operations.backup.JobOutcome;
import dev.decant.operations.backup.PointChoice;
import dev.decant.operations.feeds.Feed;
import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.role.ServerRole;
import dev.decant.operations.tables.MoveRequest;
import dev.decant.operations.tables.TableRequest;
import dev.decant.operations.tables.TableStatus;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.rounds.Change;
import dev.decant.protocol.rounds.Condition;
import dev.decant.protocol.row.Amendments.Deadline;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.sim.machine.Answers;
import dev.decant.sim.machine.SeededRandom;
import dev.decant.sim.nodes.SimulatedBucket;
import dev.decant.sim.nodes.SimulatedStore;
import dev.decant.sim.store.FaultRates;
import dev.decant.store.port.StoreLimits;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Backups, restores and reverts of one table, in two sites. {@link SeedsTest} plays them under all other faults. */
class BackupsTest {
    private static final TableRef TABLE = TableRef.named("t");
    private static final int KEYS = 60;

    /** A few rows to a file, so that a chain has many. */
    private static final StoreLimits SMALL_FILES = new StoreLimits() {
        @Override
        public int pieceBytes() {
            return 1_000;
        }
    };

    private World world;
    private Deployment deployment;
    private SimulatedBucket bucket;
    private int restored;

    private void deploy(long seed, Duration keep) {
        world = new World(seed, List.of("east", "west"), SimulatedStore.Shape.of(3, SMALL_FILES));
        world.found();
        deployment =
                new Deployment(world, new Deployment.Shape(2, 2, Duration.ofSeconds(3), Limits.STANDARD, true)).ready();
        bucket = world.nodes().bucket();
        ask(role -> role.tables().create("t", "hot", 4, Optional.empty(), "test"));
        await(() -> deployment.servers().stream()
                .allMatch(it -> status(it, "t").primary().isPresent()));
        ask(role -> role.backups().put("b", "main", "t", Duration.ZERO, keep));
        IntStream.range(0, KEYS).forEach(it -> put("k" + it, "{\"first\":" + it + "}"));
    }

    private void deploy() {
        deploy(1, Duration.ofDays(1));
    }

    private <T> T ask(Function<ServerRole, CompletableFuture<T>> call) {
        return world.await(deployment.servers().get(0).ask(call));
    }

    private void await(BooleanSupplier condition) {
        for (int looks = 0; !condition.getAsBoolean(); looks++) {
            assertThat(looks).as("quarters of a second waited").isLessThan(1_000);
            world.runFor(Duration.ofMillis(250));
        }
    }

    private TableStatus status(SimulatedProcess<ServerRole> server, String table) {
        return world.await(server.ask(role -> role.tables().describe(table))
                .exceptionally(unknown -> new TableStatus(
                        TABLE,
                        Optional.empty(),
                        List.of(),
                        Optional.empty(),
                        true,
                        "",
                        "",
                        true,
                        Optional.empty(),
                        Optional.empty())));
    }

    private void put(String key, String document) {
        ask(role -> role.documents().put(TABLE, Key.of(key), document.getBytes(UTF_8)));
    }

    private void delete(String key) {
        ask(role -> role.documents().delete(TABLE, Key.of(key)));
    }

    private static CompletableFuture<String> round(
            ServerRole role, String key, Change.Kind kind, Condition condition, String text) {
        return role.rounds()
                .write(
                        TABLE,
                        Key.of(key),
                        new Change(kind, condition, text.getBytes(UTF_8), Deadline.NONE),
                        Optional.empty(),
                        () -> true);
    }

    private Map<String, String> contents(
            SimulatedProcess<ServerRole> server, String table, Function<Row, String> shown) {
        Map<String, String> all = new TreeMap<>();
        for (KeySpan rest = KeySpan.ALL; !rest.isEmpty(); ) {
            KeySpan span = rest;
            var scanned = world.await(server.ask(role -> role.documents().scan(TableRef.named(table), span, 100)));
            scanned.page().rows().forEach(it -> all.put(it.key().text(), shown.apply(it)));
            rest = scanned.rest();
        }
        return all;
    }

    private Map<String, String> withVersions(SimulatedProcess<ServerRole> server, String table) {
        return contents(
                server, table, it -> new String(it.text(), UTF_8) + " " + it.shownVersion() + " " + it.deadline());
    }

    private Map<String, String> withVersions() {
        return withVersions(deployment.servers().get(0), "t");
    }

    private Map<String, String> documents() {
        return contents(deployment.servers().get(0), "t", it -> new String(it.text(), UTF_8));
    }

    private JobOutcome outcome(BackupJob.Kind kind, String subject, String id) {
        await(() -> ask(role -> role.backups().status(kind, subject, id)).state() != JobOutcome.State.RUNNING);
        return ask(role -> role.backups().status(kind, subject, id));
    }

    private String point() {
        String id = ask(role -> role.backups().beginPoint("b"));
        assertThat(outcome(BackupJob.Kind.POINT, "b", id).state()).isEqualTo(JobOutcome.State.DONE);
        return id;
    }

    private static PointChoice choiceOf(String point) {
        return new PointChoice("main", "b", "t", Optional.of(point), Optional.empty());
    }

    private String beginRestore(PointChoice choice) {
        String name = "r" + restored++;
        ask(role -> role.backups()
                .restore(TableRef.named(name), new TableRequest("cold", 2, "", 0), choice, Optional.empty(), "test"));
        return name;
    }

    private void expectRestores(PointChoice choice, Map<String, String> expected) {
        String name = beginRestore(choice);
        for (SimulatedProcess<ServerRole> server : deployment.servers()) {
            await(() -> !status(server, name).isRestoring());
            assertThat(withVersions(server, name)).isEqualTo(expected);
        }
    }

    private static MoveRequest moveTo(String placement, Optional<Duration> collect) {
        return new MoveRequest(
                Optional.of(placement),
                Optional.of(8),
                new Order.Terms(Duration.ZERO, false, 0, "", collect),
                Optional.empty());
    }

    private void move(String placement, Optional<Duration> collect) {
        Storage before = status(deployment.servers().get(0), "t").primary().orElseThrow();
        ask(role -> role.moves().start(TABLE, moveTo(placement, collect), "test"));
        await(() -> !status(deployment.servers().get(0), "t").storages().contains(before));
    }

    private List<String> chains() {
        return bucket.names().stream()
                .filter(it -> it.contains("/chains/"))
                .map(it -> it.substring(0, it.lastIndexOf('/')))
                .distinct()
                .toList();
    }

    private String largestFile() {
        return bucket.names().stream()
                .filter(it -> it.contains("/chains/"))
                .max(Comparator.comparingInt(it -> world.await(
                                bucket.seenFrom(deployment.servers().get(0).machine())
                                        .named("main")
                                        .get(it, 0, 1 << 20))
                        .orElseThrow()
                        .length))
                .orElseThrow();
    }

    @Test
    void everyPointRestoresExactlyThroughMovesAndACollection() {
        deploy();
        Map<String, Map<String, String>> expected = new LinkedHashMap<>();
        List<Runnable> between = List.of(
                () -> {},
                () -> {},
                () -> move("cold", Optional.empty()),
                () -> {},
                () -> {
                    world.runFor(Duration.ofSeconds(5));
                    move("hot", Optional.of(Duration.ofSeconds(1)));
                },
                () -> {});
        for (int i = 0; i < between.size(); i++) {
            int step = i;
            delete("k" + step);
            put("k1" + step, "{\"step\":" + step + "}");
            ask(role -> round(role, "k2" + step, Change.Kind.PATCH, Condition.ALWAYS, "{\"patched\":true}"));
            ask(role -> round(role, "new" + step, Change.Kind.PUT, Condition.ABSENT, "{}"));
            ask(role -> role.counts()
                    .after(Duration.ofDays(1))
                    .thenCompose(deadline -> role.documents()
                            .reserve(TABLE, Key.of("k3" + step), 0)
                            .thenCompose(it -> role.documents().put(it, "{}".getBytes(UTF_8), deadline, () -> true))));
            between.get(step).run();
            expected.put(point(), withVersions());
        }

        assertThat(chains()).hasSize(3);
        expected.forEach((point, rows) -> expectRestores(choiceOf(point), rows));
    }

    @Test
    void anUnchangedTableCostsNoObjectAndAChangedOneOnlyItsChanges() {
        deploy();
        world.runFor(Duration.ofSeconds(5));
        long whole = outcome(BackupJob.Kind.POINT, "b", point()).bytes();
        long puts = bucket.puts();

        point();
        assertThat(bucket.puts() - puts).as("the point's own manifest").isEqualTo(1);

        put("k0", "{}");
        assertThat(outcome(BackupJob.Kind.POINT, "b", point()).bytes()).isLessThan(whole / 2);
        assertThat(bucket.puts() - puts).as("and then a file and two manifests").isEqualTo(4);
    }

    @Test
    void aTimeMeansTheLastPointThatHadEndedAlsoOnceTheTableIsDeleted() {
        deploy();
        Instant ended =
                Instant.ofEpochMilli(outcome(BackupJob.Kind.POINT, "b", point()).endedMicros() / 1000);
        Map<String, String> first = withVersions();
        put("k0", "{}");
        point();
        Map<String, String> second = withVersions();
        ask(role -> role.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        point();
        Function<Instant, PointChoice> at =
                time -> new PointChoice("main", "b", "t", Optional.empty(), Optional.of(time));

        expectRestores(at.apply(ended), first);
        expectRestores(at.apply(ended.plusSeconds(3_600)), second);
        assertThatThrownBy(() -> beginRestore(at.apply(ended.minusMillis(1)))).hasMessageContaining("no point");
    }

    @Test
    void aLostObjectFailsItsRestoreByNameAndTheNextPointIsWholeAgain() {
        deploy();
        String spoiled = point();
        String file = largestFile();
        bucket.lose(file);

        expectRestores(choiceOf(point()), withVersions());

        String name = beginRestore(choiceOf(spoiled));
        for (SimulatedProcess<ServerRole> server : deployment.servers()) {
            await(() -> status(server, name).restoreFailure().isPresent());
            assertThat(status(server, name).restoreFailure().orElseThrow()).contains(file);
            assertThatThrownBy(() ->
                            world.await(server.ask(role -> role.documents().get(TableRef.named(name), Key.of("k0")))))
                    .matches(it -> Unavailable.Reason.of(it) == Unavailable.Reason.RESTORING);
        }
        assertThatThrownBy(() ->
                        ask(role -> role.moves().start(TableRef.named(name), moveTo("hot", Optional.empty()), "test")))
                .hasMessageContaining("restored");
        ask(role -> role.tables().delete(TableRef.named(name), Duration.ofDays(1), Optional.empty(), "test"));
        assertThatThrownBy(() ->
                        ask(role -> role.documents().leaseless().scanDeleted(TableRef.named(name), KeySpan.ALL, 10)))
                .hasMessageContaining("never became whole");
    }

    @Test
    void aCheckNamesADamagedObjectAndEndsItsChain() {
        deploy();
        point();
        Supplier<JobOutcome> check = () -> outcome(
                BackupJob.Kind.CHECK,
                "b",
                ask(role -> role.backups().beginCheck("b", Optional.empty(), Optional.empty(), "")));
        assertThat(check.get().state()).isEqualTo(JobOutcome.State.DONE);
        String file = largestFile();
        bucket.damage(file);

        assertThat(check.get())
                .matches(it ->
                        it.state() == JobOutcome.State.FAILED && it.cause().contains(file));

        expectRestores(choiceOf(point()), withVersions());
    }

    @Test
    void aRevertOfADamagedPointWritesNothing() {
        deploy();
        String point = point();
        String file = largestFile();
        bucket.damage(file);
        IntStream.range(0, KEYS).forEach(it -> put("k" + it, "{}"));
        Map<String, String> before = withVersions();

        JobOutcome revert = outcome(
                BackupJob.Kind.REVERT,
                "t",
                ask(role -> role.backups().beginRevert(TABLE, choiceOf(point), false, Optional.empty())));

        assertThat(revert.state()).isEqualTo(JobOutcome.State.FAILED);
        assertThat(revert.cause()).contains(file);
        assertThat(withVersions()).isEqualTo(before);
    }

    @Test
    void aRestoreWaitsWhileTheDisksAreNearlyFull() {
        deploy();
        String point = point();
        world.nodes().nodes().forEach(it -> it.drive().setCrowded(true));
        String name = beginRestore(choiceOf(point));
        world.runFor(Duration.ofSeconds(30));

        Optional<String> cause = ask(role -> role.backups().restoreWaitingFor(TableRef.of(name, 1)));
        assertThat(cause.orElseThrow()).startsWith("room on the disk of node east-");

        world.nodes().nodes().forEach(it -> it.drive().setCrowded(false));
        await(() -> !status(deployment.servers().get(0), name).isRestoring());
        assertThat(withVersions(deployment.servers().get(0), name)).isEqualTo(withVersions());
    }

    @Test
    void aCutThatKeepsAPromotedMoveFromSwitchingStopsNoPoint() {
        deploy();
        point();
        MoveRequest held = new MoveRequest(
                Optional.of("cold"), Optional.of(8), new Order.Terms(Duration.ZERO, true, 0, ""), Optional.empty());
        String move =
                ask(role -> role.moves().start(TABLE, held, "test")).order().moveId();
        await(() ->
                status(deployment.servers().get(0), "t").move().orElseThrow().step() == Step.CONSISTENT);
        world.runFor(Duration.ofSeconds(5));
        world.backend().cutOff(1, true, true);
        ask(role -> role.moves().promote("t", move));
        await(() ->
                status(deployment.servers().get(0), "t").move().orElseThrow().step() == Step.PROMOTED);
        Map<String, Map<String, String>> expected = new LinkedHashMap<>();
        for (int i = 0; i < 2; i++) {
            put("k" + i, "{}");
            delete("k1" + i);
            expected.put(point(), withVersions());
        }
        assertThat(world.backend().factsOf("t", 0).current().orElseThrow().stillLiveIn("east"))
                .isNotEmpty();

        world.backend().heal();
        expected.forEach((point, rows) -> expectRestores(choiceOf(point), rows));
    }

    @Test
    void theBackupOfARetiredSiteGoesOnInAnotherAndEveryServerSaysSo() {
        deploy();
        world.runFor(Duration.ofSeconds(5));
        world.backend().cutOff(0, true, true);
        List<SimulatedProcess<ServerRole>> west = deployment.serversOf(1);
        world.await(west.get(0).ask(role -> role.sites().retire(List.of("east"))));
        await(() -> world.await(west.get(0)
                .ask(role -> role.sites()
                        .refresh()
                        .thenApply(read -> !role.sites().remaining().contains("east")))));
        SimulatedProcess<ServerRole> other = west.get(1);

        BackupCommands.Shown shown =
                world.await(other.ask(role -> role.backups().describe("b")));
        assertThat(shown.site()).isEqualTo("west");

        String id = world.await(other.ask(role -> role.backups().beginPoint("b")));
        await(() -> world.await(other.ask(role -> role.backups().status(BackupJob.Kind.POINT, "b", id)))
                        .state()
                == JobOutcome.State.DONE);
    }

    @Test
    void anOutageOnlyDelaysAPoint() {
        deploy();
        bucket.setDown(true);
        String id = ask(role -> role.backups().beginPoint("b"));
        world.runFor(Duration.ofSeconds(30));
        JobOutcome waiting = ask(role -> role.backups().status(BackupJob.Kind.POINT, "b", id));
        assertThat(waiting)
                .matches(it ->
                        it.state() == JobOutcome.State.RUNNING && it.cause().contains("bucket main"));
        bucket.setDown(false);

        assertThat(outcome(BackupJob.Kind.POINT, "b", id).state()).isEqualTo(JobOutcome.State.DONE);
        expectRestores(choiceOf(id), withVersions());
    }

    @Test
    void whatOutlivesItsKeepGoesButForTheLatestPointOfALiveTable() {
        deploy(1, Duration.ofSeconds(20));
        point();
        move("cold", Optional.empty());
        String latest = point();
        world.runFor(Duration.ofMinutes(1));

        assertThat(ask(role -> role.backups().points("b", "", 10)).items())
                .extracting(it -> it.job().id())
                .containsExactly(latest);
        assertThat(chains()).hasSize(1);
        expectRestores(choiceOf(latest), withVersions());

        ask(role -> role.tables().delete(TABLE, Duration.ZERO, Optional.empty(), "test"));
        await(() -> bucket.names().isEmpty());
    }

    @Test
    void aDryRunCountsAndARepeatWithItsKeyIsTheSameRevert() {
        deploy();
        String point = point();
        Map<String, String> saved = documents();
        put("k0", "{}");
        delete("k1");
        put("extra", "{}");
        world.runFor(Duration.ofSeconds(1));
        Map<String, String> before = withVersions();
        Function<Boolean, String> begin = isDry ->
                ask(role -> role.backups().beginRevert(TABLE, choiceOf(point), isDry, Optional.of("key" + isDry)));

        assertThat(outcome(BackupJob.Kind.REVERT, "t", begin.apply(true)).reverted())
                .contains(new JobOutcome.Reverted(2, 1, 0));
        assertThat(withVersions()).isEqualTo(before);

        String id = begin.apply(false);
        assertThat(outcome(BackupJob.Kind.REVERT, "t", id).reverted()).contains(new JobOutcome.Reverted(2, 1, 0));
        assertThat(documents()).isEqualTo(saved);
        assertThat(withVersions().get("k2")).isEqualTo(before.get("k2"));
        assertThat(begin.apply(false)).isEqualTo(id);
    }

    @Test
    void aRevertRevivesNothingWhoseLaterDeletionHasBeenCollected() {
        deploy();
        String point = point();
        // The bucket goes away after the server has found the point, and before a mover can read it.
        deployment.movers().forEach(it -> it.machine().crash());
        CompletableFuture<String> begun = deployment
                .servers()
                .get(0)
                .ask(role -> role.backups().beginRevert(TABLE, choiceOf(point), false, Optional.empty()));
        world.runFor(Duration.ofMillis(500));
        bucket.setDown(true);
        deployment.movers().forEach(SimulatedProcess::recover);
        String id = world.await(begun);
        delete("k0");
        world.runFor(Duration.ofSeconds(5));
        move("cold", Optional.of(Duration.ofSeconds(1)));
        bucket.setDown(false);

        assertThat(outcome(BackupJob.Kind.REVERT, "t", id).cause()).contains("collected");
        assertThat(documents()).doesNotContainKey("k0");
    }

    static LongStream seeds() {
        return LongStream.rangeClosed(1, Long.getLong("reverts", 12));
    }

    /** Each key has one client, which writes at most once after the revert's answer. So each answer says just what the key must end as. */
    @ParameterizedTest
    @MethodSource("seeds")
    void aRevertLeavesAloneWhatClientsChangeMeanwhile(long seed) {
        deploy(seed, Duration.ofDays(1));
        SeededRandom random = new SeededRandom(seed);
        point();
        IntStream.range(0, 10).forEach(it -> delete("k" + it));
        String point = point();
        Map<String, String> saved = documents();
        List<String> keys =
                IntStream.range(0, KEYS + 10).mapToObj(it -> "k" + it).toList();
        Map<String, dev.decant.protocol.documents.Documents.Reservation> early = new HashMap<>();
        for (String key : keys) {
            switch (random.nextInt(5)) {
                case 0 -> delete(key);
                case 1 ->
                    ask(role -> round(role, key, Change.Kind.PATCH, Condition.ALWAYS, "{\"bad\":1}")
                            .exceptionally(absent -> ""));
                case 2 -> {}
                default -> put(key, "{\"bad\":2}");
            }
            early.put(key, ask(role -> role.documents().reserve(TABLE, Key.of(key), 0)));
        }
        // One wrong clock, either way, must not matter.
        List<SimulatedProcess<ServerRole>> east = deployment.serversOf(0);
        random.pick(east)
                .machine()
                .clocks()
                .stepWall(Duration.ofMinutes(random.oneOf(-5, 0, 5)).toNanos());
        world.runFor(Duration.ofSeconds(5));

        String id = ask(role -> role.backups().beginRevert(TABLE, choiceOf(point), false, Optional.empty()));
        world.backend().setFaultRates(FaultRates.draw(random));
        bucket.setFaults(Duration.ofMillis(random.oneOf(5, 100)), random.oneOf(0.0, 0.1));
        Answers.detach(random.pick(east)
                .ask(role -> role.moves().start(TABLE, moveTo("cold", Optional.empty()), "test")));
        Duration span = Duration.ofMillis(random.oneOf(300, 1_000, 5_000));
        world.timeline()
                .after(
                        random.nextLong(span.toNanos()),
                        () -> deployment
                                .movers()
                                .get(random.nextInt(2))
                                .machine()
                                .crash());
        Map<String, CompletableFuture<?>> writes = new HashMap<>();
        Map<String, Integer> kinds = new HashMap<>();
        for (String key : keys.stream().filter(it -> random.chance(0.6)).toList()) {
            int kind = random.nextInt(6);
            kinds.put(key, kind);
            String mine = "{\"mine\":true}";
            world.timeline()
                    .after(
                            random.nextLong(span.toNanos()),
                            () -> writes.put(
                                    key,
                                    random.pick(east)
                                            .ask(role -> (switch (kind) {
                                                        case 0 ->
                                                            role.documents().delete(TABLE, Key.of(key));
                                                        case 1 ->
                                                            role.documents()
                                                                    .put(TABLE, Key.of(key), mine.getBytes(UTF_8));
                                                        case 2 ->
                                                            role.documents()
                                                                    .put(
                                                                            early.get(key),
                                                                            mine.getBytes(UTF_8),
                                                                            () -> true);
                                                        case 3 ->
                                                            round(role, key, Change.Kind.PATCH, Condition.ALWAYS, mine);
                                                        case 4 ->
                                                            round(role, key, Change.Kind.PUT, Condition.PRESENT, mine);
                                                        default ->
                                                            round(role, key, Change.Kind.PUT, Condition.ABSENT, mine);
                                                    })
                                                    .thenApply(version -> key))));
        }
        world.runFor(span.plusSeconds(10));
        world.backend().setFaultRates(FaultRates.NONE);
        deployment.members().forEach(SimulatedProcess::recover);
        world.backend().surfaceAll();
        world.runFor(Duration.ofSeconds(20));
        assertThat(outcome(BackupJob.Kind.REVERT, "t", id).state()).isEqualTo(JobOutcome.State.DONE);

        Map<String, String> after = documents();
        for (String key : keys) {
            CompletableFuture<?> write = writes.get(key);
            Throwable failure = write == null
                    ? null
                    : world.await(write.handle((done, thrown) -> thrown == null ? null : Async.cause(thrown)));
            boolean isReverted = Objects.equals(after.get(key), saved.get(key));
            boolean isMine = write != null
                    && (kinds.get(key) == 0
                            ? !after.containsKey(key)
                            : after.getOrDefault(key, "").contains("mine"));
            boolean mayHaveLanded = write != null && !(failure instanceof RequestRefused);
            boolean isAcknowledged = write != null && failure == null;
            assertThat((mayHaveLanded && isMine) || (!isAcknowledged && isReverted))
                    .as(
                            "%s is %s, was saved as %s, and had write %s with %s",
                            key, after.get(key), saved.get(key), kinds.get(key), failure)
                    .isTrue();
        }
    }

    @Test
    void aFeedInEachSiteReportsTheRowsOfARestore() {
        deploy();
        String point = point();
        List<SimulatedProcess<ServerRole>> readers =
                List.of(deployment.serversOf(0).get(0), deployment.serversOf(1).get(0));
        List<Feed> feeds = readers.stream()
                .map(it -> world.await(it.ask(role -> role.feeds().create("f", "r"))))
                .toList();

        expectRestores(choiceOf(point), withVersions());

        for (int site = 0; site < readers.size(); site++) {
            SimulatedProcess<ServerRole> reader = readers.get(site);
            Feed feed = feeds.get(site);
            Map<String, String> reported = new TreeMap<>();
            await(() -> {
                FeedPage page = world.await(reader.ask(role ->
                        role.feeds().read(feed, new FeedQuery("f", "r", 0, 1, 100, Duration.ZERO), () -> true)));
                page.changes()
                        .forEach(it -> reported.put(
                                it.row().key().text(), new String(it.row().text(), UTF_8)));
                world.await(reader.ask(role -> role.feeds().acknowledge(feed, page.ack())));
                return reported.size() >= KEYS;
            });
            assertThat(reported).isEqualTo(documents());
        }
    }
}
