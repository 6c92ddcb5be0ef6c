package dev.decant.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.LocalCluster;
import dev.decant.lab.history.Table;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** YCSB's own client, in a process of its own, against the first site. Every write still goes to all sites. */
@Command(name = "ycsb", description = "Run YCSB's workloads A (50%% updates) and B (5%%), with records of 1 KB.")
final class YcsbBench implements Callable<Integer> {
    private static final Pattern FIGURE = Pattern.compile("^\\[([A-Z-]+)], (.+), ([0-9.E]+)$", Pattern.MULTILINE);

    @Mixin
    private BenchOptions setup;

    @Option(names = "--records", description = "Default: ${DEFAULT-VALUE}.")
    private int records = 200_000;

    @Option(names = "--threads", description = "Clients, each with one request at a time. Default: ${DEFAULT-VALUE}.")
    private int threads = 64;

    private final Report report = new Report();
    private long failedRequests;

    record Result(double opsPerSecond, double readP99Millis, double updateP99Millis) {}

    record Figures(Result a, Result b, long failedRequests) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
        try (Testbed bed = new Testbed(setup, List.of(new Table("usertable", "hot", 16, 0)), report)) {
            bed.load().createTables();
            ycsb(bed.cluster(), "-load");
            workload("warm-up", bed.cluster(), 0.2, setup.warmUpSeconds);
            Result a = workload("A", bed.cluster(), 0.5, 2 * setup.quietSeconds);
            Result b = workload("B", bed.cluster(), 0.05, 2 * setup.quietSeconds);
            if (setup.json) {
                report.json(new Figures(a, b, failedRequests));
            }
            return failedRequests == 0 ? 0 : 1;
        }
    }

    private Result workload(String name, LocalCluster cluster, double updates, int seconds)
            throws IOException, InterruptedException {
        Map<String, Double> figures = ycsb(
                cluster,
                "-t",
                "readproportion=" + (1 - updates),
                "updateproportion=" + updates,
                "maxexecutiontime=" + seconds);
        Result result = new Result(
                Report.round(requireNonNull(figures.get("OVERALL Throughput(ops/sec)"))),
                Report.round(requireNonNull(figures.get("READ 99thPercentileLatency(us)")) / 1000),
                Report.round(requireNonNull(figures.get("UPDATE 99thPercentileLatency(us)")) / 1000));
        report.result(
                "%-8s %,.0f ops/s; p99 ms: reads %.1f, updates %.1f",
                name, result.opsPerSecond(), result.readP99Millis(), result.updateP99Millis());
        return result;
    }

    private Map<String, Double> ycsb(LocalCluster cluster, String phase, String... more)
            throws IOException, InterruptedException {
        String urls = cluster
                .processes(ClusterProcess.Role.SERVER, cluster.sites().get(0))
                .stream()
                .map(ClusterProcess::url)
                .collect(joining(","));
        List<String> properties = new ArrayList<>(List.of(
                "db=" + YcsbBinding.class.getName(),
                "decant.urls=" + urls,
                "workload=site.ycsb.workloads.CoreWorkload",
                "requestdistribution=zipfian",
                "writeallfields=true",
                "dataintegrity=true",
                "operationcount=1000000000",
                "recordcount=" + records,
                "threadcount=" + threads));
        properties.addAll(List.of(more));
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        List<String> command = new ArrayList<>(
                List.of(java, "-Xmx1g", "-cp", System.getProperty("java.class.path"), "site.ycsb.Client", phase));
        properties.forEach(property -> command.addAll(List.of("-p", property)));

        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectError(
                        Redirect.appendTo(cluster.dir().resolve("ycsb.log").toFile()));
        builder.environment().put("DECANT_TOKEN", cluster.token());
        Process process = builder.start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        if (process.waitFor() != 0 || !output.contains("[OVERALL]")) {
            throw new IllegalStateException("YCSB failed; run with --dir, and see ycsb.log there");
        }
        return read(output);
    }

    private Map<String, Double> read(String output) {
        Map<String, Double> figures = new HashMap<>();
        FIGURE.matcher(output).results().forEach(line -> {
            double value = Double.parseDouble(line.group(3));
            figures.put(line.group(1) + " " + line.group(2), value);
            if (line.group(2).startsWith("Return=") && !line.group(2).equals("Return=OK")) {
                failedRequests += (long) value;
            }
        });
        return figures;
    }
}
