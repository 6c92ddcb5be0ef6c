package dev.decant.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.client.DecantClient;
import dev.decant.client.Feeds;
import dev.decant.client.Op;
import dev.decant.cluster.ClusterProcess;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.lab.load.SiteConnections;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a read with {@code atLeast} and a listing's page cost beside a get, and how fast and how soon a feed delivers. Every answer is checked. */
@Command(name = "reads", description = "Time reads with atLeast, listings by prefix and a feed.")
final class ReadsBench implements Callable<Integer> {
    private static final String TABLE = "reviews";
    private static final String DOCS = "/v1/tables/" + TABLE + "/docs";
    private static final int IN_A_PREFIX = 50;
    private static final int PAGE = 20;
    private static final int BATCH = 1_000;
    private static final int ROUNDS = 4;

    @Mixin
    private BenchOptions setup;

    @Option(names = "--docs", description = "Reviews of about 1 KB, 50 to a product. Default: ${DEFAULT-VALUE}.")
    private int docs = 100_000;

    @Option(names = "--requests", description = "Of each kind in a round. Default: ${DEFAULT-VALUE}.")
    private int requests = 5_000;

    private final Report report = new Report();
    private final Map<String, String> versions = new ConcurrentHashMap<>();
    private final List<Record> figures = new ArrayList<>();

    /** @param cpuMicros of the servers and nodes of the site that answers */
    record Cost(String call, long medianMicros, long cpuMicros) {}

    record Drain(String through, long changes, long changesPerSecond) {}

    record Delay(String writtenIn, long medianMillis, long greatestMillis) {}

    @Override
    public Integer call() throws IOException {
        try (Testbed bed = new Testbed(setup, List.of(), report)) {
            DecantClient client = bed.operator();
            SiteConnections http = bed.load().clients().get(0).site();
            IntStream.rangeClosed(0, ROUNDS)
                    .forEach(round -> client.feeds().create("f" + round, TABLE).execute());
            client.tables().create(TABLE, "hot", 16, "/").execute();
            require(
                    RetryingCalls.await(
                            Duration.ofMinutes(1),
                            () -> client.tables().get(TABLE).execute().primary() != null),
                    "no table");
            fill(client);
            bed.quiesce();
            report.progress("the first round only warms up");
            for (int round = 0; round < ROUNDS; round++) {
                time(bed, http, "get", n -> DOCS + "/" + key(n), this::isDocument);
                time(
                        bed,
                        http,
                        "get with atLeast",
                        n -> DOCS + "/" + key(n) + "?atLeast=" + versions.get(key(n)),
                        this::isDocument);
                time(
                        bed,
                        http,
                        "newest 20",
                        n -> DOCS + "?order=desc&limit=" + PAGE + "&prefix=" + prefix(n),
                        this::isNewestPage);
                drainOverHttp(http, "f" + round);
            }
            drain("the Java client", () -> take(client.feeds(), "f" + ROUNDS, Duration.ZERO));
            bed.cluster().sites().stream()
                    .limit(2)
                    .forEach(site -> timeDelivery(client.feeds(), bed.cluster().client(site), site));
            if (setup.json) {
                report.json(figures);
            }
        }
        return 0;
    }

    /** A product's reviews are written far apart in time, as real ones are. */
    private String prefix(int number) {
        return "p" + number % (docs / IN_A_PREFIX) + "/";
    }

    private String key(int number) {
        return prefix(number) + (1_000_000_000 + number);
    }

    private void fill(DecantClient client) {
        RetryingCalls.forEach(
                IntStream.iterate(0, n -> n < docs, n -> n + BATCH).boxed(), 4, first -> {
                    List<Op> ops = IntStream.range(first, Math.min(docs, first + BATCH))
                            .mapToObj(n ->
                                    Op.put(TABLE, key(n), new String(ReviewDocuments.document(TABLE, n, 1), UTF_8)))
                            .toList();
                    return client.batch(ops)
                            .async()
                            .thenAccept(results -> IntStream.range(0, ops.size())
                                    .forEach(i -> versions.put(
                                            key(first + i), results.get(i).version())));
                });
    }

    private void time(
            Testbed bed,
            SiteConnections http,
            String call,
            IntFunction<String> path,
            BiPredicate<Integer, HttpAnswer> isRight) {
        Histogram micros = new Histogram(2);
        Duration before = cpuOf(bed, http.name());
        ThreadLocalRandom.current().ints(requests, 0, docs).forEach(number -> {
            long began = System.nanoTime();
            HttpAnswer answer = http.call("GET", path.apply(number), "").join();
            micros.recordValue((System.nanoTime() - began) / 1000);
            require(answer.ok() && isRight.test(number, answer), answer);
        });
        show(new Cost(
                call,
                micros.getValueAtPercentile(50),
                cpuOf(bed, http.name()).minus(before).toNanos() / 1000 / requests));
    }

    private boolean isDocument(int number, HttpAnswer answer) {
        return Arrays.equals(
                answer.body(),
                new String(ReviewDocuments.document(TABLE, number, 1), UTF_8)
                        .strip()
                        .getBytes(UTF_8));
    }

    private boolean isNewestPage(int number, HttpAnswer answer) {
        int products = docs / IN_A_PREFIX;
        int newest = number + (docs - 1 - number) / products * products;
        return answer.json()
                .path("docs")
                .valueStream()
                .map(it -> it.path("key").asText())
                .toList()
                .equals(IntStream.range(0, PAGE)
                        .mapToObj(i -> key(newest - i * products))
                        .toList());
    }

    private static Duration cpuOf(Testbed bed, String site) {
        return bed.cluster().processes().stream()
                .filter(it -> it.site().equals(site) && it.role() != ClusterProcess.Role.MOVER)
                .map(it -> bed.cluster().cpuTime(it.name()))
                .reduce(Duration.ZERO, Duration::plus);
    }

    private void drainOverHttp(SiteConnections http, String feed) {
        drain("HTTP", () -> {
            JsonNode page = http.call("GET", "/v1/feeds/" + feed + "/changes?limit=" + BATCH, "")
                    .join()
                    .json();
            HttpAnswer acknowledged = http.call(
                            "POST", "/v1/feeds/" + feed + "/acks", "{\"ack\":" + page.required("ack") + "}")
                    .join();
            require(acknowledged.ok(), acknowledged);
            return page.required("changes")
                    .valueStream()
                    .collect(Collectors.toMap(
                            it -> it.path("key").asText(),
                            it -> it.path("version").asText()));
        });
    }

    private static Map<String, String> take(Feeds feeds, String feed, Duration wait) {
        Feeds.Changes some = feeds.changes(feed, wait).execute();
        feeds.acknowledge(feed, some).execute();
        return some.changes().stream().collect(Collectors.toMap(Feeds.Change::key, Feeds.Change::version));
    }

    private void drain(String through, Supplier<Map<String, String>> next) {
        Map<String, String> reported = new HashMap<>();
        long began = System.nanoTime();
        long changes = 0;
        for (Map<String, String> some = next.get(); !some.isEmpty(); some = next.get()) {
            reported.putAll(some);
            changes += some.size();
        }
        show(new Drain(through, changes, docs * 1_000_000_000L / (System.nanoTime() - began)));
        require(reported.equals(versions), "the feed has not reported every write");
    }

    /** From a put's start until a consumer that was waiting has acknowledged its change. */
    private void timeDelivery(Feeds feeds, DecantClient writer, String site) {
        Histogram millis = new Histogram(2);
        for (int i = 0; i < 30; i++) {
            String key = "late/" + site + i;
            CompletableFuture<Map<String, String>> taken = CompletableFuture.supplyAsync(
                    () -> take(feeds, "f" + ROUNDS, Duration.ofSeconds(20)), task -> new Thread(task).start());
            Testbed.sleep(Duration.ofMillis(100));
            long began = System.nanoTime();
            String version = writer.documents(TABLE).put(key, "{}").execute();
            require(taken.join().equals(Map.of(key, version)), taken.join());
            millis.recordValue((System.nanoTime() - began) / 1_000_000);
        }
        show(new Delay(site, millis.getValueAtPercentile(50), millis.getMaxValue()));
    }

    private void show(Record figure) {
        figures.add(figure);
        report.result("%s", figure);
    }

    private static void require(boolean holds, Object otherwise) {
        if (!holds) {
            throw new IllegalStateException("a wrong answer: " + otherwise);
        }
    }
}
