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
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Remembers which servers share a machine with a key's replicas. A request that goes to one of them crosses the network less.
 * It is only a hint: any server takes any key. {@link DecantClient} uses it by itself.
 */
public final class ServerHints {
    /** A request asks with {@link #ASK}. The answer is {@code FROM TO HOST,HOST,... SEPARATOR}, for a range of hashes. */
    public static final String HEADER = "Decant-Beside";

    public static final String ASK = "?";

    private static final Pattern FORM =
            Pattern.compile("([0-3][0-9a-f]{15}) ([0-4][0-9a-f]{15}) (\\S+) ?((?:[\\w.*+-]|%\\p{XDigit}{2}){0,1000}+)");
    private static final long FRESH_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int MOST_RANGES = 200_000;
    private static final int RECENT_KEYS = 16;

    /** @param servers the one to prefer comes first. None if nothing is known, or no server is there */
    public record Hint(List<URI> servers, boolean shouldAsk) {
        public static final Hint NONE = new Hint(List.of(), false);
        private static final Hint UNKNOWN = new Hint(List.of(), true);
    }

    private record Range(long to, List<URI> servers, long learntAt) {}

    private record Ranges(String separator, NavigableMap<Long, Range> byStart) {}

    private final List<URI> servers;
    private final Map<String, Ranges> byTable = new ConcurrentHashMap<>();
    private final AtomicLongArray recentKeys = new AtomicLongArray(RECENT_KEYS);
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
        Map.Entry<Long, Range> found = known.byStart.floorEntry(hash);
        return found == null || hash >= found.getValue().to
                ? Hint.UNKNOWN
                : new Hint(
                        inOrderFor(hash, found.getValue().servers),
                        System.nanoTime() - found.getValue().learntAt > FRESH_NANOS);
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
                known.byStart.values().stream()
                        .mapToLong(it -> now - it.learntAt)
                        .min()
                        .orElse(Long.MAX_VALUE)));
        Iterator<String> oldest = ages.keySet().stream()
                .sorted(Comparator.<String, Long>comparing(ages::get).reversed())
                .iterator();
        while (ranges > MOST_RANGES / 2 && oldest.hasNext()) {
            ranges -= byTable.remove(oldest.next()).byStart.size();
        }
    }

    public synchronized void learn(String table, String header) {
        Matcher parts = FORM.matcher(header);
        if (!parts.matches() || parts.group(1).compareTo(parts.group(2)) >= 0) {
            return;
        }
        if (ranges >= MOST_RANGES) {
            forgetOlderHalf();
        }
        String separator = URLDecoder.decode(parts.group(4), UTF_8);
        Ranges known = byTable.get(table);
        if (known == null || !known.separator.equals(separator)) {
            ranges -= known == null ? 0 : known.byStart.size();
            known = new Ranges(separator, new ConcurrentSkipListMap<>());
            byTable.put(table, known);
        }
        NavigableMap<Long, Range> byStart = known.byStart;
        long from = Long.parseLong(parts.group(1), 16);
        long to = Long.parseLong(parts.group(2), 16);
        List<String> hosts = List.of(parts.group(3).split(",", -1));
        Map<Long, Range> outdated = byStart.subMap(from, to);
        ranges += 1 - outdated.size();
        outdated.clear();
        byStart.put(
                from,
                new Range(
                        to,
                        servers.stream()
                                .filter(it -> it.getHost() != null && hosts.contains(it.getHost()))
                                // Clients may list their servers in any order, and must still choose the same.
                                .sorted()
                                .toList(),
                        System.nanoTime()));
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }
}
