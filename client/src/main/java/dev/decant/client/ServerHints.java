package dev.decant.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which servers share a machine with a key's replicas. A request that goes to one of them crosses the network less.
 * It is only a hint: any server takes any key. {@link DecantClient} uses it by itself.
 */
public final class ServerHints {
    /**
     * A request asks with {@link Hint#question}. The answer is {@code FROM TO HOST,HOST,... SEPARATOR} for the key's range of hashes, and
     * perhaps for more of the table's, each behind a semicolon.
     */
    public static final String HEADER = "Decant-Beside";

    private static final String ONE_RANGE = "?";
    private static final String MANY_RANGES = "*";

    private static final Pattern FORM =
            Pattern.compile("([0-3][0-9a-f]{15}) ([0-4][0-9a-f]{15}) (\\S+) ?((?:[\\w.*+-]|%\\p{XDigit}{2}){0,1000}+)");
    private static final long FRESH_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MOST_RANGES = 500_000;
    private static final int MOST_HOST_LISTS = 20_000;
    private static final int RECENT_KEYS = 16;

    /**
     * @param servers the one to prefer comes first. None if nothing is known, or no server is there
     * @param question what to send in {@link #HEADER}, or empty
     */
    public record Hint(List<URI> servers, String question) {
        public static final Hint NONE = new Hint(List.of(), "");

        /** Among many tables, most requests that miss their server are a table's first few. */
        private static final Hint UNKNOWN = new Hint(List.of(), MANY_RANGES);

        public boolean shouldAsk() {
            return !question.isEmpty();
        }
    }

    private record Range(long from, long to, List<URI> servers, long learntAt) {}

    /** @param ranges ascending. The list never changes */
    private record Ranges(String separator, List<Range> ranges) {
        @Nullable
        Range of(long hash) {
            int low = 0;
            int high = ranges.size();
            while (low < high) {
                int middle = (low + high) >>> 1;
                Range range = ranges.get(middle);
                if (hash < range.from) {
                    high = middle;
                } else if (hash >= range.to) {
                    low = middle + 1;
                } else {
                    return range;
                }
            }
            return null;
        }

        /** If the range is not where it was, the table may have moved, and all that was known of it is forgotten. */
        Ranges with(Range learnt, String itsSeparator) {
            List<Range> next = new ArrayList<>();
            for (Range range : separator.equals(itsSeparator) ? ranges : List.<Range>of()) {
                if (range.to <= learnt.from || range.from >= learnt.to) {
                    next.add(range);
                } else if (range.from != learnt.from
                        || range.to != learnt.to
                        || !range.servers.equals(learnt.servers)) {
                    return new Ranges(itsSeparator, List.of(learnt));
                }
            }
            next.add(learnt);
            next.sort(Comparator.comparingLong(Range::from));
            return new Ranges(itsSeparator, List.copyOf(next));
        }
    }

    private final List<URI> servers;
    private final Map<String, Ranges> byTable = new ConcurrentHashMap<>();
    private final AtomicLongArray recentKeys = new AtomicLongArray(RECENT_KEYS);

    /** A group's shards all have the same hosts, so they share one list of servers. */
    private final Map<String, List<URI>> byHosts = new HashMap<>();

    private int ranges;

    public ServerHints(List<URI> servers) {
        this.servers = List.copyOf(servers);
    }

    public Hint about(String table, String key) {
        Ranges known = byTable.get(table);
        if (known == null) {
            return servers.size() > 1 ? Hint.UNKNOWN : Hint.NONE;
        }
        int end = known.separator.isEmpty() ? -1 : key.indexOf(known.separator);
        long hash = ByteBuffer.wrap(sha256((end < 0 ? key : key.substring(0, end)).getBytes(UTF_8)))
                        .getLong()
                >>> 2;
        Range found = known.of(hash);
        return found == null
                ? Hint.UNKNOWN
                : new Hint(
                        inOrderFor(hash, found.servers),
                        System.nanoTime() - found.learntAt > FRESH_NANOS ? ONE_RANGE : "");
    }

    /**
     * A key keeps to one server, so that only two of its three replicas need it in their caches. Not so a key that this client has just
     * asked for: every client might be doing that, which would be too much for one server.
     */
    private List<URI> inOrderFor(long hash, List<URI> beside) {
        if (beside.size() < 2) {
            return beside;
        }
        boolean isHot = recentKeys.getAndSet((int) (hash % RECENT_KEYS), hash) == hash;
        List<URI> order = new ArrayList<>(beside);
        Collections.rotate(order, isHot ? ThreadLocalRandom.current().nextInt(order.size()) : Long.hashCode(hash));
        return order;
    }

    /** Ranges that are in use are learnt anew all the time, so these are the tables that have been used least lately. */
    private void forgetOlderHalf() {
        long now = System.nanoTime();
        Map<String, Long> ages = new HashMap<>();
        byTable.forEach((table, known) -> ages.put(
                table,
                known.ranges.stream().mapToLong(it -> now - it.learntAt).min().orElse(Long.MAX_VALUE)));
        Iterator<String> oldest = ages.keySet().stream()
                .sorted(Comparator.<String, Long>comparing(ages::get).reversed())
                .iterator();
        while (ranges > MOST_RANGES / 2 && oldest.hasNext()) {
            ranges -= byTable.remove(oldest.next()).ranges.size();
        }
    }

    public synchronized void learn(String table, String header) {
        if (ranges >= MOST_RANGES) {
            forgetOlderHalf();
        }
        for (String one : header.split(";", -1)) {
            Matcher parts = FORM.matcher(one);
            if (!parts.matches() || parts.group(1).compareTo(parts.group(2)) >= 0) {
                return;
            }
            Range range = new Range(
                    Long.parseLong(parts.group(1), 16),
                    Long.parseLong(parts.group(2), 16),
                    serversOn(parts.group(3)),
                    System.nanoTime());
            Ranges known = byTable.getOrDefault(table, new Ranges("", List.of()));
            Ranges next = known.with(range, URLDecoder.decode(parts.group(4), UTF_8));
            ranges += next.ranges.size() - known.ranges.size();
            byTable.put(table, next);
        }
    }

    private List<URI> serversOn(String hosts) {
        if (byHosts.size() >= MOST_HOST_LISTS) {
            byHosts.clear();
        }
        return byHosts.computeIfAbsent(hosts, first -> {
            List<String> each = List.of(hosts.split(",", -1));
            return servers.stream()
                    .filter(it -> it.getHost() != null && each.contains(it.getHost()))
                    // Clients may list their servers in any order, and must still choose the same.
                    .sorted()
                    .toList();
        });
    }

    static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
