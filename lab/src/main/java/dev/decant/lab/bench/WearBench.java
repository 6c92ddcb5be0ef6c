package dev.decant.lab.bench;

import dev.decant.client.DecantClient;
import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.lab.history.Table;
import dev.decant.mover.config.Limits;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.port.Ports;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Whether a table's past slows it down: the time that a server takes to load its facts, beside a new table's. */
@Command(name = "wear", description = "Move one table many times, and time the loading of its facts.")
final class WearBench implements Callable<Integer> {
    private static final Table WORN = new Table("worn", "hot", 1, 10);
    private static final Table NEW = new Table("new", "hot", 1, 10);
    private static final int LOADS = 2_000;
    private static final Duration POLL = Duration.ofMillis(10);
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    @Mixin
    private BenchOptions setup;

    @Option(names = "--moves", description = "How often it moves. Default: ${DEFAULT-VALUE}.")
    private int moves = 1_000;

    /** The catalog is flushed once a minute. */
    @Option(names = "--rest", description = "Seconds before the second timing. Default: ${DEFAULT-VALUE}.")
    private int restSeconds = 70;

    private final Report report = new Report();

    /** Medians. */
    record Loads(long wornMicros, long newMicros) {}

    record Figures(int moves, Loads atOnce, Loads rested) {}

    @Override
    public Integer call() throws IOException {
        try (Testbed bed = new Testbed(setup, List.of(WORN, NEW), report)) {
            // The delay only makes this take longer: the facts come out the same.
            bed.cluster().delay(Duration.ZERO);
            bed.load().createTables();
            bed.load().preload();
            wearOut(bed.operator());
            Loads atOnce = time(bed);
            Testbed.sleep(Duration.ofSeconds(restSeconds));
            Figures figures = new Figures(moves, atOnce, time(bed));
            if (setup.json) {
                report.json(figures);
            }
        }
        return 0;
    }

    private void wearOut(DecantClient client) {
        for (int done = 1; done <= moves; done++) {
            MoveRequest request =
                    MoveRequest.to(done % 2 == 1 ? "cold" : "hot", null).retaining(Duration.ZERO);
            Move move = client.moves().start(WORN.name(), request).execute();
            long deadline = System.nanoTime() + PATIENCE.toNanos();
            while (!move.state().hasReached(Move.State.PURGED)) {
                if (System.nanoTime() - deadline > 0) {
                    throw new IllegalStateException("a move is stuck: " + move);
                }
                Testbed.sleep(POLL);
                move = client.moves().get(WORN.name(), move.id()).execute();
            }
            if (done % 100 == 0) {
                report.progress("%d moves", done);
            }
        }
    }

    /** In turns, so that both meet the same noise. The first half only warms up. */
    @SuppressWarnings("NullAway") // the catalog needs only these ports
    private Loads time(Testbed bed) {
        try (SiteStore site =
                SiteStore.open(bed.cluster(), bed.cluster().sites().get(0))) {
            Ports ports = new Ports(
                    site.loop(),
                    site.store().metadata(),
                    null,
                    null,
                    null,
                    (event, subject, detail) -> {},
                    site.store().level());
            Catalog catalog = new Catalog(ports, Limits.STANDARD);
            List<Histogram> micros = List.of(new Histogram(2), new Histogram(2));
            for (int load = -LOADS; load < LOADS; load++) {
                int which = load & 1;
                long began = System.nanoTime();
                site.await(() -> catalog.load((which == 0 ? WORN : NEW).name()));
                micros.get(which).recordValueWithCount((System.nanoTime() - began) / 1000, load < 0 ? 0 : 1);
            }
            Loads loads = new Loads(
                    micros.get(0).getValueAtPercentile(50), micros.get(1).getValueAtPercentile(50));
            report.result("moved %d times: %d us; new: %d us", moves, loads.wornMicros(), loads.newMicros());
            return loads;
        }
    }
}
