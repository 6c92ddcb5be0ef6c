package dev.decant.lab.load;

import dev.decant.lab.check.Checker;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "load",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Send open-loop traffic, record every answer, and check the record.",
            "The steps that are asked for run in this order: create, preload, traffic, read back, audit, sight."
        },
        footerHeading = "%nOn machine I of N, each with the same cluster file, tables and documents:%n",
        footer = {
            "  decant lab load --cluster c.json --tables 70000 --share I/N --create --preload --audit",
            "  decant lab load --cluster c.json --tables 70000 --share I/N --site eu-west \\",
            "      --rate 2000 --seconds 600 --windows w.jsonl --read-back 50000 --audit"
        })
public final class LoadCommand implements Callable<Integer> {

    @Option(
            names = "--cluster",
            required = true,
            description = {
                "A cluster.json, or any file of the form",
                "{\"token\", \"processes\": [{\"role\": \"server\", \"site\", \"url\"}]}."
            })
    private Path cluster;

    @Option(names = "--tables", description = "How many tables. They are named PREFIX-0, PREFIX-1, ..., busiest first.")
    private int tables = 16;

    @Option(names = "--prefix", description = "The start of the tables' names.")
    private String prefix = "load";

    @Option(names = "--docs", description = "Documents of about 1 KB in each table.")
    private int docs = 100;

    @Option(names = "--largest", description = "Make sizes heavy-tailed: table i has LARGEST/(i+1) documents more.")
    private int largest;

    @Option(names = "--placement", description = "Where tables are created.")
    private String placement = "hot";

    @Option(names = "--shards", description = "The shards of a new table.")
    private int shards = 4;

    @Option(names = "--busiest", description = "So many of the first tables get --busiest-shards instead.")
    private int busiest;

    @Option(names = "--busiest-shards", description = "Their shards.")
    private int busiestShards = 256;

    @Option(
            names = "--share",
            paramLabel = "I/N",
            description = "Create, preload, audit and sight only every Nth table, from I (counted from 0).")
    private String share = "0/1";

    /**
     * Spares making the tables by hand. Off, since later loads share them. Turn it on for the first. Not measured; no
     * journal entry.
     */
    @Option(names = "--create", description = "Create the tables.")
    private boolean create;

    /**
     * Gives reads something to find. Off, since it is slow and needed once. Turn it on for new tables. Its gain was not
     * measured; journal 0090 has its cost.
     */
    @Option(
            names = "--preload",
            description = "Fill the tables. Without it they must have been filled, and audited, before.")
    private boolean preload;

    /**
     * Lets several loads fill one large table. Off, since whole tables share out well enough. Turn it on when tables
     * are fewer than loads. Not measured; no journal entry.
     */
    @Option(
            names = "--spread",
            description = "With --preload: share out each table's documents, instead of the tables.")
    private boolean spread;

    @Option(names = "--seconds", description = "How long to send traffic.")
    private int seconds;

    @Option(
            names = "--rate",
            split = ",",
            description = "Requests a second from this process. Several rates share the time evenly.")
    private List<Double> rates = List.of(1000.0);

    @Option(names = "--rate-file", description = "Take the rate from this file instead, anew for each window.")
    private @Nullable Path rateFile;

    @Option(names = "--site", description = "Run clients only in these sites.")
    private @Nullable List<String> sites;

    /**
     * Meets more kinds of bug. Off, since the benchmarks' figures are for the plain mix. Turn it on under faults. Not
     * measured; no journal entry.
     */
    @Option(names = "--searching", description = "Add batches, scans and bad puts, and write more than 1 time in 6.")
    private boolean searching;

    /**
     * Shows what requests cost with no hot keys, and gains nothing else. Off, since real traffic is skewed. Turn it on
     * to measure reads that miss the caches, as journal 0430 does.
     */
    @Option(names = "--uniform", description = "Make all tables as busy, and all keys of a table.")
    private boolean uniform;

    /**
     * Costs what the Java client's writes do, which is a call more. Off, since the benchmarks' figures are for single calls. Turn it on
     * to size servers for clients that retry their writes. Journal 4262.
     */
    @Option(names = "--reserve", description = "Reserve a version before each put and delete, as the Java client does.")
    private boolean reserves;

    @Option(names = "--until-file", description = "End the traffic early, once this file exists.")
    private @Nullable Path untilFile;

    @Option(names = "--operate", description = "Move, cancel and roll back the first N tables while the traffic lasts.")
    private int operate;

    @Option(
            names = "--race",
            paramLabel = "HOME",
            description =
                    "While the traffic lasts, race with conditions from all sites, in a new table that keeps moving."
                            + " HOME is its home: a site, or any.")
    private @Nullable String racedHome;

    @Option(names = "--window", description = "Seconds in each window of statistics.")
    private int window = 10;

    @Option(names = "--windows", description = "Where the windows go, for `decant lab report`.")
    private Path windows = Path.of("windows.jsonl");

    @Option(names = "--latencies", description = "Where each request's latency goes, for `decant lab rig report`.")
    private Path latencies = Path.of("/dev/null");

    @Option(names = "--history", description = "Where the record goes, for `decant lab check`.")
    private Path history = Path.of("history.bin");

    @Option(
            names = "--read-back",
            description = "Read this many of the written keys in every site, until all have them.")
    private int readBack;

    /**
     * Finds a lost write that no read met. Off, since it reads every table in every site. Turn it on at the end of a
     * fault test. Not measured; journal 0080.
     */
    @Option(names = "--audit", description = "Scan the tables in every site, until all have every write.")
    private boolean audit;

    @Option(names = "--patience", description = "Seconds that replication has to settle.")
    private int patience = 180;

    /**
     * Checks P3 and P4 too. Off, since it waits for every move to end. Turn it on with --operate. Not measured; no
     * journal entry.
     */
    @Option(names = "--sight", description = "Check that servers agree on each primary, and that every move is purged.")
    private boolean sight;

    @Override
    public Integer call() throws IOException, InterruptedException {
        int[] part = Arrays.stream(share.split("/")).mapToInt(Integer::parseInt).toArray();
        if (part.length != 2 || part[0] >= part[1]) {
            throw new IllegalArgumentException("--share must be I/N, with I from 0 to N-1");
        }
        List<Table> all = IntStream.range(0, tables)
                .mapToObj(i -> new Table(
                        prefix + "-" + i, placement, i < busiest ? busiestShards : shards, docs + largest / (i + 1)))
                .toList();
        try (Load load = new Load(TargetServers.read(cluster), all, history, !preload);
                LatencyLog log =
                        new LatencyLog(latencies, all.stream().map(Table::name).toList())) {
            load.share(table -> table % part[1] == part[0]);
            step(create, "created", load::createTables);
            step(preload && !spread, "preloaded", load::preload);
            step(preload && spread, "preloaded", () -> load.preloadPart(clientsOf(load), i -> i % part[1] == part[0]));
            if (reserves) {
                load.clients().forEach(Client::reserveFirst);
            }
            boolean keptConditions = true;
            if (seconds > 0) {
                try (RacedTable raced = racedHome == null ? null : race(racedHome)) {
                    sendTraffic(load, log);
                    keptConditions = raced == null || raced.check();
                }
            }
            step(readBack > 0, "read back", () -> load.settleWritten(Duration.ofSeconds(patience), readBack));
            step(audit, "audited", () -> load.settle(Duration.ofSeconds(patience)));
            step(operate > 0, "finished the moves", () -> load.finishMoves(Duration.ofSeconds(patience)));
            step(sight, "sighted", load::sightTables);
            Verdict verdict = new Checker(preload && part[1] == 1, seconds > 0 ? 10 : 0)
                    .check(load.recorder().history());
            System.out.println(verdict);
            log.endWith(verdict.violations());
            return verdict.violations() == 0 && keptConditions ? 0 : 1;
        }
    }

    /** Its checker must know every write of a key, so no other run may share the table. */
    private RacedTable race(String home) {
        String name = prefix + "-raced-" + UUID.randomUUID();
        return new RacedTable(
                TargetServers.read(cluster),
                new Table(name, placement, shards, 1),
                home,
                Path.of(history + ".raced"),
                Duration.ofSeconds(patience));
    }

    private void sendTraffic(Load load, LatencyLog log) throws IOException, InterruptedException {
        List<Client> where = clientsOf(load);
        RequestMix mix = (searching ? RequestMix.SEARCHING : RequestMix.PLAIN).withUniform(uniform);
        Stats total = new Stats();
        try (Writer out = Files.newBufferedWriter(windows);
                Traffic traffic = load.start(where, mix, rateAt(0));
                Operators operators =
                        new Operators(load, 0, operate, List.of("hot", "cold"), Duration.ofMillis(200), 1)) {
            traffic.tell(log::add);
            long began = Instant.now().getEpochSecond();
            long stop = began + seconds;
            // Windows end on whole multiples, so that those of all machines can be added up.
            for (long end = began / window * window + window; end < stop + window; end += window) {
                double rate = rateAt(Math.max(0, end - window - began));
                traffic.rate(rate);
                Thread.sleep(Math.max(0, end * 1000 - System.currentTimeMillis()));
                if (end >= stop || (untilFile != null && Files.exists(untilFile))) {
                    stop = end;
                    traffic.close();
                }
                Stats sample = traffic.sample();
                log.flush();
                total = total.plus(sample);
                out.append(StatsWindow.of(end, sample).line()).append('\n').flush();
                System.err.println(Instant.ofEpochSecond(end) + " at " + Math.round(rate) + "/s: " + sample);
            }
            if (operate > 0) {
                System.out.println("promoted: " + operators.promotedByKind());
            }
        }
        System.out.println(total);
    }

    private double rateAt(long second) throws IOException {
        return rateFile != null
                ? Double.parseDouble(Files.readString(rateFile))
                : rates.get((int) (second * rates.size() / seconds));
    }

    private List<Client> clientsOf(Load load) {
        return load.clients().stream()
                .filter(client -> sites == null || sites.contains(client.site().name()))
                .toList();
    }

    private static void step(boolean wanted, String done, Runnable work) {
        if (wanted) {
            long began = System.nanoTime();
            work.run();
            System.out.printf("%s in %.1f s%n", done, (System.nanoTime() - began) / 1e9);
        }
    }
}
