package dev.decant.server.access;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.catalog.BatchingDelay;
import dev.decant.mover.catalog.BatchingMetadataStore;
import dev.decant.mover.config.Limits;
import dev.decant.protocol.port.MetadataPartition;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.port.MetadataStore;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.MetadataReads;
import dev.decant.server.json.Json;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What operators did, in every site, for good. One partition holds a week of all tables, and one the whole record of a
 * single table. Keys count down with time, so that a partition reads newest first. One more lists the weeks, since
 * a server's clock may show any time.
 */
public final class AuditLog {
    private static final int UNLISTED_WEEKS = 53;
    private static final long WEEK_MILLIS = Duration.ofDays(7).toMillis();
    private static final long END_OF_TIME = 9_999_999_999_999L;
    private static final int TIME_DIGITS = 13;
    private static final int PAGE_LINES = 256;
    private static final MetadataPartition WEEKS = MetadataPartition.everywhere("audit/weeks");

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
        long week = millis / WEEK_MILLIS;
        List<CompletableFuture<Void>> writes = new ArrayList<>(List.of(metadata.write(partitionOf(week), line)));
        if (entry.status() == null) {
            writes.add(metadata.write(WEEKS, List.of(new MetadataRow(Long.toString(week), stamp, new byte[1]))));
        }
        if (entry.table() != null) {
            writes.add(metadata.write(partitionOf(entry.table()), line));
        }
        return batchingDelay.during(CompletableFuture.allOf(writes.toArray(CompletableFuture[]::new)));
    }

    /** {@code from} is empty, or an earlier page's {@code next}. */
    public CompletableFuture<Page> ofTable(String table, String from, int limit) {
        return metadata.read(partitionOf(table), from, limit + 1).thenApply(lines -> page(lines, limit));
    }

    public CompletableFuture<Page> ofAll(String from, int limit) {
        long newest = from.isEmpty()
                ? Long.MAX_VALUE
                : (END_OF_TIME - Long.parseLong(from.substring(0, TIME_DIGITS))) / WEEK_MILLIS;
        return weeks((first, lines) -> metadata.read(WEEKS, first, lines)).thenCompose(weeks -> {
            // Earlier versions listed no weeks, and kept a year.
            LongStream.rangeClosed(thisWeek() - UNLISTED_WEEKS, thisWeek() + 1).forEach(weeks::add);
            return gather(weeks.headSet(newest, true).descendingIterator(), from, limit + 1, new ArrayList<>())
                    .thenApply(lines -> page(lines, limit));
        });
    }

    private static CompletableFuture<NavigableSet<Long>> weeks(MetadataReads.Pages pages) {
        return MetadataReads.all(pages, PAGE_LINES)
                .thenApply(lines -> lines.stream()
                        .map(line -> Long.valueOf(line.key()))
                        .collect(Collectors.toCollection(TreeSet::new)));
    }

    private long thisWeek() {
        return loop.wallMicros() / 1000 / WEEK_MILLIS;
    }

    public static boolean isPosition(String from) {
        return from.matches("[0-9]{" + TIME_DIGITS + "}[0-9a-z-]*");
    }

    private CompletableFuture<List<MetadataRow>> gather(
            Iterator<Long> weeks, String from, int wanted, List<MetadataRow> found) {
        if (!weeks.hasNext() || found.size() >= wanted) {
            return completedFuture(found);
        }
        return metadata.read(partitionOf(weeks.next()), from, wanted - found.size())
                .thenCompose(lines -> {
                    found.addAll(lines);
                    return gather(weeks, from, wanted, found);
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
        return MetadataPartition.everywhere("audit/week/" + week);
    }

    private static MetadataPartition partitionOf(String table) {
        return MetadataPartition.inGroup("audit/tables", table);
    }

    private static byte[] encode(Entry entry) {
        return Json.writeStored(entry);
    }
}
