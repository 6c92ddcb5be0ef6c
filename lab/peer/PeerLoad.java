import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.ReplaceOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.URL;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.bson.Document;

/** Gives Decant and MongoDB the same traffic in turns, and prints the CPU that each one's processes take. See {@code compare}. */
final class PeerLoad {
    private static final int TABLES = 16;
    private static final int KEYS = 1_000;
    private static final int LETTERS = 1_000;
    private static final int CONNECTIONS = 64;
    private static final double PUT_SHARE = 1 / 6.0;
    private static final double SKEW = 0.99;

    /** A write is on two disks before its answer. Decant's puts here take no reservation, so MongoDB's are not retryable. */
    private static final String LIKE_DECANT =
            "replicaSet=peer&w=majority&journal=true&readConcernLevel=majority&retryWrites=false";

    private static final SplittableRandom RANDOM = new SplittableRandom();
    private static final double[] TABLE_WEIGHTS = zipfian(TABLES);
    private static final double[] KEY_WEIGHTS = zipfian(KEYS);
    private static final ExecutorService CLIENTS = Executors.newFixedThreadPool(CONNECTIONS);

    /** A document is {@code {"seed", "text"}}, and its text follows from its seed and its key, so every get can be checked. */
    private interface Store {
        Document get(String table, String key) throws IOException;

        void put(String table, String key, Document document) throws IOException;
    }

    private record Contender(String name, Store store, List<ProcessHandle> processes) {
        Contender(String name, Store store, String pids) {
            this(name, store, Stream.of(pids.split(",")).map(Contender::process).toList());
        }

        private static ProcessHandle process(String pid) {
            return ProcessHandle.of(Long.parseLong(pid)).orElseThrow();
        }

        long cpuMicros() {
            return processes.stream()
                            .map(process -> process.info().totalCpuDuration().orElseThrow())
                            .mapToLong(Duration::toNanos)
                            .sum()
                    / 1_000;
        }
    }

    private record Decant(String url, String token) implements Store {
        @Override
        public Document get(String table, String key) throws IOException {
            return Document.parse(answerTo(open(table, key)));
        }

        @Override
        public void put(String table, String key, Document document) throws IOException {
            HttpURLConnection call = open(table, key);
            call.setRequestMethod("PUT");
            call.setRequestProperty("Content-Type", "application/json");
            call.setDoOutput(true);
            try (OutputStream body = call.getOutputStream()) {
                body.write(document.toJson().getBytes(UTF_8));
            }
            answerTo(call);
        }

        private HttpURLConnection open(String table, String key) throws IOException {
            var call = (HttpURLConnection) new URL(url + "/v1/tables/" + table + "/docs/" + key).openConnection();
            call.setRequestProperty("Authorization", "Bearer " + token);
            return call;
        }

        private static String answerTo(HttpURLConnection call) throws IOException {
            try (InputStream body = call.getInputStream()) {
                return new String(body.readAllBytes(), UTF_8);
            }
        }
    }

    private record Mongo(MongoDatabase database) implements Store {
        @Override
        public Document get(String table, String key) {
            return database.getCollection(table).find(Filters.eq(key)).first();
        }

        @Override
        public void put(String table, String key, Document document) {
            database.getCollection(table).replaceOne(Filters.eq(key), document, new ReplaceOptions().upsert(true));
        }
    }

    /** Arguments: rate, seconds, turns; Decant's URL, token and pids; MongoDB's addresses and pids. A failed or wrong answer ends it. */
    public static void main(String[] args) throws Exception {
        System.setProperty("http.maxConnections", String.valueOf(CONNECTIONS));
        int rate = Integer.parseInt(args[0]);
        int seconds = Integer.parseInt(args[1]);
        int turns = Integer.parseInt(args[2]);
        foundReplicaSet(List.of(args[6].split(",")));
        try (var mongo = MongoClients.create("mongodb://" + args[6] + "/?" + LIKE_DECANT)) {
            List<Contender> contenders = List.of(
                    new Contender("decant", new Decant(args[3], args[4]), args[5]),
                    new Contender("mongodb", new Mongo(mongo.getDatabase("peer")), args[7]));
            for (Contender contender : contenders) {
                fill(contender.store());
                play("warm-up", contender, rate, seconds);
            }
            for (int turn = 1; turn <= turns; turn++) {
                for (Contender contender : contenders) {
                    play("turn " + turn, contender, rate, seconds);
                }
            }
        } finally {
            CLIENTS.shutdownNow();
        }
    }

    private static void foundReplicaSet(List<String> addresses) {
        List<Document> members = new ArrayList<>();
        addresses.forEach(address -> members.add(new Document("_id", members.size()).append("host", address)));
        try (var first = MongoClients.create("mongodb://" + addresses.get(0) + "/?directConnection=true")) {
            first.getDatabase("admin")
                    .runCommand(new Document("replSetInitiate", new Document("_id", "peer").append("members", members)));
        }
    }

    private static void fill(Store store) throws Exception {
        List<Future<?>> puts = new ArrayList<>();
        for (int i = 0; i < TABLES * KEYS; i++) {
            puts.add(send(store, i % TABLES, i / TABLES, true, System.nanoTime()));
        }
        for (Future<?> put : puts) {
            put.get();
        }
    }

    /** Open loop: requests are due at random moments, and latency counts from then. */
    private static void play(String what, Contender contender, int rate, int seconds) throws Exception {
        List<Future<Long>> gets = new ArrayList<>();
        List<Future<Long>> puts = new ArrayList<>();
        long cpuBefore = contender.cpuMicros();
        long due = System.nanoTime();
        for (long end = due + SECONDS.toNanos(seconds); due < end; due += (long) (RANDOM.nextExponential() * 1e9 / rate)) {
            LockSupport.parkNanos(due - System.nanoTime());
            boolean isPut = RANDOM.nextDouble() < PUT_SHARE;
            (isPut ? puts : gets).add(send(contender.store(), draw(TABLE_WEIGHTS), draw(KEY_WEIGHTS), isPut, due));
        }
        String latencies = "gets " + percentiles(gets) + ", puts " + percentiles(puts);
        long micros = (contender.cpuMicros() - cpuBefore) / (gets.size() + puts.size());
        System.out.printf("%-8s %-8s %5d us a request; p50/p99 ms: %s%n", what, contender.name(), micros, latencies);
    }

    /** Gives the request's latency in nanoseconds. */
    private static Future<Long> send(Store store, int tableNumber, int keyNumber, boolean isPut, long due) {
        String table = "peer-" + tableNumber;
        String key = "k" + keyNumber;
        int seed = RANDOM.nextInt();
        return CLIENTS.submit(() -> {
            if (isPut) {
                store.put(table, key, new Document("seed", seed).append("text", text(table, key, seed)));
            } else {
                Document found = store.get(table, key);
                if (found == null || !text(table, key, found.getInteger("seed")).equals(found.getString("text"))) {
                    throw new IllegalStateException("a wrong answer for " + table + "/" + key + ": " + found);
                }
            }
            return System.nanoTime() - due;
        });
    }

    private static String text(String table, String key, int seed) {
        SplittableRandom letters = new SplittableRandom((long) (table + "/" + key).hashCode() << 32 ^ seed);
        char[] text = new char[LETTERS];
        for (int i = 0; i < text.length; i++) {
            text[i] = (char) ('a' + letters.nextInt(26));
        }
        return new String(text);
    }

    private static String percentiles(List<Future<Long>> latencies) throws Exception {
        long[] nanos = new long[latencies.size()];
        for (int i = 0; i < nanos.length; i++) {
            nanos[i] = latencies.get(i).get();
        }
        Arrays.sort(nanos);
        return "%.1f/%.1f".formatted(nanos[nanos.length / 2] / 1e6, nanos[(int) (nanos.length * 0.99)] / 1e6);
    }

    /** The weights of the first so many ranks, added up. */
    private static double[] zipfian(int ranks) {
        double[] sums = new double[ranks];
        Arrays.setAll(sums, rank -> Math.pow(rank + 1, -SKEW));
        Arrays.parallelPrefix(sums, Double::sum);
        return sums;
    }

    private static int draw(double[] sums) {
        int found = Arrays.binarySearch(sums, RANDOM.nextDouble(sums[sums.length - 1]));
        return found >= 0 ? found : -found - 1;
    }
}
