package dev.decant.lab.bench;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import dev.decant.lab.load.SiteConnections;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cost of coordination: a week's moves as one batch, among all the tables of a large installation. */
@Command(name = "batch", description = "Create many tables, and move some of them as one batch under traffic.")
@SuppressWarnings("OrphanedFormatString") // "1% of" is plain text
final class BatchBench implements Callable<Integer> {
    private static final double SKEW = 0.8;
    private static final int STILL_DOCS = 0;
    private static final int WARM_UP_TABLES = 100;
    private static final int GETS_PER_REQUEST = 200;
    private static final Pattern HANDSHAKE = Pattern.compile("handshake-.* tables in ([0-9]+) ms");

    @Mixin
    private BenchOptions setup;

    @Option(names = "--tables", description = "How many tables there are. Default: ${DEFAULT-VALUE}.")
    private int tables = 70_000;

    @Option(names = "--moves", description = "How many of them move. Default: ${DEFAULT-VALUE}.")
    private int moves = 5_000;

    @Option(names = "--megabytes", description = "How much moves. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 2_000;

    @Option(names = "--lease-holders", description = "Add servers without clients, up to so many in all.")
    private int leaseHolders;

    @Option(
            names = "--pause",
            description = "Keep 1%% of the lease holders paused in rotation, each for so many seconds.")
    private int pauseSeconds;

    private final Report report = new Report();

    record Figures(
            int tables,
            double createSeconds,
            int moves,
            double promotedSeconds,
            double purgedSeconds,
            P99Ratio p99Ratio,
            long failedRequests,
            long violations,
            long serverRssMb,
            long moverRssMb,
            double longestHandshakeSeconds) {}

    @Override
    public Integer call() throws IOException {
        if (moves < 1 || tables < moves + WARM_UP_TABLES) {
            throw new IllegalArgumentException(
                    "there must be a move, and " + WARM_UP_TABLES + " more tables than moves");
        }
        if (pauseSeconds > 0 && leaseHolders < 100) {
            throw new IllegalArgumentException("to pause 1% of them takes at least 100 --lease-holders");
        }
        List<Table> moving = Workload.heavyTailed("moving", moves, megabytes, SKEW);
        List<Table> warmUp = Workload.heavyTailed("warm-up", WARM_UP_TABLES, megabytes / 20, SKEW);
        List<Table> all = Workload.interleaved(Workload.still(tables - moves - WARM_UP_TABLES, STILL_DOCS), moving);
        all.addAll(warmUp);
        try (Testbed bed = new Testbed(setup, all, report);
                LeaseHolders holders = new LeaseHolders(bed.cluster())) {
            long began = System.nanoTime();
            bed.load().createTables();
            double createSeconds = Report.round((System.nanoTime() - began) / 1e9);
            report.result("%,d tables are usable in every site after %.1f s", tables, createSeconds);
            Preload.run(bed.cluster(), bed.load());
            report.progress("loaded %,d documents", Workload.docs(all));
            fillCaches(bed, all);
            bed.quiesce();
            holders.growTo(leaseHolders);
            bed.startTraffic();
            new BatchRun(bed.operator(), "warm-up", Workload.trips(warmUp), report).undisturbed();
            bed.quiesce();
            if (pauseSeconds > 0) {
                holders.pauseInRotation(leaseHolders / 100, Duration.ofSeconds(pauseSeconds));
            }
            Figures figures = measure(bed, moving, createSeconds);
            if (setup.json) {
                report.json(figures);
            }
            return figures.violations() + figures.failedRequests() == 0 ? 0 : 1;
        }
    }

    private Figures measure(Testbed bed, List<Table> moving, double createSeconds) {
        Set<String> names = moving.stream().map(Table::name).collect(toSet());
        bed.countAsMoving(names::contains);
        MeasuredPeriod before = bed.quietWindow();
        report.result("before %s", before);
        BatchRun.Times times =
                new BatchRun(bed.operator(), "week", Workload.trips(moving), report).withSecondThoughts();
        MeasuredPeriod busy = bed.meter().sample();
        report.result("batch  %s", busy);
        report.result("  CPU ms a move: %s", busy.beyond(before).cpuByKind(1e3 / moves));
        bed.quiesce();
        MeasuredPeriod after = bed.quietWindow();
        report.result("after  %s", after);
        long violations = bed.verify().violations();
        return new Figures(
                tables,
                createSeconds,
                moves,
                Report.round(times.promoted().toMillis() / 1e3),
                Report.round(times.purged().toMillis() / 1e3),
                P99Ratio.of(busy, before, after),
                bed.meter().failedRequests(),
                violations,
                peakResidentMb(bed, ClusterProcess.Role.SERVER),
                peakResidentMb(bed, ClusterProcess.Role.MOVER),
                longestHandshakeSeconds(bed.cluster()));
    }

    /** Has every server read from every table, as it soon would in production. */
    private void fillCaches(Testbed bed, List<Table> all) {
        for (int from = 0; from < all.size(); from += GETS_PER_REQUEST) {
            String gets = all.subList(from, Math.min(all.size(), from + GETS_PER_REQUEST)).stream()
                    .map(table -> "{\"op\":\"get\",\"table\":\"%s\",\"key\":\"none\"}".formatted(table.name()))
                    .collect(joining(",", "{\"ops\":[", "]}"));
            bed.load().clients().stream()
                    .flatMap(client -> client.site().servers().stream().map(url -> post(client.site(), url, gets)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
        report.progress("every server has cached every table");
    }

    private static CompletableFuture<Void> post(SiteConnections site, URI server, String ops) {
        return site.call(server, "POST", "/v1/batch", ops).thenAccept(answer -> {
            if (!answer.ok()) {
                throw new IllegalStateException(server + " answered " + answer);
            }
        });
    }

    private static double longestHandshakeSeconds(LocalCluster cluster) {
        return cluster.processes(ClusterProcess.Role.MOVER).stream()
                        .flatMap(mover -> lines(cluster.log(mover.name())).stream())
                        .map(HANDSHAKE::matcher)
                        .filter(Matcher::find)
                        .mapToLong(handshake -> Long.parseLong(handshake.group(1)))
                        .max()
                        .orElseThrow()
                / 1e3;
    }

    /** The most that any such process has had resident at any time. */
    private static long peakResidentMb(Testbed bed, ClusterProcess.Role role) {
        return bed.cluster().processes(role).stream()
                .mapToLong(member -> peakResidentKib(member.pid()) * 1024 / 1_000_000)
                .max()
                .orElse(0);
    }

    private static long peakResidentKib(long pid) {
        return lines(Path.of("/proc/" + pid + "/status")).stream()
                .filter(line -> line.startsWith("VmHWM:"))
                .mapToLong(line -> Long.parseLong(line.replaceAll("[^0-9]", "")))
                .sum();
    }

    private static List<String> lines(Path file) {
        try {
            return Files.readAllLines(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
