package dev.decant.lab.bench;

import dev.decant.client.Move;
import dev.decant.client.MoveRequest;
import dev.decant.cluster.BucketOptions;
import dev.decant.cluster.ClusterShape;
import dev.decant.lab.bucket.BucketObjects;
import dev.decant.lab.bucket.DistantBucket;
import dev.decant.lab.bucket.Seaweed;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import dev.decant.lab.load.Client;
import dev.decant.lab.load.Op;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What an archived table takes of nodes and of the bucket, and how long its requests take. The checker judges every answer. */
@Command(
        name = "archive",
        description = "Move a table into an archive on SeaweedFS, read and write it there, and move it out again.")
final class ArchiveBench implements Callable<Integer> {
    private static final String TABLE = "archived";
    private static final int BATCH = 1_000;

    @Mixin
    private BenchOptions setup = BenchOptions.of(1, 3, 1, 0);

    @Option(names = "--megabytes", description = "The table's size. Default: ${DEFAULT-VALUE}.")
    private double megabytes = 300;

    @Option(names = "--rounds", description = "Default: ${DEFAULT-VALUE}.")
    private int rounds = 3;

    @Option(names = "--bucket-millis", description = "The round trip to the bucket. Default: ${DEFAULT-VALUE}.")
    private int bucketMillis = 20;

    @Option(
            names = "--seaweed",
            paramLabel = "FOLDER",
            required = true,
            description = "Where SeaweedFS keeps its files.")
    private Path seaweedFolder;

    private final Report report = new Report();
    private final Random random = new Random();

    @Override
    public Integer call() throws IOException {
        Table table = new Table(TABLE, "hot", 16, (int) (megabytes * 1e6 / Workload.BYTES_PER_DOC));
        ClusterShape shape = setup.shape().frugal(false);
        try (Seaweed seaweed = new Seaweed(seaweedFolder);
                DistantBucket distant = new DistantBucket(seaweed.bucket())) {
            distant.setRoundTrip(Duration.ofMillis(bucketMillis));
            shape.bucket().use(distant.bucket()).archiveIn(BucketOptions.ARCHIVE);
            try (Testbed bed = new Testbed(setup, shape, List.of(table), report)) {
                bed.load().createTables();
                report.timed("filling it", bed::preloadUnrecorded);
                move(bed, table, "cold");
                measureRequests(bed, table);
                long empty = usedBytes(bed, BucketOptions.ARCHIVE);
                move(bed, table, BucketOptions.ARCHIVE);
                measureBytes(bed, BucketObjects.of(seaweed.bucket()), empty);
                measureRequests(bed, table);
                move(bed, table, "hot");
                measureRequests(bed, table);
                bed.load().settleWritten(Duration.ofMinutes(1), 10_000);
                Verdict verdict = bed.load().check();
                report.result("%s", verdict);
                return verdict.violations() == 0 ? 0 : 1;
            }
        }
    }

    private void move(Testbed bed, Table table, String placement) {
        bed.quiesce();
        double before = PointsBench.cpuOf(bed);
        long began = System.nanoTime();
        Move move = bed.operator()
                .moves()
                .start(TABLE, MoveRequest.to(placement, null).retaining(Duration.ZERO))
                .execute();
        PointsBench.await(bed.operator().moves().get(TABLE, move.id()), it -> it.state() == Move.State.PURGED);
        report.result(
                "the move to %s: %.1f s, and %.1f µs of CPU a row",
                placement, (System.nanoTime() - began) / 1e9, 1e6 * (PointsBench.cpuOf(bed) - before) / table.docs());
    }

    /** On all nodes of the first site. */
    private long usedBytes(Testbed bed, String placement) {
        // Nodes measure their disks only now and then.
        Testbed.sleep(Duration.ofSeconds(12));
        return bed.operator().placements().list().execute().stream()
                .filter(it -> it.name().equals(placement))
                .mapToLong(it -> it.usedBytes())
                .sum();
    }

    private void measureBytes(Testbed bed, BucketObjects objects, long empty) {
        long onNodes = usedBytes(bed, BucketOptions.ARCHIVE) - empty;
        report.result(
                "on each of three replicas: %,d bytes, or %.2f%% of the documents'",
                onNodes / 3, onNodes / 3.0 / megabytes / 1e4);
        for (String site : bed.cluster().sites()) {
            Map<String, Long> all = objects.archivedIn(site);
            long bytes = all.values().stream().mapToLong(Long::longValue).sum();
            report.result(
                    "in the bucket of %s: %d objects, %,d bytes, or %.1f%%",
                    site, all.size(), bytes, bytes / megabytes / 1e4);
        }
    }

    /** The first round is on cold JVMs. */
    private void measureRequests(Testbed bed, Table table) {
        for (int round = 0; round <= rounds; round++) {
            report.result(
                    "a get: %s; a put: %s; a batch of %,d gets: %s",
                    time(bed, table, Verb.GET, 1, 300),
                    time(bed, table, Verb.PUT, 1, 100),
                    BATCH,
                    time(bed, table, Verb.GET, BATCH, 10));
        }
    }

    private String time(Testbed bed, Table table, Verb verb, int keys, int times) {
        double[] millis = new double[times];
        int failed = 0;
        for (int i = 0; i < times; i++) {
            List<Op> ops = random.ints(0, table.docs())
                    .distinct()
                    .limit(keys)
                    .mapToObj(key -> new Op(verb, 0, key))
                    .toList();
            Client client = bed.load().clients().get(0);
            long began = System.nanoTime();
            failed += client.send(ops).join().isEmpty() ? 0 : 1;
            millis[i] = (System.nanoTime() - began) / 1e6;
        }
        Arrays.sort(millis);
        return "median %.1f ms, p99 %.1f%s"
                .formatted(millis[times / 2], millis[times * 99 / 100], failed == 0 ? "" : ", " + failed + " FAILED");
    }
}
