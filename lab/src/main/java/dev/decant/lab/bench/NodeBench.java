package dev.decant.lab.bench;

import static java.util.Objects.requireNonNull;

import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.RequestMix;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.Stats;
import dev.decant.lab.load.Traffic;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What grows with one node's data: its start, its reboot, its memory, its files, and the pause that an ingest gives writers. */
@Command(
        name = "node",
        description = "Measure a storage node with many shards and much data, beside a part of those."
                + " Exits with 1 if a promise was broken.")
final class NodeBench implements Callable<Integer> {
    /** It moves within its placement, so its files land in the replicas that take the clients' writes. */
    private static final Table INGESTED = new Table("ingested", "hot", 1, 64_000);

    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final int READ_BACK = 20_000;

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 1, 2, 1_200);

    @Option(names = "--shards", description = "Each is a table. Default: ${DEFAULT-VALUE}.")
    private int shards = 10_000;

    @Option(names = "--megabytes", description = "Of keys and documents. Default: ${DEFAULT-VALUE}.")
    private int megabytes = 30_000;

    @Option(names = "--parts", split = ",", description = "Of that size, one run for each. Default: ${DEFAULT-VALUE}.")
    private List<Double> parts = List.of(0.1, 1.0);

    private final Report report = new Report();

    record Writes(double p99Millis, double slowestMillis) {
        static Writes of(Stats stats) {
            return new Writes(stats.writes().millisAt(99), stats.writes().millisAt(100));
        }
    }

    record Figures(
            int shards,
            long files,
            double diskMegabytes,
            Footprint idle,
            Writes quiet,
            Writes duringIngests,
            double servedAfterKillSeconds,
            double servedAfterRebootSeconds,
            Footprint restarted,
            boolean promisesHeld) {}

    @Override
    public Integer call() throws IOException {
        List<Figures> runs = new ArrayList<>();
        for (double part : parts) {
            List<Table> tables = new ArrayList<>(Workload.alike("t", SizeBench.partOf(shards, part), (int)
                    Math.ceil(megabytes * 1e6 / Workload.BYTES_PER_DOC / shards)));
            report.result("%,d shards with %,.0f MB", tables.size(), megabytes * part);
            tables.add(INGESTED);
            try (Testbed bed = new Testbed(setup, tables, report)) {
                report.timed("creating them", bed.load()::createTables);
                report.timed("filling them", bed::preloadUnrecorded);
                bed.quiesce();
                runs.add(measure(bed));
            }
        }
        if (setup.json) {
            report.json(runs);
        }
        return runs.stream().allMatch(Figures::promisesHeld) ? 0 : 1;
    }

    private Figures measure(Testbed bed) {
        LocalCluster cluster = bed.cluster();
        LongSummaryStatistics files = sizes(
                        Path.of(requireNonNull(node(cluster).get(0).dataDir())).toFile())
                .summaryStatistics();
        report.result("%,d files with %,.0f MB", files.getCount(), files.getSum() / 1e6);
        Footprint idle = footprint("idle", cluster);
        Writes quiet;
        Writes ingesting;
        double kill;
        double reboot;
        try (Traffic traffic = bed.load().start(RequestMix.PLAIN, setup.rate > 0 ? setup.rate : bed.warmUp())) {
            Testbed.sleep(setup.warmUp());
            traffic.sample();
            Testbed.sleep(setup.quiet());
            quiet = Writes.of(traffic.sample());
            report.timed("moving %,d documents".formatted(INGESTED.docs()), () -> ingest(bed));
            ingesting = Writes.of(traffic.sample());
            report.result("quiet: %s; meanwhile: %s", quiet, ingesting);
            Outages outages = new Outages(cluster, traffic);
            kill = outages.restart(node(cluster), dead -> {});
            reboot = outages.restart(node(cluster), cluster::loseMemory);
            report.result("served %.1f s after a start, and %.1f s after a reboot", kill, reboot);
        }
        Footprint restarted = footprint("idle after those", cluster);
        bed.load().settleWritten(PATIENCE, READ_BACK);
        Verdict verdict = bed.load().check();
        report.result("%s", verdict);
        return new Figures(
                bed.load().tables().size() - 1,
                files.getCount(),
                Report.round(files.getSum() / 1e6),
                idle,
                quiet,
                ingesting,
                kill,
                reboot,
                restarted,
                verdict.broken().isEmpty());
    }

    private static void ingest(Testbed bed) {
        var moves = bed.operator().moves();
        String id =
                moves.start(INGESTED.name(), MoveRequest.to("hot", 2)).execute().id();
        if (!RetryingCalls.await(
                PATIENCE, () -> moves.get(INGESTED.name(), id).execute().state().hasReached(Move.State.PROMOTED))) {
            throw new IllegalStateException("move " + id + " is stuck");
        }
    }

    private Footprint footprint(String when, LocalCluster cluster) {
        Footprint found = requireNonNull(
                Footprint.over(setup.quiet(), Map.of(when, node(cluster))).get(when));
        report.result("%s: %s", when, found);
        return found;
    }

    private static List<ClusterProcess> node(LocalCluster cluster) {
        return cluster.processes(ClusterProcess.Role.STORAGE).subList(0, 1);
    }

    /** A file may go while they are listed. */
    private static LongStream sizes(File file) {
        File[] within = file.listFiles();
        return within == null ? LongStream.of(file.length()) : Stream.of(within).flatMapToLong(NodeBench::sizes);
    }
}
