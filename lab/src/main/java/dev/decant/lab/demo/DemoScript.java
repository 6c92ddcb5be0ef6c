package dev.decant.lab.demo;

import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.client.Storage;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.Load;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.TargetServers;
import dev.decant.lab.load.Traffic;
import java.time.Duration;
import java.util.List;

/** What the demo does, in order. */
final class DemoScript {
    private static final String TABLE = "reviews";
    private static final String SLEEPER = "eu-west-server-1";
    private static final Duration WARM_UP = Duration.ofSeconds(5);
    private static final Duration WATCH = Duration.ofSeconds(3);
    private static final Duration PATIENCE = Duration.ofMinutes(5);
    private static final long POLL_MILLIS = 100;
    private static final int POLLS_TO_EXPLAIN = 25;
    private static final int PROGRESS_LINES = 5;

    private final LocalCluster cluster;
    private final DemoSize scale;
    private final DemoPrinter printer;
    private final DecantClient operator;

    DemoScript(LocalCluster cluster, DemoSize scale, DemoPrinter printer) {
        this.cluster = cluster;
        this.scale = scale;
        this.printer = printer;
        this.operator = cluster.client("us-east");
    }

    /** Returns whether every promise held. */
    boolean tell() throws InterruptedException {
        TargetServers target = TargetServers.read(cluster.dir().resolve("cluster.json"));
        List<Table> tables = List.of(new Table(TABLE, "hot", 16, scale.documents()));
        try (Load load = new Load(target, tables, cluster.dir().resolve("history"))) {
            printer.chapter("Loading %,d reviews of 1 KB into `%s`, on hot/16", scale.documents(), TABLE);
            load.createTables();
            load.preload();

            printer.chapter(
                    "Clients in every site send %,d requests a second, 1 in 6 a write", scale.requestsPerSecond());
            Stats all;
            try (Traffic traffic = load.start(RequestMix.PLAIN, scale.requestsPerSecond())) {
                all = moveUnder(traffic);
            }
            return check(load, all);
        }
    }

    private Stats moveUnder(Traffic traffic) throws InterruptedException {
        Thread.sleep(WARM_UP.toMillis());
        Stats all = traffic.sample();
        Thread.sleep(WATCH.toMillis());
        all = all.plus(report("before the move", traffic));

        printer.chapter("Freezing %s (SIGSTOP), and moving `%s` to cold/256", SLEEPER, TABLE);
        cluster.pause(SLEEPER);
        follow(operator.moves()
                .start(TABLE, MoveRequest.to("cold", 256).retaining(Duration.ZERO))
                .execute());
        all = all.plus(report("answered during the move", traffic));

        printer.chapter("Waking %s, whose cache still names the purged copy", SLEEPER);
        cluster.resume(SLEEPER);
        cluster.awaitReady(SLEEPER);
        Thread.sleep(WATCH.toMillis());
        Stats after = traffic.sample();
        printer.detail(
                "it answered the requests that it held, the oldest after %.0f s; %,d failed",
                after.millisAt(100) / 1000, after.failed());
        return all.plus(after);
    }

    private Stats report(String when, Traffic traffic) {
        Stats sample = traffic.sample();
        printer.detail("%s: %s", when, sample);
        return sample;
    }

    /** Prints a line for each new state and each fifth of the copy, and says why if the move stands still. */
    private void follow(Move started) throws InterruptedException {
        long deadline = System.nanoTime() + PATIENCE.toNanos();
        List<?> shown = List.of();
        int stillFor = 0;
        while (System.nanoTime() - deadline < 0) {
            Move move = operator.moves().get(TABLE, started.id()).execute();
            Move.Progress copy = move.progress();
            List<?> stage = List.of(move.state(), (int) (copy.fraction() * PROGRESS_LINES));
            if (!stage.equals(shown)) {
                printer.detail("%-10s %3.0f%% %,9d rows", move.state(), 100 * copy.fraction(), copy.rows());
                shown = stage;
                stillFor = 0;
            } else if (++stillFor == POLLS_TO_EXPLAIN && move.waitingFor() != null) {
                printer.detail("  waiting for %s", move.waitingFor());
            }
            if (move.state() == Move.State.PURGED) {
                return;
            }
            Thread.sleep(POLL_MILLIS);
        }
        throw new IllegalStateException("the move did not end in " + PATIENCE.toMinutes() + " minutes");
    }

    private boolean check(Load load, Stats traffic) {
        printer.chapter("Reading every row in every site, and checking every answer that a client got");
        load.settle(PATIENCE);
        load.sightTables();
        Verdict verdict = load.check();
        Storage primary = operator.tables().get(TABLE).execute().primary();
        printer.detail("`%s` now lives on %s/%d", TABLE, primary.placement(), primary.shards());
        printer.detail("%,d requests during the run, %,d failed", traffic.requests(), traffic.failed());
        printer.detail("%s", verdict);
        return verdict.violations() == 0;
    }
}
