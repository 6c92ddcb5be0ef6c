package dev.decant.store.catalog;

import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.format.Tagged;
import dev.decant.store.port.NodePorts;
import dev.decant.store.port.StoreLimits;
import dev.decant.store.replica.LocalReplica;
import dev.decant.store.replica.ReplicaSnapshot;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A catalog replica's side of {@link CatalogStore}: it reads partitions, and forgets the rows that have ended or been erased. */
public final class LineKeeper {
    private static final int MOST_FORGOTTEN = 1024;
    private static final int FEW_READS = 12;
    private static final int ROWS_PER_SWEEP = 4096;
    private static final int ROW_OVERHEAD_BYTES = 32;

    private final LocalReplica replica;
    private final NodePorts ports;
    private final StoreLimits limits;
    private final Shard shard;
    private final SlowClock slowClock;
    private final KeptPages kept;
    private Key swept;
    private boolean isForgetting;

    private record Reading<T>(T found, List<RowHead> dead) {
        <R> Reading<R> map(Function<T, R> change) {
            return new Reading<>(change.apply(found), dead);
        }
    }

    private interface Reader<T> {
        Reading<T> read(ReplicaSnapshot snapshot, long now, long longAgo);
    }

    private LineKeeper(LocalReplica replica, NodePorts ports, StoreLimits limits) {
        this.replica = replica;
        this.ports = ports;
        this.limits = limits;
        this.kept = new KeptPages(replica::versionOf);
        this.shard = Shard.ofCatalog(replica.self().id().group());
        this.slowClock = new SlowClock(ports.loop(), limits.endedRowsStay());
        // A node that restarts often would otherwise never sweep the end.
        this.swept = Key.first(ports.loop().random().nextLong(HashRange.ALL.to()));
    }

    public static void serve(LocalReplica replica, NodePorts ports, StoreLimits limits) {
        LineKeeper keeper = new LineKeeper(replica, ports, limits);
        replica.handlers().onEncoded(Lines.READ, (site, reads) -> keeper.answer(reads));
        replica.passOver(keeper::erasedAmong);
        keeper.sweepLater();
        LineWatchers.serve(replica, ports.loop());
    }

    private CompletableFuture<Tagged.Encoded> answer(Lines.Reads asked) {
        List<Lines.Read> reads = asked.reads();
        long micros = ports.loop().wallMicros();
        if (reads.size() > FEW_READS) {
            // The tables of a batch are read once after each change. To keep their pages would only push out those of
            // the leases.
            return look(
                    micros,
                    (snapshot, now, longAgo) ->
                            readAll(snapshot, asked, now, longAgo).map(LineKeeper::encoded));
        }
        List<Lines.Page> known = new ArrayList<>();
        for (Lines.Read read : reads) {
            kept.find(read, micros).ifPresent(known::add);
        }
        if (known.size() == reads.size()) {
            return CompletableFuture.completedFuture(encoded(new Lines.Pages(known)));
        }
        List<KeptPages.Start> starts =
                reads.stream().map(it -> kept.start(it, micros)).toList();
        return look(
                        micros,
                        (snapshot, now, longAgo) ->
                                readAll(snapshot, asked, now, longAgo).map(it -> Map.entry(it.pages(), encoded(it))))
                .thenApply(found -> {
                    for (int i = 0; i < found.getKey().size(); i++) {
                        kept.keep(reads.get(i), starts.get(i), found.getKey().get(i));
                    }
                    return found.getValue();
                });
    }

    /** A full answer takes a millisecond or more, for which the loop must not keep the tables' clients waiting. */
    private static Tagged.Encoded encoded(Lines.Pages pages) {
        return new Tagged.Encoded(Tagged.encode(pages));
    }

    private <T> CompletableFuture<T> look(long now, Reader<T> reader) {
        long longAgo = slowClock.micros();
        return replica.snapshot()
                .thenCompose(snapshot -> beside(() -> reader.read(snapshot, now, longAgo))
                        .whenComplete((read, failure) -> snapshot.close()))
                .thenApply(reading -> {
                    forget(reading.dead);
                    return reading.found;
                });
    }

    /** A site's own catalog holds its leases. */
    private <T> CompletableFuture<T> beside(Supplier<T> work) {
        return shard.group() == Group.CATALOG
                ? ports.workers().now(work)
                : ports.workers().ahead(work);
    }

    private Reading<Lines.Pages> readAll(ReplicaSnapshot snapshot, Lines.Reads reads, long now, long longAgo) {
        List<Lines.Page> pages = new ArrayList<>();
        Set<RowHead> dead = new LinkedHashSet<>();
        long bytes = 0;
        for (int next = 0; next < reads.reads().size() && bytes < limits.pageBytes(); next++) {
            Reading<Lines.Page> one = read(snapshot, reads.reads().get(next), now, longAgo);
            pages.add(one.found);
            dead.addAll(one.dead);
            bytes += one.found.rows().stream()
                    .mapToLong(row -> row.bytes() + ROW_OVERHEAD_BYTES)
                    .sum();
        }
        return new Reading<>(
                new Lines.Pages(pages), dead.stream().limit(MOST_FORGOTTEN).toList());
    }

    private Reading<Lines.Page> read(ReplicaSnapshot snapshot, Lines.Read read, long now, long longAgo) {
        Key start = Lines.start(read.partition());
        Sieve sieve = new Sieve(now, read.isFleeting() ? now : longAgo);
        Key first = Lines.key(start, read.from());
        // Most reads are of a whole small partition, where a second scan would cost as much as the first.
        boolean isOneScan = read.from().isEmpty();
        List<Row> rows = isOneScan ? new ArrayList<>() : erasures(snapshot, start);
        var page = new Object() {
            boolean isPastErasures;
            int values;
            long bytes;
            Optional<Key> next = Optional.empty();

            void passErasures() {
                if (!isPastErasures) {
                    isPastErasures = true;
                    sieve.turnTo(rows);
                }
            }
        };
        snapshot.scan(shard, isOneScan ? start : first, start.hash() + 1, row -> {
            if (!page.isPastErasures && row.key().compareTo(first) < 0) {
                return rows.add(row);
            }
            page.passErasures();
            if (!row.key().text().startsWith(start.text())) {
                return false;
            }
            if (page.bytes > 0 && (page.values >= read.limit() || page.bytes >= limits.pageBytes())) {
                page.next = Optional.of(row.key());
                return false;
            }
            page.bytes += row.bytes() + ROW_OVERHEAD_BYTES;
            if (sieve.keeps(row)) {
                rows.add(row);
                page.values += Lines.isValue(row) ? 1 : 0;
            }
            return true;
        });
        page.passErasures();
        return new Reading<>(new Lines.Page(rows, page.next), sieve.dead);
    }

    /** A partition's erasures of ranges. */
    private List<Row> erasures(ReplicaSnapshot snapshot, Key start) {
        List<Row> found = new ArrayList<>();
        Key end = Lines.key(start, "");
        snapshot.scan(shard, start, start.hash() + 1, row -> row.key().compareTo(end) < 0 && found.add(row));
        return found;
    }

    private CompletableFuture<Set<RowHead>> erasedAmong(List<RowHead> heads) {
        return look(ports.loop().wallMicros(), (snapshot, now, longAgo) -> {
            Set<RowHead> erased = new LinkedHashSet<>();
            Sieve sieve = new Sieve(now, longAgo);
            heads.stream()
                    .collect(
                            Collectors.groupingBy(it -> Lines.partitionOf(it.key()), TreeMap::new, Collectors.toList()))
                    .forEach((partition, some) -> {
                        sieve.turnTo(erasures(snapshot, Lines.start(partition)));
                        some.stream()
                                .filter(it -> sieve.isHidden(
                                        Lines.Extent.of(it.key(), it.version().micros())))
                                .forEach(erased::add);
                    });
            return new Reading<>(erased, List.of());
        });
    }

    /** Reads find most dead rows. This finds those of the partitions that nobody reads any more. */
    private void sweepLater() {
        ports.loop().after(limits.erasuresLast().dividedBy(30), () -> {
            if (replica.isOpen()) {
                Async.detach(Async.bestEffort(look(ports.loop().wallMicros(), this::sweep)
                                .thenAccept(next -> swept = next.orElse(Key.first(0))))
                        .thenRun(this::sweepLater));
            }
        });
    }

    private Reading<Optional<Key>> sweep(ReplicaSnapshot snapshot, long now, long longAgo) {
        List<Row> rows = new ArrayList<>();
        long[] bytes = {0};
        snapshot.scan(shard, swept, HashRange.ALL.to(), row -> {
            rows.add(row);
            bytes[0] += row.bytes();
            return rows.size() < 2 || (rows.size() < ROWS_PER_SWEEP && bytes[0] < limits.pageBytes());
        });
        Sieve sieve = new Sieve(now, longAgo);
        String partition = null;
        for (Row row : rows) {
            if (!Lines.partitionOf(row.key()).equals(partition)) {
                partition = Lines.partitionOf(row.key());
                sieve.turnTo(erasures(snapshot, Lines.start(partition)));
            }
            if (!Lines.Extent.of(row).isRange()) {
                sieve.keeps(row);
            }
        }
        Optional<Key> next = rows.size() < 2
                ? Optional.empty()
                : Optional.of(rows.get(rows.size() - 1).key());
        return new Reading<>(next, sieve.dead);
    }

    private void forget(List<RowHead> dead) {
        if (!dead.isEmpty() && !isForgetting) {
            isForgetting = true;
            Async.whenEnded(replica.forget(shard, dead), (forgotten, failure) -> isForgetting = false);
        }
    }

    /** Sorts the rows of one partition at a time into the living and the dead. */
    private static final class Sieve {
        final List<RowHead> dead = new ArrayList<>();
        final long now;
        final long surelyPast;
        List<Lines.Extent> erased = List.of();

        /** @param surelyPast a value that has ended since then is only hidden, as the clock may be wrong */
        Sieve(long now, long surelyPast) {
            this.now = now;
            this.surelyPast = surelyPast;
        }

        /** Turns to the partition that has these erasures of ranges, and removes those that have ended or are needless. */
        void turnTo(List<Row> found) {
            erased = found.stream()
                    .filter(row -> row.lineEndMicros() > now)
                    .map(Lines.Extent::of)
                    .toList();
            found.removeIf(row -> !keeps(row));
        }

        boolean keeps(Row row) {
            boolean isErased = !erased.isEmpty() && isHidden(Lines.Extent.of(row));
            boolean mayGo = isErased || row.lineEndMicros() <= (Lines.isValue(row) ? surelyPast : now);
            if (mayGo && dead.size() < MOST_FORGOTTEN) {
                dead.add(row.head());
            }
            return !isErased && row.lineEndMicros() > now;
        }

        boolean isHidden(Lines.Extent extent) {
            return erased.stream().anyMatch(it -> it.hides(extent));
        }
    }
}
