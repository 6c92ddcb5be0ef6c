package dev.decant.server.access;

import dev.decant.protocol.lease.ServerRegistry;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.server.json.Json;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Divides each token's rate among the servers of one site. Servers write what their tokens ask for, a mover works out the
 * most that any one server may give each, and the servers read that. That takes seconds. Meanwhile, and without a mover,
 * each has an even part, and those on which that runs out claim the rate and split it.
 */
public record RateDivision(ProtocolLoop loop, MetadataStore metadata) {
    public static final Duration EVERY = Duration.ofSeconds(2);

    private static final MetadataPartition DEMANDS =
            MetadataPartition.ofSite("token-demands").keptFor(Duration.ofSeconds(10));
    private static final MetadataPartition CAPS =
            MetadataPartition.ofSite("token-caps").keptFor(Duration.ofSeconds(10));
    private static final MetadataPartition CLAIMS =
            MetadataPartition.ofSite("token-claims").keptFor(Duration.ofSeconds(5));
    private static final int PAGE_LINES = 64;

    /** @param perSecond what one server would have served, at most the rate */
    public record Demand(int rate, double perSecond) {}

    record Demands(Map<String, Demand> byToken) {}

    record Caps(Map<String, Double> byToken) {}

    /** As one server takes part in it. */
    public SiteRates at(String server, ServerRegistry registry) {
        return new SiteRates() {
            @Override
            public CompletableFuture<Integer> servers() {
                return registry.read()
                        .thenApply(runs -> (int)
                                Stream.concat(Stream.of(server), runs.stream().map(ServerRegistry.Server::name))
                                        .distinct()
                                        .count());
            }

            @Override
            public CompletableFuture<Integer> claim(String actor) {
                return RateDivision.this.claim(server, actor);
            }

            @Override
            public CompletableFuture<Map<String, Double>> exchange(Map<String, Demand> demands) {
                return RateDivision.this.exchange(server, demands);
            }
        };
    }

    /** It writes and then reads, so of two that claim at once at least one counts the other. */
    private CompletableFuture<Integer> claim(String server, String actor) {
        String prefix = actor + "/";
        Set<String> claims = new HashSet<>(List.of(prefix + server));
        return write(CLAIMS, prefix + server, new byte[1])
                .thenCompose(written -> MetadataReads.walk(
                        (from, limit) -> metadata.read(CLAIMS, from, limit), prefix, PAGE_LINES, page -> {
                            List<String> own = page.stream()
                                    .map(MetadataRow::key)
                                    .filter(key -> key.startsWith(prefix))
                                    .toList();
                            claims.addAll(own);
                            return CompletableFuture.completedFuture(own.size() == page.size());
                        }))
                .thenApply(read -> claims.size());
    }

    private CompletableFuture<Map<String, Double>> exchange(String server, Map<String, Demand> demands) {
        return write(DEMANDS, server, encodeDemands(new Demands(demands)))
                .thenCompose(written -> metadata.read(CAPS, "", 1))
                .thenApply(lines -> lines.stream()
                        .findFirst()
                        .flatMap(line -> Json.readStored(line.value(), Caps.class))
                        .map(Caps::byToken)
                        .orElse(Map.of()));
    }

    /** For a mover to call regularly. */
    public CompletableFuture<Void> divide() {
        return MetadataReads.all((from, limit) -> metadata.read(DEMANDS, from, limit), PAGE_LINES)
                .thenCompose(lines -> {
                    Map<String, List<Demand>> byToken = new HashMap<>();
                    lines.stream()
                            .flatMap(line -> Json.readStored(line.value(), Demands.class).stream())
                            .forEach(server -> server.byToken()
                                    .forEach((token, demand) -> byToken.computeIfAbsent(
                                                    token, first -> new ArrayList<>())
                                            .add(demand)));
                    Map<String, Double> caps = new TreeMap<>();
                    byToken.forEach((token, demands) -> caps.put(token, capFor(demands)));
                    return caps.isEmpty() ? Async.done() : write(CAPS, "all", encodeCaps(new Caps(caps)));
                });
    }

    /** Servers that ask for less than an even share get what they ask for, and the others share the rest evenly. */
    static double capFor(List<Demand> servers) {
        double[] asked =
                servers.stream().mapToDouble(Demand::perSecond).sorted().toArray();
        double left = servers.get(0).rate();
        int served = 0;
        while (served < asked.length - 1 && asked[served] < left / (asked.length - served)) {
            left -= asked[served++];
        }
        return left / (asked.length - served);
    }

    private CompletableFuture<Void> write(MetadataPartition partition, String key, byte[] value) {
        return metadata.write(partition, List.of(new MetadataRow(key, loop.wallMicros(), value)));
    }

    private static byte[] encodeDemands(Demands demands) {
        return Json.writeStored(demands);
    }

    private static byte[] encodeCaps(Caps caps) {
        return Json.writeStored(caps);
    }
}
