package dev.decant.lab.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.lab.history.Table;
import dev.decant.lab.load.HttpAnswer;
import dev.decant.lab.load.ReviewDocuments;
import dev.decant.lab.load.SiteConnections;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What a conditional put, a patch and a put that expires take beside a plain put. The kinds take turns, so they meet the same noise. */
@Command(name = "rounds", description = "Measure conditional writes and patches, and votes for one key.")
final class RoundsBench implements Callable<Integer> {
    private static final String TABLE = "rounds";
    private static final List<String> KINDS = List.of("put", "conditional put", "patch", "put with a ttl");

    @Mixin
    private BenchOptions setup = BenchOptions.of(2, 3, 2, 0);

    @Option(names = "--documents", description = "In the table. Default: ${DEFAULT-VALUE}.")
    private int documents = 20_000;

    @Option(
            names = "--kilobytes",
            split = ",",
            description = "The sizes of the documents that are written. Default: 1,10.")
    private List<Integer> sizes = List.of(1, 10);

    @Option(names = "--clients", split = ",", description = "How many write at once. Default: 1,32.")
    private List<Integer> crowds = List.of(1, 32);

    @Option(names = "--votes", description = "Clients that each add one to the same field. Default: ${DEFAULT-VALUE}.")
    private int votes = 200;

    private final Report report = new Report();

    @Override
    public Integer call() throws IOException {
        try (Testbed bed = new Testbed(setup, List.of(new Table(TABLE, "hot", 16, documents)), report)) {
            bed.load().createTables();
            bed.load().preload(8);
            bed.load().repair();
            report.progress("loaded %,d documents", documents);
            SiteConnections site = bed.load().clients().get(0).site();
            mixed(site, 16, 1, setup.warmUp());
            for (int turn = 0; turn < 3; turn++) {
                for (int kilobytes : sizes) {
                    crowds.forEach(clients -> report.result(
                            "%d KB, %d at once, median/p99 ms: %s",
                            kilobytes, clients, mixed(site, clients, kilobytes, setup.quiet())));
                }
                vote(site);
            }
            return 0;
        }
    }

    /** Each client has keys of its own, of which it favours a few, so that every answer can be checked. */
    private String mixed(SiteConnections site, int clients, int kilobytes, Duration length) {
        long end = System.nanoTime() + length.toNanos();
        List<List<Long>> nanos = Stream.generate(() -> Collections.synchronizedList(new ArrayList<Long>()))
                .limit(KINDS.size())
                .toList();
        together(clients, client -> {
            RandomGenerator random = new SplittableRandom();
            while (System.nanoTime() < end) {
                int key =
                        client + clients * (int) (Math.pow(random.nextDouble(), 3) * Math.floorDiv(documents, clients));
                int kind = random.nextInt(KINDS.size());
                String text = Stream.generate(
                                () -> new String(ReviewDocuments.document(TABLE, key, random.nextInt(1 << 30)), UTF_8))
                        .limit(kilobytes)
                        .collect(Collectors.joining(",", "{\"parts\":[", "]}"));
                nanos.get(kind).add(write(site, KINDS.get(kind), pathOf(ReviewDocuments.key(key)), text));
            }
        });
        nanos.forEach(Collections::sort);
        return IntStream.range(0, KINDS.size())
                .mapToObj(kind -> "%s %.2f/%.1f (x%.2f)"
                        .formatted(
                                KINDS.get(kind),
                                millis(nanos.get(kind), 0.5),
                                millis(nanos.get(kind), 0.99),
                                millis(nanos.get(kind), 0.5) / millis(nanos.get(0), 0.5)))
                .collect(Collectors.joining(", "));
    }

    private static long write(SiteConnections site, String kind, String path, String text) {
        String tag = ok(site.call("GET", path, "")).etag();
        long began = System.nanoTime();
        HttpAnswer written = ok(
                switch (kind) {
                    case "put" -> site.call("PUT", path, text);
                    case "conditional put" -> site.callIfMatch(tag, "PUT", path, text);
                    case "patch" -> site.call("PATCH", path, "{\"seen\":" + began + "}");
                    default -> site.call("PUT", path + "?ttl=1h", text);
                });
        long took = System.nanoTime() - began;
        HttpAnswer read = ok(site.call("GET", path, ""));
        require(
                read.etag().equals(written.json().path("version").toString())
                        && new String(read.body(), UTF_8)
                                .endsWith(kind.equals("patch") ? "\"seen\":" + began + "}" : text),
                read);
        return took;
    }

    private void vote(SiteConnections site) {
        String path = pathOf("votes");
        ok(site.call("PUT", path, "{\"n\":0}"));
        AtomicLong tries = new AtomicLong();
        double seconds = Report.seconds(() -> together(votes, voter -> {
            HttpAnswer answer;
            do {
                HttpAnswer read = ok(site.call("GET", path, ""));
                answer = site.callIfMatch(
                                read.etag(),
                                "PUT",
                                path,
                                "{\"n\":" + (read.json().path("n").asInt() + 1) + "}")
                        .join();
                tries.incrementAndGet();
            } while (answer.status() == 412);
            require(answer.ok(), answer);
        }));
        HttpAnswer counted = ok(site.call("GET", path, ""));
        require(counted.json().path("n").asInt() == votes, counted);
        report.result(
                "%d votes at once counted as %s, in %.2f s and %,d tries",
                votes, counted.json().path("n"), seconds, tries.get());
    }

    private static void together(int count, IntConsumer work) {
        IntStream.range(0, count)
                .mapToObj(each -> CompletableFuture.runAsync(() -> work.accept(each), task -> new Thread(task).start()))
                .toList()
                .forEach(CompletableFuture::join);
    }

    private static double millis(List<Long> sorted, double share) {
        return sorted.get((int) (share * sorted.size())) / 1e6;
    }

    private static String pathOf(String key) {
        return "/v1/tables/" + TABLE + "/docs/" + URLEncoder.encode(key, UTF_8).replace("+", "%20");
    }

    private static HttpAnswer ok(CompletableFuture<HttpAnswer> call) {
        require(call.join().ok(), call.join());
        return call.join();
    }

    private static void require(boolean isRight, HttpAnswer answer) {
        if (!isRight) {
            throw new IllegalStateException("a wrong answer: " + answer);
        }
    }
}
