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
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A mover's part in time: it advances its site's count, closes the ballots' old epochs, and deletes the documents whose deadlines
 * have passed. The first site that remains does the first and the last for the retired sites too.
 */
public final class DocumentExpiry {
    private static final int ROUNDS_AT_ONCE = 256;
    private static final int SHARDS_AT_ONCE = 16;

    /** Once a route's failed rounds have held their turns for so long in all, it waits for the next sweep. */
    private static final Duration MOST_WASTED = Duration.ofSeconds(1);

    private record Work(int site, long group) {}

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

    private final Set<Work> underWay = new HashSet<>();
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

    /** It only begins the work, so that a group which is slow or has much to do holds up no other. */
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
                    if (membership.owns("expiry " + group) && underWay.add(work)) {
                        Async.detach(reported(
                                        Async.call(() -> sweep(group, new Amendments.Deadline(site, now.of(site)))))
                                .thenRun(() -> underWay.remove(work)));
                    }
                }
            }
        });
    }

    private CompletableFuture<?> sweep(long group, Amendments.Deadline passed) {
        Map<Route, Long> wasted = new HashMap<>();
        return store.directory()
                .usedBy(group, settings.site())
                .thenCompose(holders -> dueShards(holders, 0, passed))
                .thenCompose(due -> Async.forEach(
                        due.body().shards(),
                        SHARDS_AT_ONCE,
                        shard -> reported(expire(due.from(), shard, passed, wasted))));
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

    /** A copy that is only retained keeps its documents. If it comes back, it is given their markers. */
    private CompletableFuture<?> expire(
            Holder holder, DeadlineCalls.DueShard due, Amendments.Deadline passed, Map<Route, Long> wasted) {
        return views.hold(TableRef.named(due.table())).thenCompose(held -> {
            TableRef table = TableRef.of(due.table(), held.view().incarnation());
            boolean isLive = held.view().live().stream()
                    .anyMatch(it -> it.id().equals(due.shard().storage()));
            List<Expiring> next = new ArrayList<>(List.of(Expiring.first(passed.site())));
            return Async.repeatWhile(
                    () -> isLive && sweeping.isStarted() && !next.isEmpty(),
                    () -> call(
                                    holder,
                                    DeadlineCalls.KEYS,
                                    new DeadlineCalls.AskKeys(due.shard(), next.remove(0), passed.count()))
                            .thenCompose(page -> {
                                Function<Key, Route> routeOf = key -> Route.of(table, held.view(), key);
                                if (page.body().keys().isEmpty()
                                        || page.body().keys().stream()
                                                .anyMatch(key -> isOpen(routeOf.apply(key), wasted))) {
                                    page.body().next().ifPresent(next::add);
                                }
                                return forEach(page.body(), key -> expire(routeOf.apply(key), key, passed, wasted));
                            }));
        });
    }

    private CompletableFuture<Void> forEach(DeadlineCalls.DueKeys due, Function<Key, CompletableFuture<Void>> round) {
        return Async.forEach(
                IntStream.range(0, due.keys().size()).boxed().toList(),
                ROUNDS_AT_ONCE,
                i -> rooms.ceilingEntry(due.bytes().get(i))
                        .getValue()
                        .pass(() -> round.apply(due.keys().get(i))));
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
