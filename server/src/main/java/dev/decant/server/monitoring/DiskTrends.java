package dev.decant.server.monitoring;

import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How fast each node's disk fills, over the last three to six days. A site's movers keep two readings of each node, all in one row. */
public final class DiskTrends {
    private static final MetadataPartition PARTITION = MetadataPartition.everywhere("disk-trends");
    private static final Duration SPAN = Duration.ofDays(3);
    private static final Duration LEAST_SPAN = Duration.ofMinutes(10);
    private static final Duration BETWEEN_LOOKS = Duration.ofMinutes(1);
    private static final int MOST_SITES = 64;

    record Reading(long millis, long freeBytes) {}

    public record Trend(String node, Reading older, Reading newer) {
        Trend after(Reading now) {
            return now.millis - newer.millis >= SPAN.toMillis() ? new Trend(node, newer, now) : this;
        }

        /** Empty unless the disk has been watched for a while, and has filled. */
        public Optional<Double> daysUntilFull(long millis, long freeBytes) {
            double days = (double) (millis - older.millis) / Duration.ofDays(1).toMillis();
            return millis - older.millis >= LEAST_SPAN.toMillis() && freeBytes >= 0 && freeBytes < older.freeBytes
                    ? Optional.of(days * freeBytes / (older.freeBytes - freeBytes))
                    : Optional.empty();
        }
    }

    private final Ports ports;
    private Optional<Long> lookedAt = Optional.empty();

    public DiskTrends(Ports ports) {
        this.ports = ports;
    }

    /** Of all sites, by node. */
    public CompletableFuture<Map<String, Trend>> read() {
        return ports.metadata().read(PARTITION, "", MOST_SITES).thenApply(rows -> {
            Map<String, Trend> all = new HashMap<>();
            rows.forEach(row -> RecordCodec.read(
                            row.value(),
                            in -> in.list(it -> new Trend(
                                    it.text(),
                                    new Reading(it.number(), it.number()),
                                    new Reading(it.number(), it.number()))))
                    .forEach(it -> all.put(it.node, it)));
            return all;
        });
    }

    /** For a mover to call often. It writes only when a node is new, or a reading is due. */
    public CompletableFuture<Void> note(String site, List<NodeMonitor.RingView> rings) {
        long nanos = ports.loop().nanos();
        if (lookedAt.filter(at -> nanos - at < BETWEEN_LOOKS.toNanos()).isPresent()) {
            return Async.done();
        }
        lookedAt = Optional.of(nanos);
        long micros = ports.loop().wallMicros();
        return read().thenCompose(known -> {
            List<Trend> trends = new ArrayList<>();
            rings.stream().flatMap(it -> it.nodesIn(site).stream()).forEach(node -> {
                Reading now = new Reading(micros / 1000, node.figures().freeBytes());
                Optional<Trend> before = Optional.ofNullable(known.get(node.name()));
                (now.freeBytes < 0
                                ? before
                                : Optional.of(before.map(it -> it.after(now)).orElse(new Trend(node.name(), now, now))))
                        .ifPresent(trends::add);
            });
            return trends.stream().allMatch(it -> it.equals(known.get(it.node)))
                    ? Async.done()
                    : ports.metadata().write(PARTITION, List.of(new MetadataRow(site, micros, encode(trends))));
        });
    }

    private static byte[] encode(List<Trend> trends) {
        return RecordCodec.out()
                .list(
                        trends,
                        (out, it) -> out.text(it.node)
                                .number(it.older.millis)
                                .number(it.older.freeBytes)
                                .number(it.newer.millis)
                                .number(it.newer.freeBytes))
                .seal();
    }
}
