package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.Unavailable.Reason;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Call;
import dev.decant.store.call.Handlers;
import dev.decant.store.call.ReplicaCalls;
import dev.decant.store.call.ReplicaCalls.Found;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardRecord;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Answers {@link ReplicaCalls}. */
final class ClientCalls {
    private final Core core;
    private final MissedFills fills;
    private final EndedBallots endedBallots;

    ClientCalls(Core core, MissedFills fills) {
        this.fills = fills;
        this.core = core;
        this.endedBallots = new EndedBallots(core);
    }

    /** @param onBarrier hears the site of each call that may belong to a barrier */
    void serve(Handlers handlers, Coverage coverage, Consumer<String> onBarrier) {
        handlers.on(ReplicaCalls.READ, (site, read) -> read(read));
        handlers.on(ReplicaCalls.SCAN, (site, scan) -> scan(scan));
        handlers.on(
                ReplicaCalls.WRITE,
                (site, write) -> write.ofRounds().isEmpty()
                        ? write(write)
                        : endedBallots.hearOf(write.ofRounds()).thenCompose(heard -> write(write)));
        endedBallots.serve(handlers);
        handlers.on(ReplicaCalls.FILLED_HEADS, (site, read) -> filledHeads(read));
        handlers.on(ReplicaCalls.MARKS, (site, ask) -> {
            onBarrier.accept(site);
            return CompletableFuture.completedFuture(marks(ask.shards()));
        });
        handlers.on(ReplicaCalls.COVER, (site, cover) -> {
            onBarrier.accept(site);
            return coverage.await(cover.vector(), cover.patience()).thenApply(done -> marks(cover.shards()));
        });
    }

    private ReplicaCalls.Marks marks(List<Shard> shards) {
        return new ReplicaCalls.Marks(
                core.state().vector(), shards.stream().map(core.state()::shard).toList());
    }

    private void requireHere(ShardRecord record, boolean evenIfUnfilled) {
        if (record.state() == ShardState.UNFILLED) {
            fills.demand(record.shard());
        }
        if (record.state().isSealed() || (record.state() == ShardState.UNFILLED && !evenIfUnfilled)) {
            String why = "storage " + record.shard().storage() + " is not here: its shard is ";
            throw record.state().isSealed()
                    ? new Unavailable(why + "sealed")
                    : new Unavailable(Reason.NOT_FILLED, why + "not filled", null);
        }
    }

    private CompletableFuture<Call.Nothing> write(ReplicaCalls.Write write) {
        if (write.original()) {
            core.traffic().noteClient(write.rows().size());
        }
        Shard shard = write.shard();
        List<Row> rows = write.rows();
        requireHere(core.state().shard(shard), write.evenIfUnfilled());
        Rows.requireWithin(shard, rows);
        for (Row row : rows) {
            if (!row.isIntact()) {
                throw new Unavailable("a row for storage " + shard.storage() + " came with a bad checksum");
            }
        }
        Origin origin = write.original() ? Origin.ORIGINAL : Origin.REPEATED;
        // A read writes its row back to a quorum. A full disk counts for that if it has the row.
        boolean onlyConfirms = !write.original() && !core.reserve().hasRoom();
        long bytes = onlyConfirms ? 0 : Rows.weight(rows);
        return core.queue()
                .submitInParts(WriteQueue.Kind.CLIENT, Rows.places(shard, rows), bytes, (commit, from, to) -> {
                    requireHere(commit.shard(shard), write.evenIfUnfilled());
                    endedBallots.requireNone(write.ofRounds());
                    for (Row row : rows.subList(from, to)) {
                        if (onlyConfirms
                                && commit.row(new Place(shard, row.key()))
                                        .filter(it -> it.covers(row))
                                        .isEmpty()) {
                            core.reserve().requireRoom();
                        }
                        if (write.isOfFill()) {
                            commit.writeUnlogged(shard, row);
                        } else {
                            commit.write(shard, row, origin);
                        }
                    }
                })
                .thenApply(done -> Call.NOTHING);
    }

    private CompletableFuture<Found> read(ReplicaCalls.Read read) {
        core.traffic().noteClient(read.keys().size());
        requireHere(core.state().shard(read.shard()), read.evenIfUnfilled());
        List<Place> places = new ArrayList<>(read.keys().size());
        for (Key key : read.keys()
                .subList(0, Math.min(read.keys().size(), core.limits().keysAtOnce()))) {
            Rows.requireWithin(read.shard(), key);
            places.add(new Place(read.shard(), key));
        }
        ReadPage page = new ReadPage(read, places);
        RowReader reader = core.reader();
        return Async.repeatWhile(
                        page::wantsMore,
                        () -> reader.visit(WriteQueue.Kind.CLIENT, reader.slice(places, page.count), page::take))
                .thenCompose(full -> {
                    // A purge may have overtaken the read, which must not then say that there is no such row.
                    requireHere(core.state().shard(read.shard()), read.evenIfUnfilled());
                    return page.answer();
                });
    }

    private CompletableFuture<Found> filledHeads(ReplicaCalls.Read read) {
        read.keys().forEach(key -> Rows.requireWithin(read.shard(), key));
        return core.reader()
                .heads(read.keys().stream()
                        .map(key -> new Place(read.shard(), key))
                        .toList())
                .thenApply(all -> new Found(
                        List.of(),
                        fills.isShared(read.shard())
                                ? all.stream()
                                        .flatMap(Optional::stream)
                                        .filter(it -> it.logged() == StoredRow.Logged.NEVER)
                                        .map(RowReader.Head::head)
                                        .toList()
                                : List.of(),
                        Optional.empty()));
    }

    private final class ReadPage {
        final ReplicaCalls.Read read;
        final List<Place> places;
        final List<RowHead> heads = new ArrayList<>();
        final List<Optional<byte[]>> values = new ArrayList<>();
        int count;
        long bytes;
        int tooLargeBytes;

        ReadPage(ReplicaCalls.Read read, List<Place> places) {
            this.read = read;
            this.places = places;
        }

        boolean wantsMore() {
            return count < places.size() && bytes < core.limits().pageBytes() && tooLargeBytes == 0;
        }

        void take(List<Optional<byte[]>> slice) {
            for (int i = 0; i < slice.size() && wantsMore(); i++) {
                byte[] value = slice.get(i).orElse(null);
                if (value != null && read.mostRowBytes() > 0 && Layout.rowBytes(value) > read.mostRowBytes()) {
                    tooLargeBytes = (int) Layout.rowBytes(value);
                    return;
                }
                Key key = places.get(count++).key();
                if (value != null) {
                    bytes += Rows.weight(key) + (read.headsOnly() ? 0 : Layout.rowBytes(value));
                }
                if (!read.headsOnly()) {
                    values.add(slice.get(i));
                } else if (value != null) {
                    heads.add(Layout.head(key, value));
                }
            }
        }

        CompletableFuture<Found> answer() {
            Optional<Key> next =
                    count < read.keys().size() ? Optional.of(read.keys().get(count)) : Optional.empty();
            if (read.headsOnly()) {
                return CompletableFuture.completedFuture(new Found(List.of(), heads, next, 0, read.evenIfUnfilled()));
            }
            return core.reader().rows(places.subList(0, count), values).thenApply(stored -> {
                List<Row> rows = new ArrayList<>(stored.size());
                stored.forEach(it -> it.ifPresent(found -> rows.add(found.row())));
                return new Found(rows, List.of(), next, tooLargeBytes, read.evenIfUnfilled());
            });
        }
    }

    private CompletableFuture<Found> scan(ReplicaCalls.Scan scan) {
        requireHere(core.state().shard(scan.shard()), scan.evenIfUnfilled());
        int pageBytes = core.limits().pageBytes();
        // An archive fetches a head with its whole row.
        boolean loadsRows = !scan.headsOnly() || core.disk().archive().isPresent();
        return core.reader().atOneMoment(view -> {
            List<Row> rows = new ArrayList<>();
            List<RowHead> heads = new ArrayList<>();
            List<Key> next = new ArrayList<>(1);
            long[] bytes = {0};
            Key[] last = {scan.from()};
            view.scan(scan.shard(), scan.span(), (key, value) -> {
                if (rows.size() + heads.size() >= Math.max(1, scan.limit()) || bytes[0] >= pageBytes) {
                    next.add(scan.descending() ? last[0] : key);
                    return false;
                }
                last[0] = key;
                bytes[0] += Rows.weight(key) + (loadsRows ? Layout.rowBytes(value) : 0);
                return scan.headsOnly()
                        ? heads.add(Layout.head(key, value))
                        : rows.add(view.row(scan.shard(), key, value));
            });
            return new Found(rows, heads, next.stream().findFirst(), 0, scan.evenIfUnfilled());
        });
    }
}
