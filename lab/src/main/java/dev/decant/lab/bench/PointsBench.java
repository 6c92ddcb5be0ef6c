package dev.decant.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.client.Backups;
import dev.decant.client.Call;
import dev.decant.client.Shape;
import dev.decant.cluster.BucketOptions;
import dev.decant.cluster.ClusterShape;
import dev.decant.lab.bucket.Seaweed;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Op;
import dev.decant.protocol.row.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What points and restores cost. The CPU is that of all processes, less what they spend at rest, and is measured without clients. */
@Command(
        name = "backup",
        description = "Back a table up in full and after 1%% has changed, restore it, and compare every row.")
final class PointsBench implements Callable<Integer> {
    private static final String TABLE = "saved";
    private static final int CHANGES_IN_A_BATCH = 100;

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 1, 1_000);

    @Option(names = "--megabytes", description = "The table's size. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 500;

    @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
    private int rounds = 3;

    @Option(names = "--restores", description = "Of the last round's point. Default: ${DEFAULT-VALUE}.")
    private int restores = 3;

    /** Measures the SDK and its HTTP client too. Off, since it needs SeaweedFS, whose own CPU is not counted. Journal 4320. */
    @Option(
            names = "--seaweed",
            paramLabel = "FOLDER",
            description = "Start SeaweedFS there, in place of a bucket in a folder.")
    private @Nullable Path seaweedFolder;

    private final Report report = new Report();
    private double idleCores;

    @Override
    public Integer call() throws IOException {
        Table table = new Table(TABLE, "hot", 16, (int) (megabytes * 1e6 / Workload.BYTES_PER_DOC));
        ClusterShape shape = setup.shape().frugal(false).withBucket();
        try (Seaweed seaweed = seaweedFolder == null ? null : new Seaweed(seaweedFolder)) {
            if (seaweed != null) {
                shape.bucket().use(seaweed.bucket());
            }
            try (Testbed bed = new Testbed(setup, shape, List.of(table), report)) {
                bed.load().createTables();
                report.timed("filling it", bed::preloadUnrecorded);
                IntStream.range(0, rounds).forEach(round -> measurePoints(bed, table, "round-" + round));
                boolean isExact = IntStream.range(0, restores)
                        .allMatch(round -> measureRestore(bed, table, "round-" + (rounds - 1)));
                return isExact && (setup.rate == 0 || measureClients(bed)) ? 0 : 1;
            }
        }
    }

    static double cpuOf(Testbed bed) {
        Map<String, Double> all = UsageMeter.cpuSoFar(bed.cluster());
        return Stream.of("storage", "mover", "server")
                .mapToDouble(it -> all.getOrDefault(it, 0.0))
                .sum();
    }

    private void measureRest(Testbed bed) {
        bed.quiesce();
        double before = cpuOf(bed);
        Testbed.sleep(setup.quiet());
        idleCores = (cpuOf(bed) - before) / setup.quiet().toSeconds();
        report.result("at rest: %.3f cores", idleCores);
    }

    private void measurePoints(Testbed bed, Table table, String backup) {
        measureRest(bed);
        Backups backups = bed.operator().backups();
        backups.schedule(backup, BucketOptions.NAME, TABLE, Duration.ZERO, null).execute();
        timed(bed, table, "a full point", () -> point(backups, backup).bytesWritten());
        timed(bed, table, "no change", () -> point(backups, backup).bytesWritten());
        changeOnePercent(bed, table);
        timed(bed, table, "1% changed", () -> point(backups, backup).bytesWritten());
    }

    private boolean measureRestore(Testbed bed, Table table, String backup) {
        measureRest(bed);
        timed(bed, table, "a restore", () -> restore(bed, backup));
        boolean isExact = digestOf(bed, TABLE).equals(digestOf(bed, backup));
        report.result(isExact ? "the restored table is equal" : "THE RESTORED TABLE DIFFERS");
        bed.operator()
                .tables()
                .delete(bed.operator().tables().get(backup).execute(), Duration.ZERO)
                .execute();
        Testbed.sleep(setup.quiet());
        return isExact;
    }

    private void timed(Testbed bed, Table table, String what, LongSupplier work) {
        double before = cpuOf(bed);
        long began = System.nanoTime();
        long bytes = work.getAsLong();
        double seconds = (System.nanoTime() - began) / 1e9;
        double cpu = cpuOf(bed) - before - idleCores * seconds;
        report.result(
                "%-13s %5.1f s, %6.2f s of CPU, %6.2f µs for each of the table's rows, %,d bytes written",
                what + ":", seconds, cpu, 1e6 * cpu / table.docs(), bytes);
    }

    static <T> T await(Call<T> call, Predicate<T> hasEnded) {
        for (T now = call.execute(); ; now = call.execute()) {
            if (hasEnded.test(now)) {
                return now;
            }
            Testbed.sleep(Duration.ofMillis(250));
        }
    }

    private static Backups.Point point(Backups backups, String backup) {
        Backups.Point point = await(
                backups.point(backup, backups.startPoint(backup).execute()), it -> it.state() != Backups.State.RUNNING);
        if (point.state() != Backups.State.DONE) {
            throw new IllegalStateException(point.toString());
        }
        return point;
    }

    private static long restore(Testbed bed, String backup) {
        bed.operator()
                .backups()
                .restore(
                        backup,
                        new Shape("hot", 16),
                        null,
                        Backups.Source.at(BucketOptions.NAME, backup, TABLE, Instant.now()))
                .execute();
        await(bed.operator().tables().get(backup), it -> !it.restoring() || it.restoreFailed() != null);
        bed.quiesce();
        return 0;
    }

    private static void changeOnePercent(Testbed bed, Table table) {
        int[] keys = new Random()
                .ints(0, table.docs())
                .distinct()
                .limit(table.docs() / 100)
                .toArray();
        for (int from = 0; from < keys.length; from += CHANGES_IN_A_BATCH) {
            bed.load()
                    .clients()
                    .get(0)
                    .send(Arrays.stream(keys, from, Math.min(keys.length, from + CHANGES_IN_A_BATCH))
                            .mapToObj(key -> new Op(Verb.PUT, 0, key))
                            .toList())
                    .join();
        }
        Testbed.sleep(Duration.ofSeconds(3));
    }

    private static List<Long> digestOf(Testbed bed, String table) {
        long[] countAndSum = {0, 0};
        bed.operator().documents(table).scanExact(0, 1).forEach(it -> {
            countAndSum[0]++;
            countAndSum[1] += Key.digest((it.key() + " " + it.version() + " " + it.json()).getBytes(UTF_8));
        });
        return List.of(countAndSum[0], countAndSum[1]);
    }

    /** Full points and quiet times take turns. A rate of 0 leaves this out. */
    private boolean measureClients(Testbed bed) {
        bed.startTraffic();
        Backups backups = bed.operator().backups();
        for (int round = 0; round < rounds; round++) {
            String backup = "busy-" + round;
            backups.schedule(backup, BucketOptions.NAME, TABLE, Duration.ZERO, null)
                    .execute();
            report.result("quiet:        %s", bed.quietWindow().stats());
            MeasuredPeriod busy = bed.meter().during(() -> point(backups, backup));
            report.result("a full point: %s, for %.1f s", busy.stats(), busy.seconds());
        }
        return bed.verifyWritten(10_000).violations() + bed.meter().failedRequests() == 0;
    }
}
