package dev.decant.server.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.mover.catalog.BatchingMetadataStore;
import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.server.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What operators did, in every site, for a year. One partition holds a week of all tables, and one the whole year of a
 * single table. Keys count down with time, so that a partition reads newest first.
 */
public final class AuditLog {
    private static final Duration KEPT = Duration.ofDays(366);
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();
    private static final long END_OF_TIME = 9_999_999_999_999L;
    private static final int TIME_DIGITS = 13;

    /** An entry without a status was begun, and nobody knows how it ended. */
    public record Entry(
            Instant at,
            String actor,
            String action,
            @Nullable String table,
            String request,
            @Nullable Integer status,
            String requestId,
            String server) {
        public Entry endedWith(int outcome) {
            return new Entry(at, actor, action, table, request, outcome, requestId, server);
        }
    }

    /** {@code next} is null at the end. */
    public record Page(List<Entry> entries, @Nullable String next) {}

    private final BatchingDelay batchingDelay = new BatchingDelay(Limits.STANDARD::serversBatchDelay);
    private final ProtocolLoop loop;
    private final MetadataStore metadata;

    public AuditLog(ProtocolLoop loop, MetadataStore metadata) {
        this.loop = loop;
        this.metadata = new BatchingMetadataStore(loop, metadata, batchingDelay);
    }

    /** An entry with a status replaces the same entry without one. */
    public CompletableFuture<Void> record(Entry entry) {
        long millis = entry.at().toEpochMilli();
        long stamp = entry.status() == null ? 1 : 2;
        List<MetadataRow> line = List.of(new MetadataRow(keyOf(millis) + entry.requestId(), stamp, encode(entry)));
        CompletableFuture<Void> inWeek = metadata.write(partitionOf(millis / WEEK_MILLIS), line);
        return batchingDelay.during(
                entry.table() == null
                        ? inWeek
                        : CompletableFuture.allOf(inWeek, metadata.write(partitionOf(entry.table()), line)));
    }

    /** {@code from} is empty, or an earlier page's {@code next}. */
    public CompletableFuture<Page> ofTable(String table, String from, int limit) {
        return metadata.read(partitionOf(table), from, limit + 1).thenApply(lines -> page(lines, limit));
    }

    public CompletableFuture<Page> ofAll(String from, int limit) {
        long now = loop.wallMicros() / 1000;
        // A week ahead, as another server's clock may be.
        long newest = now + WEEK_MILLIS;
        if (!from.isEmpty()) {
            newest = Math.min(newest, END_OF_TIME - Long.parseLong(from.substring(0, TIME_DIGITS)));
        }
        long lastWeek = (now - KEPT.toMillis()) / WEEK_MILLIS;
        return gather(newest / WEEK_MILLIS, lastWeek, from, limit + 1, new ArrayList<>())
                .thenApply(lines -> page(lines, limit));
    }

    /** The partitions of this week and the last, which hold what a cut may have kept from another site. */
    public static List<MetadataPartition> latestPartitions(ProtocolLoop loop) {
        long week = loop.wallMicros() / 1000 / WEEK_MILLIS;
        return List.of(partitionOf(week), partitionOf(week - 1));
    }

    public static boolean isPosition(String from) {
        return from.matches("[0-9]{" + TIME_DIGITS + "}[0-9a-z-]*");
    }

    private CompletableFuture<List<MetadataRow>> gather(
            long week, long lastWeek, String from, int wanted, List<MetadataRow> found) {
        if (week < lastWeek || found.size() >= wanted) {
            return completedFuture(found);
        }
        return metadata.read(partitionOf(week), from, wanted - found.size()).thenCompose(lines -> {
            found.addAll(lines);
            return gather(week - 1, lastWeek, from, wanted, found);
        });
    }

    private static Page page(List<MetadataRow> lines, int limit) {
        List<Entry> entries = lines.stream()
                .limit(limit)
                .flatMap(line -> Json.readStored(line.value(), Entry.class).stream())
                .toList();
        return new Page(entries, lines.size() > limit ? lines.get(limit).key() : null);
    }

    private static String keyOf(long millis) {
        return ("%0" + TIME_DIGITS + "d").formatted(END_OF_TIME - millis);
    }

    private static MetadataPartition partitionOf(long week) {
        return MetadataPartition.everywhere("audit/week/" + week).keptFor(KEPT);
    }

    private static MetadataPartition partitionOf(String table) {
        return MetadataPartition.inGroup("audit/tables", table).keptFor(KEPT);
    }

    private static byte[] encode(Entry entry) {
        return Json.writeStored(entry);
    }
}
