package dev.decant.store.replica;

import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Shard;
import dev.decant.store.format.ShardState;
import dev.decant.store.replica.PeerCalls.Changes;
import dev.decant.store.replica.PeerCalls.Wanted;
import dev.decant.store.replica.PendingRows.Place;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Stores what one run of another replica has told of, and fetches the rows of the bare entries that this one lacks. */
final class Intake {
    record Entry(Shard shard, Origin origin, RowHead head) {
        Place place() {
            return new Place(shard, head.key());
        }
    }

    /** @param unlogged changes that add nothing, but have the rows logged which a fill has brought here */
    record Sifted(List<Entry> lacking, List<Changes> unlogged) {}

    private final Core core;
    private final Links links;
    private final Answer<?> sender;

    Intake(Core core, Links links, Answer<?> sender) {
        this.core = core;
        this.links = links;
        this.sender = sender;
    }

    static List<Entry> entries(Shard shard, Origin origin, List<RowHead> heads) {
        return heads.stream().map(it -> new Entry(shard, origin, it)).toList();
    }

    CompletableFuture<Sifted> sift(List<Entry> entries) {
        Sifted sifted = new Sifted(new ArrayList<>(), new ArrayList<>());
        return Async.forEach(slices(entries), 1, slice -> sift(slice, sifted)).thenApply(done -> sifted);
    }

    private List<List<Entry>> slices(List<Entry> entries) {
        int size = core.limits().keysAtOnce();
        List<List<Entry>> slices = new ArrayList<>();
        for (int from = 0; from < entries.size(); from += size) {
            slices.add(entries.subList(from, Math.min(entries.size(), from + size)));
        }
        return slices;
    }

    private CompletableFuture<Void> sift(List<Entry> slice, Sifted into) {
        List<Entry> open = slice.stream()
                .filter(it -> !core.queue().tail().covers(it.shard, it.head)
                        && !core.state().shard(it.shard).state().isSealed())
                .toList();
        return core.reader()
                .local()
                .heads(open.stream().map(Entry::place).toList())
                .thenAccept(heads -> {
                    for (int i = 0; i < open.size(); i++) {
                        Entry entry = open.get(i);
                        Key key = entry.head.key();
                        RowReader.Head own = heads.get(i).orElse(null);
                        if (own == null || !own.head().covers(entry.head)) {
                            into.lacking.add(entry);
                        } else if (own.logged() != StoredRow.Logged.NOW) {
                            into.unlogged.add(new Changes(
                                    entry.shard, Origin.REPEATED, List.of(Row.claiming(key, 0)), List.of()));
                        }
                    }
                });
    }

    /** Done once every entry's row is stored and logged here, or its shard is sealed. */
    CompletableFuture<Void> obtain(List<Entry> entries) {
        // Each slice is sifted just before its fetch, as another stream may have brought its rows by then.
        boolean isFar = core.isFar(sender.from().site());
        BacklogPace pace = core.traffic().paceOf(sender.from().site());
        int[] next = {0};
        boolean[] hasFailed = {false};
        return Async.forEach(
                slices(entries),
                isFar ? 4 : 2,
                lane -> Async.repeatWhile(() -> next[0] < entries.size() && !hasFailed[0], () -> {
                            int from = next[0];
                            next[0] = Math.min(
                                    entries.size(),
                                    from
                                            + (pace.mostEntries() > 0
                                                    ? pace.mostEntries()
                                                    : core.limits().keysAtOnce()));
                            return sift(entries.subList(from, next[0]))
                                    .thenCompose(sifted -> CompletableFuture.allOf(
                                                    store(sifted.unlogged, List.of()),
                                                    core.forgotten()
                                                            .others(sifted.lacking)
                                                            .thenCompose(this::fetch))
                                            .thenCompose(stored -> {
                                                if (!isFar || sifted.lacking.isEmpty() || next[0] == entries.size()) {
                                                    return Async.done();
                                                }
                                                pace.arrived(true);
                                                return pace.credit();
                                            }));
                        })
                        .whenComplete((done, failure) -> hasFailed[0] |= failure != null));
    }

    /** Whether this replica seems to lack them or not. */
    CompletableFuture<Void> fetch(List<Entry> lacking) {
        int[] next = {0};
        return Async.repeatWhile(
                () -> next[0] < lacking.size(),
                () -> links.callAgain(sender, PeerCalls.FETCH, wanted(lacking.subList(next[0], lacking.size())))
                        .thenCompose(fetched -> {
                            next[0] += fetched.answered();
                            return foretell(
                                    fetched.changes(),
                                    fetched.vector().orElse(LogVector.EMPTY),
                                    false,
                                    () -> store(fetched.changes(), fetched.seals()));
                        }));
    }

    /**
     * How many of these this replica surely lacks. Heads do not tell which of two amended rows is ahead, so a page of
     * those is fetched.
     */
    CompletableFuture<Long> countSurelyLacking(List<Entry> lacking) {
        List<Entry> amended = new ArrayList<>();
        return Async.forEach(
                        lacking,
                        1,
                        entry -> ownRow(entry.place()).thenAccept(own -> {
                            if (own.filter(it -> mayCover(it, entry.head)).isPresent()) {
                                amended.add(entry);
                            }
                        }))
                .thenCompose(sorted -> amended.isEmpty()
                        ? CompletableFuture.completedFuture(0L)
                        : links.callAgain(sender, PeerCalls.FETCH, wanted(amended))
                                .thenCompose(fetched -> countNews(fetched, amended)))
                .thenApply(news -> news + lacking.size() - amended.size());
    }

    private static boolean mayCover(Row own, RowHead head) {
        int order = own.version().compareTo(head.version());
        return order == 0 ? own.isAmended() : order > 0 && head.mayOutlive(own.version());
    }

    /** A row that has changed since its head was told may still be on its way. */
    private CompletableFuture<Long> countNews(PeerCalls.Fetched fetched, List<Entry> asked) {
        Set<RowHead> told = asked.stream().map(Entry::head).collect(Collectors.toSet());
        long[] news = {0};
        return Async.forEach(
                        fetched.changes(),
                        1,
                        some -> Async.forEach(
                                some.rows(),
                                1,
                                row -> ownRow(new Place(some.shard(), row.key()))
                                        .thenAccept(own -> news[0] += told.contains(row.head())
                                                        && !own.orElse(row).covers(row)
                                                ? 1
                                                : 0)))
                .thenApply(counted -> news[0]);
    }

    private CompletableFuture<Optional<Row>> ownRow(Place place) {
        return core.reader().rows(List.of(place)).thenApply(rows -> rows.get(0).map(StoredRow::row));
    }

    private static PeerCalls.Fetch wanted(List<Entry> entries) {
        List<Wanted> wanted = new ArrayList<>();
        Wanted last = null;
        for (Entry entry : entries) {
            if (last == null || !last.shard().equals(entry.shard) || last.origin() != entry.origin) {
                last = new Wanted(entry.shard, entry.origin, new ArrayList<>());
                wanted.add(last);
            }
            last.keys().add(entry.head.key());
        }
        return new PeerCalls.Fetch(wanted);
    }

    /** Every store of rows that the sender has sent goes through this. See {@link Foretelling}. */
    CompletableFuture<Void> foretell(
            List<Changes> sent, LogVector senderHad, boolean mayWait, Supplier<CompletableFuture<Void>> store) {
        return sent.stream().allMatch(it -> it.rows().isEmpty())
                ? store.get()
                : Async.call(() -> core.foretelling().before(core, sender.from().site(), senderHad, mayWait, store));
    }

    CompletableFuture<Void> store(List<Changes> changes, List<Shard> seals) {
        return seals.isEmpty() && changes.stream().allMatch(it -> it.rows().isEmpty())
                ? Async.done()
                : store(WriteQueue.Kind.STREAM, changes, seals, commit -> {});
    }

    /** Stores the rows of the changes. The seals and the last step share the sync of the last rows. */
    CompletableFuture<Void> store(
            WriteQueue.Kind kind, List<Changes> changes, List<Shard> seals, Consumer<Commit> last) {
        List<List<Changes>> steps = inSteps(changes, core.traffic().streamRowsAtOnce());
        int earlier = steps.size() - 1;
        return Async.forEach(steps.subList(0, earlier), 1, step -> storeAtOnce(kind, step, List.of(), commit -> {}))
                .thenCompose(stored -> storeAtOnce(kind, steps.get(earlier), seals, last));
    }

    /** At least one. They have no heads. */
    static List<List<Changes>> inSteps(List<Changes> changes, int rowsInEach) {
        List<List<Changes>> steps = new ArrayList<>(List.of(new ArrayList<>()));
        int room = rowsInEach;
        for (Changes some : changes) {
            for (int from = 0; from < some.rows().size(); ) {
                if (room == 0) {
                    steps.add(new ArrayList<>());
                    room = rowsInEach;
                }
                int count = Math.min(room, some.rows().size() - from);
                steps.get(steps.size() - 1)
                        .add(new Changes(
                                some.shard(),
                                some.origin(),
                                some.rows().subList(from, from + count),
                                List.of(),
                                some.provenance()));
                from += count;
                room -= count;
            }
        }
        return steps;
    }

    private CompletableFuture<Void> storeAtOnce(
            WriteQueue.Kind kind, List<Changes> changes, List<Shard> seals, Consumer<Commit> last) {
        String site = sender.from().site();
        boolean isFar = core.isFar(site);
        if (isFar && !core.roster().hears(site)) {
            return CompletableFuture.failedFuture(new Unavailable("site " + site + " may have been retired"));
        }
        List<Place> places = new ArrayList<>();
        long bytes = 0;
        for (Changes some : changes) {
            places.addAll(Rows.places(some.shard(), some.rows()));
            bytes += Rows.weight(some.rows());
        }
        return core.queue().submitInParts(kind, places, bytes, (commit, from, to) -> {
            int first = 0;
            for (Changes some : changes) {
                int end = first + some.rows().size();
                if (first < to && from < end) {
                    merge(
                            commit,
                            some,
                            some.rows().subList(Math.max(from, first) - first, Math.min(to, end) - first),
                            isFar);
                }
                first = end;
            }
            if (to < places.size()) {
                return;
            }
            if (Safeguard.SEALS_TRAVEL.holds()) {
                seals.forEach(commit::seal);
            }
            last.accept(commit);
        });
    }

    private static void merge(Commit commit, Changes changes, List<Row> rows, boolean isFar) {
        ShardState state = commit.shard(changes.shard()).state();
        if (state.isSealed() || (state == ShardState.UNFILLED && !Safeguard.UNFILLED_SHARDS_STORE.holds())) {
            return;
        }
        changes.provenance().ifPresent(it -> commit.learn(changes.shard(), it));
        // A client's write that came by way of a neighbour has still to reach the other sites.
        Origin near = changes.origin() == Origin.ORIGINAL ? Origin.ORIGINAL : Origin.REPEATED;
        for (Row row : rows) {
            if (Safeguard.LOG_WHAT_STREAMS_BRING.holds()) {
                commit.write(changes.shard(), row, isFar ? Origin.AFAR : near);
            } else {
                commit.writeUnlogged(changes.shard(), row);
            }
        }
    }
}
