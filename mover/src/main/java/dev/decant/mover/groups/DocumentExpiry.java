package dev.decant.mover.groups;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Settings;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.documents.TableViews;
import dev.decant.protocol.port.BallotStore;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.rounds.Rounds;
import dev.decant.protocol.rounds.SiteCounts;
import dev.decant.protocol.row.Amendments;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.ConcurrencyLimiter;
import dev.decant.protocol.support.PeriodicTask;
import dev.decant.protocol.support.SharedRounds;
import dev.decant.store.call.Answer;
import dev.decant.store.call.Call;
import dev.decant.store.call.DeadlineCalls;
import dev.decant.store.catalog.StoreClient;
import dev.decant.store.format.Expiring;
import dev.decant.store.format.Holder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mover's part in time: it advances its site's count, closes the ballots' old epochs, and deletes the documents whose deadlines
 * have passed. The first site that remains does the first and the last for the retired sites too.
 */
public final class DocumentExpiry {
    private static final int ROUNDS_AT_ONCE = 256;

    /** In one group. A table has few of them, and asks anew for each page, so that one with much to do leaves room for the others. */
    private static final int PAGES_AT_ONCE = 32;

    private static final int PAGES_OF_A_TABLE = 4;

    /** Once a route's failed rounds have held their turns for so long in all, it waits for the next sweep. */
    private static final Duration MOST_WASTED = Duration.ofSeconds(1);

    private record Work(int site, long group) {}

    /**
     * Where a table is being swept.
     *
     * @param turns lets no more of its rounds wait for a room than fill one, however many groups it has
     */
    private record Sweeps(Set<Work> underWay, ConcurrencyLimiter turns) {}

    /** One table's due shards in one group. */
    private record Sweep(
            Holder holder,
            Amendments.Deadline passed,
            ConcurrencyLimiter pages,
            ConcurrencyLimiter turns,
            Map<Route, Long> wasted) {}

    /** The groups that the expiry of a table's key needs, one in each live storage. */
    private record Route(TableRef table, List<Long> groups) {
        static Route of(TableRef table, TableView view, Key key) {
            return new Route(
                    table,
                    view.live().stream()
                            .map(it -> it.runs().get(it.runOf(key.hash())).group())
                            .toList());
        }
    }

    private final Ports ports;
    private final Settings settings;
    private final MoverMembership membership;
    private final StoreClient store;
    private final SiteCounts counts;
    private final TableViews views;
    private final Rounds rounds;
    /** By the most bytes of its rows. Each has about 4 MiB of them under way. */
    private final NavigableMap<Long, ConcurrencyLimiter> rooms = new TreeMap<>();

    private final Set<Work> asking = new HashSet<>();
    private final Map<Work, ConcurrencyLimiter> pages = new HashMap<>();
    private final Map<String, Sweeps> byTable = new HashMap<>();
    private final PeriodicTask counting;
    private final PeriodicTask sweeping;
    private long closed;
    private boolean isClosing;
    private int sweeps;

    public DocumentExpiry(Ports ports, Settings settings, MoverMembership membership, StoreClient store) {
        this.ports = ports;
        this.settings = settings;
        this.membership = membership;
        this.store = store;
        rooms.put(16L << 10, new ConcurrencyLimiter(() -> ROUNDS_AT_ONCE));
        rooms.put(256L << 10, new ConcurrencyLimiter(() -> 16));
        rooms.put(Long.MAX_VALUE, new ConcurrencyLimiter(() -> 2));
        Limits limits = settings.limits();
        Catalog catalog = new Catalog(ports, limits);
        SharedRounds<String, String, TableFacts> loads =
                new SharedRounds<>(Integer.MAX_VALUE, (table, asked) -> catalog.load(table));
        views = TableViews.byReading(table -> loads.join(table, table), settings.site());
        counts = new SiteCounts(ports, limits, store.ballots());
        rounds = new Rounds(ports, limits, store.ballots(), views);
        counting = new PeriodicTask(ports, () -> limits.countStep().dividedBy(isCounter() ? 20 : 4), this::count);
        sweeping = new PeriodicTask(ports, limits::countStep, this::sweep);
    }

    public List<PeriodicTask> routines() {
        return List.of(counting, sweeping);
    }

    private boolean isCounter() {
        return membership.owns("count");
    }

    private List<Integer> sitesToSeeTo(BallotStore.Cluster cluster) {
        Stream<String> inherited =
                settings.sites().get(0).equals(settings.site()) ? settings.retiredSites().stream() : Stream.empty();
        return Stream.concat(Stream.of(settings.site()), inherited)
                .map(cluster.sites()::indexOf)
                .filter(it -> it >= 0)
                .toList();
    }

    private CompletableFuture<?> count() {
        return isCounter()
                ? store.ballots()
                        .cluster()
                        .thenCompose(cluster -> Async.map(sitesToSeeTo(cluster), counts::advance))
                        .thenRun(sweeping::hurry)
                : Async.done();
    }

    /** It only begins the work, so that a group or table which is slow or has much to do holds up no other. */
    private CompletableFuture<?> sweep() {
        sweeps++;
        // A round would do it too, but at the cost of its own reservation.
        if (isCounter()) {
            Async.detach(reported(rounds.reopenAfterLosses()));
        }
        return counts.now().thenAcceptBoth(store.directory().groupIds(ports.metadata()::poll), (now, groups) -> {
            close(counts.closableAt(now.of(now.cluster().ownSite())));
            for (int site : sitesToSeeTo(now.cluster())) {
                for (long group : groups) {
                    Work work = new Work(site, group);
                    if (membership.owns("expiry " + group) && asking.add(work)) {
                        Async.detach(reported(
                                        Async.call(() -> sweep(work, new Amendments.Deadline(site, now.of(site)))))
                                .thenRun(() -> asking.remove(work)));
                    }
                }
            }
        });
    }

    private CompletableFuture<?> sweep(Work work, Amendments.Deadline passed) {
        return store.directory()
                .usedBy(work.group, settings.site())
                .thenCompose(holders -> dueShards(holders, 0, passed))
                .thenAccept(due -> due.body().shards().stream()
                        .collect(
                                Collectors.groupingBy(DeadlineCalls.DueShard::table, TreeMap::new, Collectors.toList()))
                        .forEach((table, shards) -> sweepUnlessUnderWay(work, table, shards, due.from(), passed)));
    }

    private void sweepUnlessUnderWay(
            Work work, String table, List<DeadlineCalls.DueShard> shards, Holder holder, Amendments.Deadline passed) {
        Sweeps ofTable = byTable.computeIfAbsent(
                table, first -> new Sweeps(new HashSet<>(), new ConcurrencyLimiter(() -> ROUNDS_AT_ONCE)));
        if (ofTable.underWay.add(work)) {
            Sweep sweep = new Sweep(
                    holder,
                    passed,
                    pages.computeIfAbsent(work, first -> new ConcurrencyLimiter(() -> PAGES_AT_ONCE)),
                    ofTable.turns,
                    new HashMap<>());
            Async.detach(reported(Async.forEach(shards, PAGES_OF_A_TABLE, shard -> reported(expire(sweep, shard))))
                    .thenRun(() -> {
                        ofTable.underWay.remove(work);
                        if (ofTable.underWay.isEmpty()) {
                            byTable.remove(table);
                        }
                    }));
        }
    }

    private void close(long epoch) {
        if (epoch > closed && isCounter() && !isClosing) {
            isClosing = true;
            Async.detach(
                    reported(rounds.close(epoch).thenRun(() -> closed = epoch)).thenRun(() -> isClosing = false));
        }
    }

    private <Q extends Record, A extends Record> CompletableFuture<Answer<A>> call(
            Holder holder, Call<Q, A> call, Q request) {
        return store.quorums()
                .peers()
                .call(holder, call, request, store.limits().callTimeout());
    }

    private CompletableFuture<Answer<DeadlineCalls.DueShards>> dueShards(
            List<Holder> holders, int failures, Amendments.Deadline passed) {
        Holder holder = holders.get(Math.floorMod(sweeps + failures, holders.size()));
        return call(holder, DeadlineCalls.SHARDS, new DeadlineCalls.AskShards(passed.site(), passed.count()))
                .exceptionallyCompose(failure -> {
                    store.directory().doubt(holder.id().group());
                    return failures + 1 < holders.size()
                            ? dueShards(holders, failures + 1, passed)
                            : failedFuture(failure);
                });
    }

    private CompletableFuture<?> expire(Sweep sweep, DeadlineCalls.DueShard due) {
        List<Expiring> next = new ArrayList<>(List.of(Expiring.first(sweep.passed.site())));
        return Async.repeatWhile(() -> sweeping.isStarted() && !next.isEmpty(), () -> {
            Expiring from = next.remove(0);
            return sweep.pages.pass(() -> expirePage(sweep, due, from)).thenAccept(it -> it.ifPresent(next::add));
        });
    }

    /** Gives where to go on. A copy that is only retained keeps its documents. If it comes back, it is given their markers. */
    private CompletableFuture<Optional<Expiring>> expirePage(Sweep sweep, DeadlineCalls.DueShard due, Expiring from) {
        return views.hold(TableRef.named(due.table())).thenCompose(held -> {
            if (held.view().live().stream()
                    .noneMatch(it -> it.id().equals(due.shard().storage()))) {
                return CompletableFuture.completedFuture(Optional.empty());
            }
            TableRef table = TableRef.of(due.table(), held.view().incarnation());
            Function<Key, Route> routeOf = key -> Route.of(table, held.view(), key);
            return call(
                            sweep.holder,
                            DeadlineCalls.KEYS,
                            new DeadlineCalls.AskKeys(due.shard(), from, sweep.passed.count()))
                    .thenCompose(page -> {
                        List<Key> keys = page.body().keys();
                        boolean goesOn = keys.isEmpty()
                                || keys.stream().anyMatch(key -> isOpen(routeOf.apply(key), sweep.wasted));
                        return forEach(
                                        sweep,
                                        page.body(),
                                        key -> expire(routeOf.apply(key), key, sweep.passed, sweep.wasted))
                                .thenApply(done -> page.body().next().filter(any -> goesOn));
                    });
        });
    }

    private CompletableFuture<Void> forEach(
            Sweep sweep, DeadlineCalls.DueKeys due, Function<Key, CompletableFuture<Void>> round) {
        return Async.forEach(
                IntStream.range(0, due.keys().size()).boxed().toList(),
                ROUNDS_AT_ONCE,
                i -> sweep.turns.pass(() -> rooms.ceilingEntry(due.bytes().get(i))
                        .getValue()
                        .pass(() -> round.apply(due.keys().get(i)))));
    }

    private static boolean isOpen(Route route, Map<Route, Long> wasted) {
        return wasted.getOrDefault(route, 0L) < MOST_WASTED.toNanos();
    }

    /** One key that fails must not keep later ones from expiring, nor may a silent group's rounds each hold a turn until they time out. */
    private CompletableFuture<Void> expire(Route route, Key key, Amendments.Deadline passed, Map<Route, Long> wasted) {
        if (!isOpen(route, wasted)) {
            return Async.done();
        }
        long began = ports.loop().nanos();
        return reported(rounds.expire(route.table, key, passed).whenComplete((expired, failure) -> {
            if (failure != null && !(Async.cause(failure) instanceof CorruptRow)) {
                wasted.merge(route, ports.loop().nanos() - began, Long::sum);
            }
        }));
    }

    /** The next sweep tries again. A refusal means that the table has gone. */
    private CompletableFuture<Void> reported(CompletableFuture<?> work) {
        return work.handle((done, failure) -> {
            if (failure != null && !(Async.cause(failure) instanceof RequestRefused)) {
                PeriodicTask.reportIfBug(ports, "expiry", failure);
            }
            return null;
        });
    }
}
