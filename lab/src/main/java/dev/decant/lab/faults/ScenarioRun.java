package dev.decant.lab.faults;

import dev.decant.cluster.LocalCluster;
import dev.decant.lab.check.Checker;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.Move;
import dev.decant.lab.load.Operators;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.TargetServers;
import dev.decant.lab.load.Traffic;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run of one scenario. It makes new tables, starts clients in every site and operators on the tables, and hands
 * itself to the scenario. Then it ends every fault and holds the cluster to each promise.
 */
public final class ScenarioRun {

    public static final Duration REPLICATION_SETTLES = Duration.ofMinutes(3);

    /** The busiest tables are the scenario's own. */
    private static final int SUBJECTS = 2;

    private final Scenario scenario;
    private final ScenarioRunner runner;
    private final FaultCluster faultCluster;
    private final Path folder;
    private final Consumer<String> progress;
    private final RandomGenerator random;
    private final List<String> story = new ArrayList<>();
    private final List<String> failures = new ArrayList<>();
    private final List<Load> loads = new CopyOnWriteArrayList<>();
    private final ProcessLogs logs;
    private final Load load;
    private final List<ScenarioTable> subjects;
    private Traffic traffic;
    private Operators operators;
    private MixedSizeLoad mixedSizes;
    private Stats total = new Stats();

    @SuppressWarnings("NullAway.Init") // the load starts later
    ScenarioRun(Scenario scenario, ScenarioRunner runner, FaultCluster faultCluster, Consumer<String> progress) {
        this.scenario = scenario;
        this.runner = runner;
        this.faultCluster = faultCluster;
        this.progress = progress;
        this.folder = runner.dir().resolve(scenario.toString());
        this.random = new SplittableRandom(runner.seed());
        this.logs = new ProcessLogs(cluster());
        DataFolderFaults.delete(folder);
        this.load = besides("history", tables());
        this.subjects = IntStream.range(0, SUBJECTS)
                .mapToObj(table -> new ScenarioTable(
                        this, load.moves(table), load.clients().get(0).site()))
                .toList();
    }

    private List<Table> tables() {
        boolean soak = scenario == Scenario.SOAK || scenario == Scenario.SOAK_RINGS;
        int count = SUBJECTS
                + (soak ? 4 * ScenarioLength.CORES : Math.max(4, Math.min(ScenarioLength.CORES / 2, form().of(8, 16))));
        int largest = form().of(600, 6_000);
        return IntStream.range(0, count)
                .mapToObj(i -> new Table(scenario + "-" + i, "hot", 4, 20 + largest / (i * i + 1)))
                .toList();
    }

    ScenarioResult run() throws IOException {
        long began = System.nanoTime();
        Verdict verdict;
        try (load) {
            attempt(this::play);
            attempt(this::recover);
            stopClients();
            verdict = load.check();
        }
        failures.addAll(0, verdict.examples());
        logs.events("invariant-broken").stream().limit(3).forEach(failures::add);
        int moves = operators == null ? 0 : operators.promoted();
        String summary = "%d s, %,d moves; %s; %s"
                .formatted(
                        (System.nanoTime() - began) / 1_000_000_000,
                        moves,
                        verdict.toString().lines().findFirst().orElseThrow(),
                        total);
        ScenarioResult result = new ScenarioResult(
                scenario,
                failures.isEmpty() ? ScenarioResult.Status.PASSED : ScenarioResult.Status.FAILED,
                summary,
                failures,
                moves,
                folder);
        story.add(result.toString());
        Files.write(folder.resolve("story.txt"), story);
        if (failures.isEmpty()) {
            DataFolderFaults.list(folder).stream()
                    .filter(file -> file.toString().endsWith(".bin"))
                    .forEach(DataFolderFaults::delete);
        } else {
            logs.copyTo(folder);
        }
        return result;
    }

    private void attempt(Runnable part) {
        try {
            part.run();
        } catch (RuntimeException e) {
            expect(false, e instanceof IllegalStateException ? e.getMessage() : e.toString());
        }
    }

    private void play() {
        load.createTables();
        load.preload();
        mixedSizes = new MixedSizeLoad(this, scenario);
        traffic = load.start(RequestMix.SEARCHING, rate());
        Duration tick = Duration.ofMillis(ScenarioLength.SMALL_MACHINE ? 400 : 200);
        operators = new Operators(load, SUBJECTS, load.tables().size(), scenario.placements(), tick, random.nextLong());
        await("a first move", () -> operators.promoted() > 0);
        note("before the fault: " + sample());
        int before = operators.promoted();
        scenario.script.accept(this);
        endFaults();
        await("moves to go on", () -> operators.promoted() > before);
    }

    private void recover() {
        endFaults();
        if (operators != null) {
            // Side by side, so that neither gives the other more time.
            CompletableFuture<Void> mixed =
                    CompletableFuture.runAsync(mixedSizes::finish, task -> new Thread(task).start());
            try {
                new FinalChecks(this).run();
            } finally {
                attempt(mixed::join);
            }
        }
    }

    private void stopClients() {
        if (operators != null) {
            operators.close();
            traffic.close();
        }
        if (mixedSizes != null) {
            mixedSizes.close();
        }
    }

    boolean hasFailed() {
        return !failures.isEmpty();
    }

    /** Returns when every process is ready again. */
    public void endFaults() {
        List<String> died = faultCluster.diedAlone();
        expect(died.isEmpty(), "died without being killed: " + died);
        faultCluster.restore();
    }

    public ScenarioLength form() {
        return runner.form();
    }

    public ScenarioRunner runner() {
        return runner;
    }

    public FaultCluster faultCluster() {
        return faultCluster;
    }

    public LocalCluster cluster() {
        return faultCluster.cluster();
    }

    public List<String> sites() {
        List<String> all = cluster().sites();
        return scenario.layout == ScenarioClusterShape.SPARE_SITE ? all.subList(0, all.size() - 1) : all;
    }

    /** The site that faults befall. Subjects are moved from the first. */
    public String lastSite() {
        return sites().get(sites().size() - 1);
    }

    public Load load() {
        return load;
    }

    /** Clients of further tables, with a record of their own. Operators leave those tables alone. */
    public Load besides(String record, List<Table> tables) {
        return besides(record, tables, sites());
    }

    public Load besides(String record, List<Table> tables, List<String> sites) {
        TargetServers servers = TargetServers.read(cluster().dir().resolve("cluster.json"));
        servers.servers().keySet().retainAll(sites);
        Load made = new Load(servers, tables, folder.resolve(record + ".bin"));
        loads.add(made);
        return made;
    }

    /** Holds such a record to every promise, and gives the verdict's first line. */
    public String expectKept(Load further) {
        Verdict verdict = new Checker(true, 0).check(further.recorder().history());
        failures.addAll(verdict.examples());
        return verdict.toString().lines().findFirst().orElseThrow();
    }

    /** Has the operators rest, and waits until their moves have ended. */
    public void rest() {
        operators.rest(true);
        mixedSizes.operators().rest(true);
        await(
                "the moves to end",
                () -> Stream.of(operators, mixedSizes.operators())
                        .flatMap(each -> each.latest().stream())
                        .allMatch(Move::isOver));
    }

    /** Ends {@link #rest}. */
    public void resume() {
        operators.rest(false);
        mixedSizes.operators().rest(false);
    }

    public Traffic traffic() {
        return traffic;
    }

    public Operators operators() {
        return operators;
    }

    public ScenarioTable subject(int index) {
        return subjects.get(index);
    }

    /** The first of such further tables. */
    public ScenarioTable subjectOf(Load further) {
        return new ScenarioTable(
                this, further.moves(0), further.clients().get(0).site());
    }

    public RandomGenerator random() {
        return random;
    }

    /** The usual requests a second. The whole cluster shares this machine, and must have room for its moves as well. */
    public double rate() {
        return Math.min(20 * ScenarioLength.CORES, form().of(200, 800));
    }

    /** The requests that have ended since the last sample. Those to the table of mixed sizes count only if they failed. */
    public Stats sample() {
        return sampleApart().all();
    }

    /** @param usual without the table of mixed sizes, for a check that its failures would make easier to meet */
    public record Sample(Stats usual, Stats all) {}

    public Sample sampleApart() {
        Stats usual = traffic.sample();
        total = total.plus(usual);
        return new Sample(usual, usual.plusFailuresOf(mixedSizes.sample()));
    }

    /** Lets this many seconds pass, in the short or the long form. */
    public void pass(int brief, int full) {
        RetryingCalls.sleep(Duration.ofSeconds(form().of(brief, full)));
    }

    /** Ends the scenario as failed if the condition does not come true. */
    public void await(String what, BooleanSupplier condition) {
        Duration patience = limit(FinalChecks.MOVES_FINISH);
        if (!RetryingCalls.await(patience, condition)) {
            throw new IllegalStateException(
                    "waited " + patience.toSeconds() + " s for " + what + "; " + new FinalChecks(this).unfinished());
        }
    }

    /** Waits until one of the operators' moves is seen in this state, and says whether one was. */
    public boolean catchMoveIn(String state) {
        return RetryingCalls.await(
                Duration.ofSeconds(form().of(3, 60)),
                () -> operators.latest().stream().anyMatch(move -> move.state().equals(state)));
    }

    public void expect(boolean holds, @Nullable String otherwise) {
        if (!holds) {
            failures.add(otherwise);
            note("FAILED: " + otherwise);
        }
    }

    /** For what depends on the machine's speed, and so is asked only of the long form. */
    public void demand(boolean holds, String otherwise) {
        expect(holds || form() == ScenarioLength.SHORT, otherwise);
    }

    /** Expects this share of the requests to have succeeded. The short form asks only that serving went on. */
    public void expectServed(String when, Stats stats, double share) {
        note(when + ": " + stats);
        double needed = form().of(Math.min(share, 0.8), share);
        expect(
                stats.requests() > 0 && stats.requests() - stats.failed() >= needed * stats.requests(),
                "too many failed " + when + ": " + stats);
    }

    public void note(String what) {
        String line = LocalTime.now(ZoneOffset.UTC).withNano(0)
                + " [%.1f s] ".formatted(load.recorder().now() / 1e9)
                + what;
        story.add(line);
        progress.accept(scenario + " " + line);
    }

    /** A promised time. The short form may run on any machine, so there it only keeps a hang from lasting for ever. */
    public Duration limit(Duration promised) {
        return promised.multipliedBy(form().of(ScenarioLength.SMALL_MACHINE ? 4 : 2, 1));
    }
}
