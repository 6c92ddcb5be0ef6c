package dev.decant.lab.load;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.client.TrustedCertificates;
import dev.decant.protocol.catalog.TableHome;
import dev.decant.protocol.rounds.Condition;
import dev.decant.sim.check.KeyRequest;
import dev.decant.sim.check.KeyRequest.Status;
import dev.decant.sim.check.KeyRequest.Told;
import dev.decant.sim.check.KeyRequest.Wish;
import dev.decant.sim.check.KeyWishes;
import dev.decant.sim.check.RoundHistory;
import dev.decant.sim.check.Violation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Clients in every site that race each other with conditional writes, patches and documents that expire, and record all answers. */
public final class RoundClients implements AutoCloseable {
    private static final int CLIENTS_PER_SITE = 6;
    private static final int KEYS_AT_ONCE = 3;

    /** Then the clients go on to a new key, which keeps each history short. */
    private static final int WRITES_PER_KEY = 60;

    private static final int MOST_TRIES = 4;
    private static final Duration TTL = Duration.ofSeconds(2);
    private static final ObjectMapper JSON = new ObjectMapper();

    private final HttpClient http;
    private final List<String> sites;
    private final RandomGenerator seeds;
    private final TargetServers servers;
    private final String table;
    private final String home;
    private final Map<String, RoundHistory> histories = new ConcurrentSkipListMap<>();
    private final List<CompletableFuture<Void>> clients = new ArrayList<>();
    private final Set<Integer> sitesWithRounds = ConcurrentHashMap.newKeySet();
    private final AtomicLong writes = new AtomicLong();
    private final AtomicLong unanswered = new AtomicLong();
    private volatile boolean isOver;

    /** @param home the table's: a site, which must stay its home, or "any" */
    public RoundClients(TargetServers servers, List<String> sites, String table, String home, RandomGenerator seeds) {
        this.servers = servers;
        this.sites = sites;
        this.table = table;
        this.home = home;
        this.seeds = seeds;
        this.http = connectingTo(servers);
        for (int i = 0; i < CLIENTS_PER_SITE * sites.size(); i++) {
            int site = i % sites.size();
            RandomGenerator random = new SplittableRandom(seeds.nextLong());
            clients.add(CompletableFuture.runAsync(() -> race(site, random), task -> new Thread(task).start()));
        }
    }

    private static HttpClient connectingTo(TargetServers servers) {
        HttpClient.Builder http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1);
        try {
            return servers.ca().isEmpty()
                    ? http.build()
                    : http.sslContext(TrustedCertificates.only(
                                    Path.of(servers.ca().get())))
                            .build();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public long writes() {
        return writes.get();
    }

    public long unanswered() {
        return unanswered.get();
    }

    private void race(int site, RandomGenerator random) {
        while (!isOver) {
            int lane = random.nextInt(KEYS_AT_ONCE);
            String key = (lane == 0 ? "shared" : "own" + site) + "-" + lane + "-"
                    + writes.get() / (KEYS_AT_ONCE * WRITES_PER_KEY);
            write(
                    site,
                    key,
                    KeyWishes.after(read(site, key, random).told(), lane == 1 ? TTL : Duration.ZERO, random),
                    random);
            RetryingCalls.sleep(Duration.ofMillis(random.nextInt(8) == 0 ? 1000 : 0));
        }
    }

    public KeyRequest read(int site, String key, RandomGenerator random) {
        KeyRequest request = begin(site, key, Wish.GET);
        send(site, random, "docs/" + key, HttpRequest.newBuilder()).ifPresent(answer -> hear(site, request, answer));
        return request;
    }

    /** Most take a reservation, and try until they are answered. Some then try once more. */
    public KeyRequest write(int site, String key, Wish wish, RandomGenerator random) {
        writes.incrementAndGet();
        boolean isEarly = !sitesWithRounds.contains(site);
        KeyRequest request = begin(site, key, wish);
        Optional<String> reservation = random.nextInt(4) == 0
                ? Optional.empty()
                : send(
                                site,
                                random,
                                "reservations/" + key,
                                HttpRequest.newBuilder().POST(HttpRequest.BodyPublishers.noBody()))
                        .filter(it -> it.statusCode() == 200)
                        .map(it -> "reservation=" + field(it, "reservation"));
        String query = Stream.concat(
                        reservation.stream(),
                        Stream.of(wish.ttl()).filter(it -> !it.isZero()).map(it -> "ttl=" + it.toMillis() + "ms"))
                .collect(Collectors.joining("&", "?", ""));
        HttpRequest.Builder call = HttpRequest.newBuilder()
                .method(wish.verb().name(), HttpRequest.BodyPublishers.ofString(request.text()));
        Condition condition = wish.condition();
        if (!condition.equals(Condition.ALWAYS)) {
            call.header(
                    condition.equals(Condition.ABSENT) ? "If-None-Match" : "If-Match",
                    condition.version().isEmpty() ? "*" : '"' + condition.version() + '"');
        }
        for (int left = reservation.isPresent() ? MOST_TRIES : 1;
                left > 0 && (request.told().status() == Status.UNKNOWN || random.nextInt(5) == 0);
                left--) {
            send(site, random, "docs/" + key + query, call)
                    // Nothing has recorded the tries of a plain write that was reserved before its site's first round.
                    .filter(answer -> !(answer.statusCode() == 410 && isEarly && request.isPlain()))
                    .ifPresent(answer -> hear(site, request, answer));
        }
        if (!request.isPlain() && request.told().status() == Status.OK) {
            sitesWithRounds.add(site);
        }
        return request;
    }

    private synchronized KeyRequest begin(int site, String key, Wish wish) {
        return histories
                .computeIfAbsent(key, first -> new RoundHistory(table + "/" + key, 1))
                .begin(site, wish, System.nanoTime());
    }

    private void hear(int site, KeyRequest request, HttpResponse<String> answer) {
        if (isPending(answer)) {
            request.hearPending(Optional.empty(), System.nanoTime());
            return;
        }
        Optional<String> tag = answer.headers().firstValue("ETag");
        Told told =
                switch (answer.statusCode() == 200 ? "" : field(answer, "code")) {
                    case "" ->
                        tag.map(it -> new Told(Status.OK, it.replace("\"", ""), answer.body()))
                                .orElseGet(() -> new Told(Status.OK, field(answer, "version"), ""));
                    case "condition-failed" -> Told.of(Status.CONDITION_FAILED);
                    case "document-not-found" -> Told.of(Status.NOT_FOUND);
                    case "reservation-overtaken" -> Told.of(Status.OVERTAKEN);
                    case "not-home" -> Told.of(Status.NOT_HOME);
                    default -> throw new Violation("rounds", "%s got %s", request, answer.body());
                };
        boolean belongsElsewhere = hasHome()
                && !sites.get(site).equals(home)
                && !request.wish().condition().equals(Condition.ALWAYS);
        if (belongsElsewhere != (told.status() == Status.NOT_HOME)
                || (belongsElsewhere && !field(answer, "home").equals(home))) {
            throw new Violation("home", "the home is %s, but %s got %s", home, request, answer.body());
        }
        request.hear(told, System.nanoTime());
    }

    private boolean hasHome() {
        return !home.equals(TableHome.ANY);
    }

    /** Empty if nothing is known of the outcome. */
    private Optional<HttpResponse<String>> send(
            int site, RandomGenerator random, String path, HttpRequest.Builder call) {
        List<URI> own = requireNonNull(servers.servers().get(sites.get(site)));
        HttpRequest request = call.uri(own.get(random.nextInt(own.size())).resolve("/v1/tables/" + table + "/" + path))
                .setHeader("Authorization", "Bearer " + servers.token())
                .timeout(Duration.ofSeconds(4))
                .build();
        Optional<HttpResponse<String>> answer = http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> Optional.ofNullable(response)
                        .filter(it -> isPending(it) || (it.statusCode() != 503 && it.statusCode() != 429)))
                .join();
        if (answer.isEmpty() || isPending(answer.get())) {
            unanswered.incrementAndGet();
            RetryingCalls.sleep(Duration.ofMillis(100));
        }
        return answer;
    }

    private static boolean isPending(HttpResponse<String> answer) {
        return answer.statusCode() == 503 && field(answer, "code").equals("write-pending");
    }

    private static String field(HttpResponse<String> answer, String name) {
        try {
            return JSON.readTree(answer.body()).required(name).asText();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Waits until all sites show the same of each key, holds the whole record to the rules, and says how many answers that was.
     *
     * @param await waits until what it is given is true, and throws with those words if that takes too long
     */
    public int settleAndCheck(BiConsumer<String, BooleanSupplier> await) {
        int answers = 0;
        for (Map.Entry<String, RoundHistory> it : histories.entrySet()) {
            List<KeyRequest> reads = new ArrayList<>();
            await.accept("the sites to agree on " + it.getKey(), () -> {
                reads.clear();
                IntStream.range(0, sites.size()).forEach(site -> reads.add(read(site, it.getKey(), seeds)));
                return reads.stream()
                        .allMatch(read -> read.told().status() != Status.UNKNOWN
                                && read.told().equals(reads.get(0).told()));
            });
            it.getValue().checkSettled(reads.get(0));
            answers += it.getValue().check(Long.MAX_VALUE);
            if (hasHome()) {
                it.getValue().checkAcrossSites();
            }
        }
        return answers;
    }

    @Override
    public void close() {
        isOver = true;
        clients.forEach(CompletableFuture::join);
    }
}
