package dev.decant.protocol.lease;

import dev.decant.protocol.ProtocolLimits;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.protocol.support.RecordCodec;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The tables that changed, as one log for each mover's run. A log's head is its latest announcement, stamped with its
 * number, so a server that keeps up reads nothing but the heads.
 */
final class InvalidationLog {
    private static final MetadataPartition HEADS = MetadataPartition.ofSite("bulletin");

    /** An announcement: its log, its number there, counted from 1 without gaps, and its tables. */
    record Entry(String log, long number, List<String> tables) {}

    private final Ports ports;
    private final ProtocolLimits limits;
    private final HeartbeatTable heads;

    InvalidationLog(Ports ports, ProtocolLimits limits) {
        this.ports = ports;
        this.limits = limits;
        this.heads = new HeartbeatTable(ports, limits, HEADS);
    }

    /** After a failure the number must be used again with the same tables, as the first try may still land. */
    CompletableFuture<Void> announce(Entry entry) {
        byte[] value = encode(entry.tables());
        MetadataRow row = new MetadataRow(keyOf(entry.number()), entry.number(), value);
        return CompletableFuture.allOf(
                ports.metadata().write(partitionOf(entry.log()), List.of(row)),
                heads.write(entry.log(), entry.number(), value));
    }

    CompletableFuture<List<MetadataRow>> heads() {
        return MetadataReads.all(ports, HEADS, limits.partitionPageLines());
    }

    /** The tables announced after that number, up to the head. Empty if they cannot all be had. */
    CompletableFuture<Optional<Collection<String>>> since(long applied, MetadataRow head) {
        long between = head.stamp() - applied - 1;
        if (between > limits.logBacklog()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        CompletableFuture<List<MetadataRow>> missed = between == 0
                ? CompletableFuture.completedFuture(List.of())
                : ports.metadata().read(partitionOf(head.key()), keyOf(applied + 1), (int) between);
        return missed.thenApply(rows -> {
            if (rows.stream().filter(row -> row.stamp() < head.stamp()).count() != between) {
                return Optional.empty();
            }
            List<String> tables = new ArrayList<>(tablesIn(head));
            rows.forEach(row -> tables.addAll(tablesIn(row)));
            return Optional.of(tables);
        });
    }

    /** The announcements that follow that number without a gap. They need not reach the head. */
    CompletableFuture<List<Entry>> after(long applied, String log) {
        return ports.metadata()
                .read(partitionOf(log), keyOf(applied + 1), limits.logBacklog())
                .thenApply(rows -> IntStream.range(0, rows.size())
                        .takeWhile(i -> rows.get(i).stamp() == applied + 1 + i)
                        .mapToObj(i -> new Entry(log, applied + 1 + i, tablesIn(rows.get(i))))
                        .toList());
    }

    CompletableFuture<Void> trim(String log, long upTo) {
        return ports.metadata()
                .erase(partitionOf(log), keyOf(0), keyOf(upTo), upTo)
                .thenRun(() -> ports.events().record(Event.LOG_TRIMMED, log, "up to " + upTo));
    }

    /** Erases the logs in which nothing has been announced for as long as logs are kept. */
    CompletableFuture<Void> tidy() {
        return heads.read()
                .thenCompose(heads::eraseDead)
                .thenCompose(dead -> Async.forEach(dead, 1, head -> trim(head.key(), head.stamp())));
    }

    private static List<String> tablesIn(MetadataRow row) {
        return RecordCodec.read(row.value(), in -> in.list(RecordCodec.In::text));
    }

    private static MetadataPartition partitionOf(String log) {
        return MetadataPartition.ofSite("bulletin/" + log);
    }

    private static String keyOf(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private static byte[] encode(List<String> tables) {
        return RecordCodec.out().list(tables, RecordCodec.Out::text).seal();
    }
}
