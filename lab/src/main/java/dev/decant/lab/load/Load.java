package dev.decant.lab.load;

import dev.decant.lab.check.Checker;
import dev.decant.lab.check.SettlingClaim;
import dev.decant.lab.check.Verdict;
import dev.decant.lab.history.HistoryEntry.Access;
import dev.decant.lab.history.HistoryEntry.Settled;
import dev.decant.lab.history.HistoryEntry.Sighting;
import dev.decant.lab.history.HistoryHeader;
import dev.decant.lab.history.Recorder;
import dev.decant.lab.history.Table;
import dev.decant.lab.history.Verb;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Clients of some tables, and the record of all that they saw. A whole run:
 *
 * <pre>{@code
 * try (Load load = new Load(target, tables, file)) {
 *     load.createTables();
 *     load.preload();
 *     try (Traffic traffic = load.start(RequestMix.PLAIN, 5_000)) { ... traffic.sample() ... }
 *     load.settle(Duration.ofMinutes(2));
 *     Verdict verdict = load.check();
 * }
 * }</pre>
 */
public final class Load implements AutoCloseable {

    private static final int PRELOAD_BATCH = 200;
    private static final int LARGEST_BATCH = 1000;
    private static final int AUDIT_PAGE = 500;
    private static final int READ_BACK_BATCH = 50;
    private static final int SERVERS_ASKED = 4;
    private static final int CREATIONS_AT_ONCE = 512;
    private static final int LEAST_CREATIONS_AT_ONCE = 12;
    private static final int TURNS_OF_A_WAVE = 4;
    private static final Duration BETWEEN_AUDITS = Duration.ofSeconds(1);

    private final List<Table> tables;
    private final Recorder recorder;
    private final List<Client> clients;
    private final List<Moves> moves;
    private final boolean preloaded;
    private IntPredicate share = table -> true;
    private String homeField = "";

    public Load(TargetServers target, List<Table> tables, Path history) {
        this(target, tables, history, false);
    }

    /** @param preloaded whether an earlier run filled the tables, and every site has their documents */
    public Load(TargetServers target, List<Table> tables, Path history, boolean preloaded) {
        this.tables = List.copyOf(tables);
        this.preloaded = preloaded;
        this.recorder = new Recorder(history, new HistoryHeader(target.sites(), this.tables, preloaded));
        this.moves = IntStream.range(0, tables.size())
                .mapToObj(i -> new Moves(i, tables.get(i).name(), recorder))
                .toList();
        Set<Op> emptied = ConcurrentHashMap.newKeySet();
        this.clients = target.sites().stream()
                .map(site -> new Client(new SiteConnections(target, site), this.tables, recorder, emptied))
                .toList();
    }

    public List<Table> tables() {
        return tables;
    }

    /** One for each site. Through {@link Client#site()} goes any other call of the API. */
    public List<Client> clients() {
        return clients;
    }

    public Moves moves(int table) {
        return moves.get(table);
    }

    public Recorder recorder() {
        return recorder;
    }

    /** From now on creates, preloads, audits and looks at only the tables with these indexes. Traffic goes to all. */
    public void share(IntPredicate tables) {
        share = tables;
    }

    /** From now on creates tables with this home, which may be "any", and not with the default. */
    public void home(String home) {
        homeField = ",\"home\":\"" + home + "\"";
    }

    /** Returns when every site can use every table. */
    public void createTables() {
        createTables(clients);
    }

    /** The same, for only these sites. */
    public void createTables(List<Client> where) {
        // All shares together ask no more of the catalog than one load would, and order no more than its movers soon
        // finish.
        List<Integer> own = shared().toList();
        int atOnce = (int)
                Math.max(LEAST_CREATIONS_AT_ONCE, (long) CREATIONS_AT_ONCE * own.size() / Math.max(1, tables.size()));
        int wave = atOnce * TURNS_OF_A_WAVE;
        List<Integer> ordered = List.of();
        for (int from = 0; from < own.size(); from += wave) {
            List<Integer> next = own.subList(from, Math.min(from + wave, own.size()));
            RetryingCalls.forEach(next.stream(), atOnce, index -> order(where.get(index % where.size()), index));
            awaitPrimaries(where, ordered, atOnce);
            ordered = next;
        }
        awaitPrimaries(where, ordered, atOnce);
    }

    private CompletableFuture<Void> order(Client client, int index) {
        Table table = tables.get(index);
        String shape = "{\"placement\":\"%s\",\"shards\":%d%s}".formatted(table.placement(), table.shards(), homeField);
        return RetryingCalls.until(
                () -> client.site().call("PUT", path(index), shape).thenApply(answer -> unless(answer.ok(), answer)));
    }

    private void awaitPrimaries(List<Client> where, List<Integer> ordered, int atOnce) {
        RetryingCalls.forEach(
                ordered.stream(),
                atOnce,
                index -> CompletableFuture.allOf(where.stream()
                        .map(client -> RetryingCalls.until(() -> client.site()
                                .call("GET", path(index), "")
                                .thenApply(answer -> unless(answer.json().hasNonNull("primary"), answer))))
                        .toArray(CompletableFuture[]::new)));
    }

    /** Writes each table's documents, in batches, each through one site. */
    public void preload() {
        preload(4 * clients.size());
    }

    public void preload(int batchesAtOnce) {
        preload(shared().flatMap(table -> batchesOf(table, PRELOAD_BATCH, batch -> true)), clients, batchesAtOnce);
    }

    /**
     * For tables too large for one machine to fill: writes only these of their batches, the largest that the API takes.
     * A table's batches are numbered from its own index on, so that small tables share out too.
     */
    public void preloadPart(List<Client> where, IntPredicate batches) {
        Stream<Integer> all = IntStream.range(0, tables.size()).boxed();
        preload(
                all.flatMap(table -> batchesOf(table, LARGEST_BATCH, batch -> batches.test(table + batch))),
                where,
                4 * where.size());
    }

    private Stream<List<Op>> batchesOf(int table, int size, IntPredicate wanted) {
        int docs = tables.get(table).docs();
        return IntStream.range(0, (docs + size - 1) / size)
                .filter(wanted)
                .mapToObj(batch -> IntStream.range(batch * size, Math.min((batch + 1) * size, docs))
                        .mapToObj(key -> new Op(Verb.PUT, table, key))
                        .toList());
    }

    private static void preload(Stream<List<Op>> batches, List<Client> where, int atOnce) {
        RetryingCalls.forEach(batches, atOnce, ops -> {
            int turn = ops.get(0).table() + ops.get(0).key() / PRELOAD_BATCH;
            return RetryingCalls.until(() -> where.get(turn % where.size()).send(ops));
        });
    }

    /** Starts clients in every site, with this many requests a second in all. */
    public Traffic start(RequestMix mix, double perSecond) {
        return start(clients, mix, perSecond);
    }

    public Traffic start(List<Client> where, RequestMix mix, double perSecond) {
        return new Traffic(where, tables, mix, perSecond, Client::send);
    }

    /** The same traffic, sent another way. Only what goes through a {@link Client} is recorded. */
    public Traffic start(RequestMix mix, double perSecond, Traffic.Sender elsewhere) {
        return new Traffic(clients, tables, mix, perSecond, elsewhere);
    }

    /** Scans every table in every site. */
    public void audit() {
        forEachTable(clients, 4 * clients.size(), (client, table) -> finish(client.scan(table, 1, AUDIT_PAGE)));
    }

    /** Reads in every site up to this many of the keys that these clients wrote, chosen at random. */
    private void readBack(int most) {
        List<Op> written = recorder.history().all(Access.class).stream()
                .filter(access -> access.verb().writes())
                .map(access -> new Op(Verb.GET, access.table(), access.key()))
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(written, new Random(0));
        int count = Math.min(most, written.size());
        for (Client client : clients) {
            Stream<List<Op>> batches = IntStream.iterate(0, from -> from < count, from -> from + READ_BACK_BATCH)
                    .mapToObj(from -> written.subList(from, Math.min(from + READ_BACK_BATCH, count)));
            RetryingCalls.forEach(batches, 8, ops -> RetryingCalls.until(() -> client.send(ops)));
        }
    }

    /**
     * Audits until every site shows every acknowledged write, without asking for a repair. What is still missing
     * after {@code patience} goes on record as lost, and sites that still differ about a delete fail the run.
     */
    public void settle(Duration patience) {
        settle(patience, this::audit);
    }

    /** The same by {@link #readBack}, for more tables or documents than can be scanned again and again. */
    public void settleWritten(Duration patience, int most) {
        settle(patience, () -> readBack(most));
    }

    private void settle(Duration patience, Runnable audit) {
        long began = recorder.now();
        Settled claim = new Settled(began, began);
        audit.run();
        while (claim.end() - began < patience.toNanos() && refutes(claim)) {
            RetryingCalls.sleep(BETWEEN_AUDITS);
            claim = new Settled(began, recorder.now());
            audit.run();
        }
        recorder.add(claim);
        if (claim.end() - began >= patience.toNanos()
                && SettlingClaim.hidesDifference(claim, recorder.history(), new Checker(!preloaded, 0))) {
            throw new IllegalStateException(
                    "after " + patience + ", one site still shows an acknowledged put, and another a 404");
        }
    }

    private boolean refutes(Settled claim) {
        return SettlingClaim.isRefuted(claim, recorder.history(), new Checker(!preloaded, 0));
    }

    /** "Sites agree up to", as the first site shows it half a second from now. The epoch if it shows none. */
    public Instant agreedUpTo(String placement) {
        RetryingCalls.sleep(Duration.ofMillis(500));
        var status = clients.get(0).site().call("GET", "/v1/status", "").join().json();
        for (var each : status.path("placements")) {
            if (each.path("name").asText().equals(placement) && each.hasNonNull("agreedUpTo")) {
                return Instant.parse(each.path("agreedUpTo").asText());
            }
        }
        return Instant.EPOCH;
    }

    /** Asks for a repair of these tables and waits for it. Later reads are held to its promise. */
    public void repair() {
        long began = recorder.now();
        SiteConnections site = clients.get(0).site();
        List<String> names = tables.stream().map(Table::name).toList();
        String body =
                HttpAnswer.JSON.createObjectNode().putPOJO("tables", names).toString();
        HttpAnswer started = site.call("POST", "/v1/repairs", body).join();
        if (!started.ok()) {
            throw new IllegalStateException("the repair was not accepted: " + started);
        }
        RetryingCalls.until(() -> site.call(
                                "GET",
                                "/v1/repairs/" + started.json().path("id").asText(),
                                "")
                        .thenApply(answer ->
                                unless(answer.json().path("state").asText().equals("done"), answer)))
                .join();
        recorder.add(new Settled(began, recorder.now()));
    }

    /** Lets held and paused moves go on, and waits until all are purged. Returns whether that happened in time. */
    public boolean finishMoves(Duration patience) {
        return RetryingCalls.await(patience, () -> {
            List<Sighting> seen = sightings();
            Map<Integer, String> primaries = new HashMap<>();
            List<Integer> restless = seen.stream()
                    .filter(one -> !one.isAtRest()
                            || !one.primary().equals(primaries.computeIfAbsent(one.table(), any -> one.primary())))
                    .map(Sighting::table)
                    .distinct()
                    .toList();
            for (int table : restless) {
                SiteConnections site = inTurn(ThreadLocalRandom.current().nextInt(clients.size()))
                        .site();
                moves(table).latest(site).ifPresent(move -> moves(table).release(site, move));
            }
            RetryingCalls.sleep(restless.isEmpty() ? Duration.ZERO : Duration.ofMillis(300));
            return restless.isEmpty();
        });
    }

    /** Puts on record how servers describe each table. They must agree, and every move must be purged by now. */
    public List<Sighting> sightTables() {
        List<Sighting> seen = sightings();
        seen.forEach(recorder::add);
        return seen;
    }

    /** Asks a few servers of each site about each table. */
    private List<Sighting> sightings() {
        Queue<Sighting> seen = new ConcurrentLinkedQueue<>();
        for (Client client : clients) {
            List<URI> servers = client.site().servers();
            List<Integer> turns = IntStream.range(0, Math.min(SERVERS_ASKED, servers.size()))
                    .boxed()
                    .toList();
            forEachTable(
                    turns,
                    32,
                    (turn, table) -> RetryingCalls.until(() -> moves(table)
                            .sight(client.site(), servers.get((table + turn) % servers.size()))
                            .thenApply(sighting -> {
                                sighting.ifPresent(seen::add);
                                return sighting.isPresent()
                                        ? Optional.empty()
                                        : Optional.of(path(table) + " is not shown");
                            })));
        }
        return List.copyOf(seen);
    }

    /** Judges all that was recorded. Unless an earlier run filled the tables, nobody else may have written to them. */
    public Verdict check() {
        return new Checker(!preloaded, 10).check(recorder.history());
    }

    @Override
    public void close() {
        clients.forEach(client -> client.site().close());
        recorder.close();
    }

    private static CompletableFuture<Void> finish(Scan scan) {
        return RetryingCalls.until(scan::nextPage)
                .thenCompose(ignored -> scan.isDone() ? CompletableFuture.completedFuture(null) : finish(scan));
    }

    private <T> void forEachTable(List<T> places, int width, BiFunction<T, Integer, CompletableFuture<Void>> job) {
        record Visit<P>(P place, int table) {}
        Stream<Visit<T>> visits = shared().flatMap(table -> places.stream().map(place -> new Visit<>(place, table)));
        RetryingCalls.forEach(visits, width, visit -> job.apply(visit.place(), visit.table()));
    }

    private Stream<Integer> shared() {
        return IntStream.range(0, tables.size()).filter(share).boxed();
    }

    private Client inTurn(int turn) {
        return clients.get(turn % clients.size());
    }

    private String path(int table) {
        return "/v1/tables/" + tables.get(table).name();
    }

    private static Optional<String> unless(boolean good, HttpAnswer answer) {
        return good ? Optional.empty() : Optional.of(answer.toString());
    }
}
