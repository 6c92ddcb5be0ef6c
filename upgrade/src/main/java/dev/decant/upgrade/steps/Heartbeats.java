package dev.decant.upgrade.steps;

import dev.decant.protocol.lease.HeartbeatTable;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;

/** Tells which processes of one kind still run, by whether their rows in each site's catalog go on changing. */
final class Heartbeats {
    private record Since(long stamp, long nanos) {}

    private final Function<String, List<MetadataRow>> rowsOfSite;
    private final Duration silence;
    private final Map<String, Since> seen = new HashMap<>();

    Heartbeats(Function<String, List<MetadataRow>> rowsOfSite, Duration silence) {
        this.rowsOfSite = rowsOfSite;
        this.silence = silence;
    }

    /** Of the rows of server registries, which both releases write alike. */
    static Duration longestLease(Stream<MetadataRow> servers) {
        return servers.map(row -> RecordCodec.read(row.value(), Heartbeats::leaseOf))
                .max(Comparator.naturalOrder())
                .orElse(Duration.ZERO);
    }

    private static Duration leaseOf(RecordCodec.In heartbeat) {
        Duration lease = Duration.ofMillis(heartbeat.number());
        heartbeat.text();
        heartbeat.list(log -> Map.entry(log.text(), log.number()));
        heartbeat.bytes();
        return lease;
    }

    /** One that was killed counts until it has been silent long enough. One that stopped in good order has no row. */
    List<String> running(List<String> sites) {
        List<String> running = new ArrayList<>();
        for (String site : sites) {
            long began = System.nanoTime();
            for (MetadataRow row : rowsOfSite.apply(site)) {
                Since since = seen.merge(
                        site + "/" + row.key(),
                        new Since(row.stamp(), System.nanoTime()),
                        (before, now) -> before.stamp == now.stamp ? before : now);
                if (began - since.nanos < silence.toNanos()) {
                    running.add(HeartbeatTable.nameOf(row.key()));
                }
            }
        }
        return running.stream().distinct().toList();
    }
}
