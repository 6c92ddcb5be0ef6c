package dev.decant.operations.plan;

import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Counts traffic by name, for tables or for tokens. Each period a server publishes its busiest names in one line, so what
 * it writes does not grow with their number. A name that is among no server's busiest has no rates.
 */
public final class RateBoard {
    /** So many by requests, and so many by bytes. */
    static final int BUSIEST = 32;

    private static final Duration KEPT = Duration.ofMinutes(1);

    /** Each for a second. The bytes are those of requests and answers together. */
    public record Rates(double requests, double bytes, double refused) {
        Rates plus(Rates other) {
            return new Rates(requests + other.requests, bytes + other.bytes, refused + other.refused);
        }
    }

    private static final class Counter {
        long requests;
        long bytes;
        long refused;
    }

    private record Counted(String name, long requests, long bytes, long refused) {}

    private final Ports ports;
    private final Limits limits;
    private final MetadataPartition partition;
    private final String server;
    private Map<String, Counter> counters = new HashMap<>();
    private long sinceNanos;
    private boolean showsAny;

    RateBoard(Ports ports, Limits limits, String name, String server) {
        this.ports = ports;
        this.limits = limits;
        this.partition = MetadataPartition.everywhere(name).keptFor(KEPT);
        this.server = server;
        this.sinceNanos = ports.loop().nanos();
    }

    static RateBoard ofTables(Ports ports, Limits limits, String server) {
        return new RateBoard(ports, limits, "table-rates", server);
    }

    /** Only for a name that exists, which is what bounds the counters. */
    public void count(String name, long requests, long bytes, long refused) {
        Counter counter = counters.computeIfAbsent(name, first -> new Counter());
        counter.requests += requests;
        counter.bytes += bytes;
        counter.refused += refused;
    }

    /** @param wanted the names to publish beside the busiest */
    CompletableFuture<Void> publish(Set<String> wanted) {
        List<Counted> counted = new ArrayList<>();
        counters.forEach((name, it) -> counted.add(new Counted(name, it.requests, it.bytes, it.refused)));
        long millis = Math.max(1, (ports.loop().nanos() - sinceNanos) / 1_000_000);
        counters = new HashMap<>();
        sinceNanos = ports.loop().nanos();
        if (counted.isEmpty() && !showsAny) {
            return Async.done();
        }
        showsAny = !counted.isEmpty();
        List<Counted> busiest = Stream.of(
                        busiest(counted, it -> it.requests() + it.refused()),
                        busiest(counted, Counted::bytes),
                        counted.stream().filter(it -> wanted.contains(it.name())))
                .flatMap(some -> some)
                .distinct()
                .toList();
        return ports.metadata()
                .write(partition, List.of(new MetadataRow(server, ports.loop().wallMicros(), encode(millis, busiest))));
    }

    private static Stream<Counted> busiest(List<Counted> all, ToLongFunction<Counted> by) {
        return all.stream().sorted(Comparator.comparingLong(by).reversed()).limit(BUSIEST);
    }

    /** Summed over the servers of all sites. */
    public CompletableFuture<Map<String, Rates>> read() {
        return MetadataReads.all(ports, partition, limits.partitionPageLines()).thenApply(servers -> {
            Map<String, Rates> sums = new TreeMap<>();
            servers.forEach(line -> RecordCodec.read(line.value(), in -> {
                double seconds = in.number() / 1000.0;
                return in.list(it -> sums.merge(
                        it.text(),
                        new Rates(it.number() / seconds, it.number() / seconds, it.number() / seconds),
                        Rates::plus));
            }));
            return sums;
        });
    }

    private static byte[] encode(long millis, List<Counted> busiest) {
        return RecordCodec.out()
                .number(millis)
                .list(
                        busiest,
                        (out, it) -> out.text(it.name())
                                .number(it.requests())
                                .number(it.bytes())
                                .number(it.refused()))
                .seal();
    }
}
