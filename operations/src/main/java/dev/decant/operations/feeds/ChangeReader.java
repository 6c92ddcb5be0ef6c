package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.documents.Documents;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.store.call.Answer;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.GroupLogs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Turns a log's entries into their keys' states. It reads those as a client would, from the live storages, so it need not know of
 * moves, and no later read in this site shows less than a feed has.
 */
final class ChangeReader {
    private static final int ENTRIES_AT_ONCE = 512;
    private static final int TABLES_AT_ONCE = 16;

    /** What is read for one group at a time. If its entries' rows are larger, it takes fewer. */
    private static final long BYTES_AT_ONCE = 1 << 20;

    interface Taker {
        /** Is shown each entry's position in turn, with its change if it has one. It says false if it has no room for that. */
        boolean take(LogVector entry, Optional<FeedPage.Changed> change);

        /** Any other entry has no change: it has been given, or its storage is being passed over. */
        boolean wants(LogVector entry, String storage);

        /** Whether it goes on without the changes of a storage that cannot be read. */
        boolean passesOver(String storage, Throwable failure);

        /** Whether it leaves a storage's entries from here on for later, as another copy's log has the next one too. */
        boolean putsOff(String storage);
    }

    private record Entry(Shard shard, RowHead head, LogVector position, boolean isNews) {}

    private record Place(Shard shard, Key key) {}

    private final LoggedTables tables;
    private final Documents documents;
    private final GroupLogs logs;
    private final FailingShards failing;
    private final Repeats repeats;

    /** Any read may turn out to be of the largest documents. */
    private final ConcurrencyLimiter reads = new ConcurrencyLimiter(() -> TABLES_AT_ONCE);

    ChangeReader(LoggedTables tables, Documents documents, GroupLogs logs, FailingShards failing, Repeats repeats) {
        this.repeats = repeats;
        this.failing = failing;
        this.tables = tables;
        this.documents = documents;
        this.logs = logs;
    }

    /** Says whether all of the page's entries were taken. */
    CompletableFuture<Boolean> read(Answer<LogCalls.Entries> page, Feed feed, String scope, Taker taker) {
        Reading reading = new Reading(page, feed, scope, taker);
        return Async.repeatWhile(
                        () -> reading.hasRoom && !reading.hasMetFailure && reading.taken < reading.entries.size(),
                        reading::readSome)
                .thenApply(ended -> reading.hasRoom && reading.taken == reading.entries.size());
    }

    private Supplier<CompletableFuture<?>> probeOf(Shard shard, Key key) {
        return () -> tables.with(
                shard.storage(), table -> documents.rows(table, List.of(key), BYTES_AT_ONCE), Optional.empty());
    }

    FailingShards failing() {
        return failing;
    }

    private static List<Key> keysOf(Stream<RowHead> heads) {
        return heads.map(RowHead::key).distinct().sorted().toList();
    }

    private final class Reading {
        final Answer<?> source;
        final Feed feed;
        final String scope;
        final Taker taker;
        final List<Entry> entries = new ArrayList<>();
        final Map<Place, FeedPage.Changed> found = new HashMap<>();
        final Map<Shard, Repeats.Verdict> verdicts = new HashMap<>();
        int taken;
        int atOnce = ENTRIES_AT_ONCE;
        long bytes;
        boolean hasRoom = true;

        /** It then ends early, as each of a page's shards might take a timeout. */
        boolean hasMetFailure;

        Reading(Answer<LogCalls.Entries> page, Feed feed, String scope, Taker taker) {
            this.feed = feed;
            this.scope = scope;
            this.source = page;
            this.taker = taker;
            for (LogCalls.Series series : page.body().series()) {
                for (int i = 0; i < series.heads().size(); i++) {
                    LogVector position = LogVector.of(series.log(), series.first() + i);
                    entries.add(new Entry(
                            series.shard(),
                            series.heads().get(i),
                            position,
                            taker.wants(position, series.shard().storage())));
                }
            }
        }

        CompletableFuture<Void> readSome() {
            List<Entry> some = entries.subList(taken, Math.min(entries.size(), taken + atOnce));
            Map<Shard, List<RowHead>> byShard = new LinkedHashMap<>();
            some.stream()
                    .filter(Entry::isNews)
                    .forEach(it -> byShard.computeIfAbsent(it.shard, first -> new ArrayList<>())
                            .add(it.head));
            Set<Shard> read = new HashSet<>();
            found.clear();
            verdicts.clear();
            bytes = 0;
            return Async.forEach(
                            List.copyOf(byShard.entrySet()),
                            TABLES_AT_ONCE,
                            it -> readShard(it.getKey(), it.getValue())
                                    .thenApply(fits -> fits && read.add(it.getKey())))
                    .thenRun(() -> {
                        List<Entry> ready = some.stream()
                                .takeWhile(it -> !it.isNews || read.contains(it.shard))
                                .toList();
                        atOnce = ready.size() == some.size()
                                ? atOnce
                                : Math.max(1, Math.max(ready.size(), some.size() / 4));
                        ready.forEach(this::offer);
                    });
        }

        CompletableFuture<Boolean> readShard(Shard shard, List<RowHead> heads) {
            if (hasMetFailure) {
                return completedFuture(false);
            }
            Supplier<CompletableFuture<?>> probe = probeOf(shard, heads.get(0).key());
            return failing.requireMended(shard, probe)
                    .thenCompose(mended -> tables.with(shard.storage(), table -> readNews(table, shard, heads), true)
                            // A failed write that full disks cannot take must not hold up the entries before it.
                            .exceptionallyCompose(failure -> heads.size() > 1 && Reason.of(failure) == Reason.FULL
                                    ? completedFuture(false)
                                    : failedFuture(failure))
                            .whenComplete((fits, failure) -> {
                                if (failure != null) {
                                    hasMetFailure = true;
                                    failing.note(shard, Async.cause(failure), probe);
                                }
                            }))
                    .exceptionallyCompose(failure -> taker.passesOver(shard.storage(), Async.cause(failure))
                            ? Async.bestEffort(failedFuture(failure)).thenApply(passed -> true)
                            : failedFuture(failure));
        }

        void offer(Entry entry) {
            Repeats.Verdict verdict = verdicts.getOrDefault(entry.shard, Repeats.Verdict.NONE);
            boolean isGiven = verdict.given().contains(entry.head);
            String storage = entry.shard.storage();
            boolean isNews = !isGiven
                    && taker.wants(entry.position, storage)
                    && !(verdict.waiting().contains(entry.head) && taker.putsOff(storage));
            // A key that has only been claimed has no state yet.
            Optional<FeedPage.Changed> change = Optional.ofNullable(found.get(new Place(entry.shard, entry.head.key())))
                    .filter(it -> isNews && it.row().micros() > 0);
            hasRoom = hasRoom && taker.take(entry.position, change);
            taken++;
        }

        /** Says false if they are too large to be read together. */
        CompletableFuture<Boolean> readNews(TableRef table, Shard shard, List<RowHead> heads) {
            // A replica does not know whose a shard is until that is filled.
            if (!table.name().startsWith(scope)) {
                return completedFuture(true);
            }
            return documents
                    .views()
                    .hold(table)
                    .thenCompose(held -> repeats.judge(feed, scope, table, held.view(), shard, heads))
                    .thenCompose(verdict -> {
                        verdicts.put(shard, verdict);
                        List<RowHead> news = heads.stream()
                                .filter(it -> !verdict.given().contains(it))
                                .toList();
                        return news.isEmpty() ? completedFuture(true) : reads.pass(() -> readRows(table, shard, news));
                    });
        }

        CompletableFuture<Boolean> readRows(TableRef table, Shard shard, List<RowHead> heads) {
            if (bytes > BYTES_AT_ONCE) {
                return completedFuture(false);
            }
            return documents.rows(table, keysOf(heads.stream()), BYTES_AT_ONCE).thenCompose(rows -> {
                if (rows.isEmpty()) {
                    return completedFuture(false);
                }
                rows.get().forEach(row -> keep(table, shard, row));
                List<Key> lacking = keysOf(heads.stream()
                        .filter(head -> rowOf(shard, head.key())
                                .filter(it -> it.head().covers(head))
                                .isEmpty()));
                return fetch(table, shard, Safeguard.FEED_FETCHES_LOGGED_ROW.holds() ? lacking : List.of())
                        .thenCompose(isWhole -> isWhole
                                ? standIn(table, shard, heads).thenApply(done -> true)
                                : completedFuture(false));
            });
        }

        /**
         * An entry's write may be on that replica alone, or in a copy that is not live yet. It would then show later without another
         * entry in this log, and so never be reported.
         */
        CompletableFuture<Boolean> fetch(TableRef table, Shard shard, List<Key> keys) {
            if (keys.isEmpty()) {
                return completedFuture(true);
            }
            return logs.rows(source, shard, keys).thenCompose(page -> {
                List<Row> news = page.rows().stream()
                        .filter(row -> row.isIntact()
                                && rowOf(shard, row.key())
                                        .filter(it -> it.covers(row))
                                        .isEmpty())
                        .toList();
                return (news.isEmpty() ? completedFuture(news) : documents.carry(table, shard.storage(), news))
                        .thenApply(carried -> {
                            carried.forEach(row -> keep(table, shard, row));
                            return page.next().isEmpty();
                        });
            });
        }

        /** For the deletions whose markers have been collected. The entry of a conditional one does not tell its whole version. */
        CompletableFuture<Void> standIn(TableRef table, Shard shard, List<RowHead> heads) {
            List<RowHead> gone = heads.stream()
                    .filter(it -> it.deleted()
                            && it.version().micros() > 0
                            && rowOf(shard, it.key()).filter(Row::isWritten).isEmpty())
                    .toList();
            if (gone.isEmpty() || !Safeguard.FEED_REPORTS_COLLECTED.holds()) {
                return Async.done();
            }
            return documents
                    .views()
                    .hold(table)
                    .thenAccept(held -> gone.forEach(head -> {
                        Row plain = Row.deletion(head.key(), head.version());
                        held.view()
                                .markers()
                                .standIn(head.key(), head.version())
                                .ifPresent(greatest -> keep(
                                        table,
                                        shard,
                                        plain.head().fingerprint() == head.fingerprint() ? plain : greatest));
                    }));
        }

        Optional<Row> rowOf(Shard shard, Key key) {
            return Optional.ofNullable(found.get(new Place(shard, key))).map(FeedPage.Changed::row);
        }

        void keep(TableRef table, Shard shard, Row row) {
            bytes += row.bytes();
            found.put(
                    new Place(shard, row.key()),
                    new FeedPage.Changed(
                            table, rowOf(shard, row.key()).map(row::merge).orElse(row)));
        }
    }
}
