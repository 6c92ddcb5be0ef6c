package dev.decant.lab.load;

import static java.util.Objects.requireNonNull;

import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Document;
import dev.decant.client.Documents;
import dev.decant.client.Feeds;
import dev.decant.client.KeyOrder;
import dev.decant.lab.history.ReadsHistory;
import dev.decant.lab.history.ReadsHistory.Awaited;
import dev.decant.lab.history.ReadsHistory.Fed;
import dev.decant.lab.history.ReadsHistory.Listed;
import dev.decant.lab.history.ReadsHistory.State;
import dev.decant.lab.history.ReadsHistory.Wrote;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * In every site, the clients of a table with ordered keys: writers who read their writes in any site, one who lists, and one who reads the
 * feed of the table's name. A key is written at most a few times, so that no later write covers up a missing one.
 */
public final class ReadsClients implements AutoCloseable {
    private static final int WRITERS_IN_A_SITE = 4;
    private static final int PREFIXES = 40;
    private static final Duration REST = Duration.ofMillis(50);

    /** By site, the start of the call in which the client has asked for the next page. */
    private final Map<String, Long> readAheadSince = new ConcurrentHashMap<>();

    private final Map<String, DecantClient> sites;
    private final String table;
    private final ReadsHistory history = new ReadsHistory();
    private final AtomicLong numbers = new AtomicLong();
    private final List<CompletableFuture<Void>> running = new ArrayList<>();
    private volatile boolean isOver;

    public ReadsClients(Map<String, DecantClient> sites, String table) {
        this.sites = sites;
        this.table = table;
    }

    public ReadsHistory history() {
        return history;
    }

    public void start() {
        for (String site : sites.keySet()) {
            IntStream.range(0, WRITERS_IN_A_SITE).forEach(writer -> repeat(() -> useNewKey(site)));
            repeat(() -> list(site, anyPrefix(), ThreadLocalRandom.current().nextBoolean()));
            repeat(() -> readFeed(site));
        }
    }

    /** Once they have stopped: every prefix and the rest of the feed, in every site. */
    public void readAll() {
        for (String site : sites.keySet()) {
            IntStream.range(0, PREFIXES).forEach(number -> list(site, prefix(number), number % 2 == 0));
            boolean isCaughtUp = false;
            while (!isCaughtUp) {
                isCaughtUp = readFeed(site);
            }
        }
    }

    /** Fails if any of them was refused for another reason than load. */
    @Override
    public void close() {
        isOver = true;
        running.forEach(CompletableFuture::join);
    }

    private void repeat(Runnable step) {
        running.add(CompletableFuture.runAsync(
                () -> {
                    while (!isOver) {
                        try {
                            step.run();
                        } catch (DecantException failure) {
                            if (failure instanceof DecantException.Refused refused && refused.status() != 429) {
                                throw failure;
                            }
                        }
                        RetryingCalls.sleep(REST);
                    }
                },
                task -> new Thread(task).start()));
    }

    private void useNewKey(String site) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        // UTF-16 sorts the last two the other way round.
        String key = anyPrefix() + List.of("a", "é", "ｚ", "🍷").get(random.nextInt(4)) + numbers.incrementAndGet();
        do {
            String version =
                    write(site, key, random.nextInt(5) == 0 ? null : "{\"n\":" + numbers.incrementAndGet() + "}");
            if (random.nextInt(3) == 0) {
                String other = List.copyOf(sites.keySet()).get(random.nextInt(sites.size()));
                Optional<Document> found = documents(other)
                        .getAtLeast(key, version, Duration.ofSeconds(1))
                        .execute();
                history.reads()
                        .add(new Awaited(
                                other,
                                key,
                                version,
                                found.map(ReadsClients::stateOf).orElse(null)));
            }
        } while (random.nextInt(3) == 0);
    }

    private String write(String site, String key, @Nullable String json) {
        String version = "";
        try {
            version = (json == null
                            ? documents(site).delete(key)
                            : documents(site).put(key, json))
                    .execute();
            return version;
        } finally {
            history.writes().add(new Wrote(site, System.nanoTime(), new State(key, version, json)));
        }
    }

    private void list(String site, String prefix, boolean descending) {
        long began = System.nanoTime();
        List<State> found =
                documents(site).list(prefix, descending ? KeyOrder.DESC : KeyOrder.ASC, null).pageSize(20).stream()
                        .map(ReadsClients::stateOf)
                        .toList();
        history.listings().add(new Listed(site, began, prefix, descending, found));
    }

    private boolean readFeed(String site) {
        Feeds feeds = requireNonNull(sites.get(site)).feeds();
        long began = System.nanoTime();
        Feeds.Changes some = feeds.changes(table, REST).execute();
        Long askedEarlier = some.more() ? readAheadSince.put(site, began) : readAheadSince.remove(site);
        history.feeds()
                .add(new Fed(
                        site,
                        askedEarlier == null || some.changes().isEmpty() ? began : askedEarlier,
                        some.changes().stream()
                                .map(it -> new State(it.key(), it.version(), it.json()))
                                .toList(),
                        some.caughtUp()));
        feeds.acknowledge(table, some).execute();
        return some.caughtUp();
    }

    private Documents documents(String site) {
        return requireNonNull(sites.get(site)).documents(table);
    }

    private static State stateOf(Document document) {
        return new State(requireNonNull(document.key()), requireNonNull(document.version()), document.json());
    }

    private static String anyPrefix() {
        return prefix(ThreadLocalRandom.current().nextInt(PREFIXES));
    }

    private static String prefix(int number) {
        return "p" + number + "/";
    }
}
