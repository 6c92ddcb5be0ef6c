package dev.decant.sim.check;

import static java.util.Objects.requireNonNull;

import dev.decant.operations.feeds.FeedPage;
import dev.decant.operations.feeds.FeedQuery;
import dev.decant.operations.role.ServerRole;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.KeyPage;
import dev.decant.protocol.row.KeySpan;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.row.Version;
import dev.decant.protocol.support.Async;
import dev.decant.sim.SimulatedProcess;
import dev.decant.sim.World;
import dev.decant.sim.nodes.Trio;
import dev.decant.sim.nodes.Trios;
import dev.decant.store.format.Group;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * Reads one site's feed, and holds it to its promises. Each change is a read like any other. Once the feed says that it has caught up,
 * it has reported all that its site had acknowledged. In the end it has reported the last state of every key that any site wrote since it began.
 */
public final class FeedConsumer {
    static final String FEED_CHECKED = "feed-checked";
    private static final String NAME = "f";

    private record Place(TableRef table, Key key) {}

    private final InvariantChecker checker;
    private final World world;
    private final int site;
    private final String prefix;
    private final List<String> tables;
    private final Map<Place, Version> reported = new HashMap<>();

    /** By table. Empty while there is no feed. */
    private final Map<String, History.Start> createdAt = new TreeMap<>();

    /** Of the present feed alone. It owes all that has become of these keys since, also by patches and expiries. */
    private final Map<Place, Row> lastChanges = new HashMap<>();

    /** By a feed's id, when it was last known to be behind in nothing. */
    private final Map<Long, Long> lastCurrent = new HashMap<>();

    private final FeedExpiry expiry;
    private long id;
    private boolean hasLostCatalog;

    public FeedConsumer(InvariantChecker checker, int site, String prefix, List<String> tables) {
        this.checker = checker;
        this.world = checker.deployment().world();
        this.site = site;
        this.prefix = prefix;
        this.tables = tables.stream().filter(it -> it.startsWith(prefix)).toList();
        this.expiry = new FeedExpiry(checker, site, this.tables);
        world.nodes().trios().listen(new Trios.Listener() {
            @Override
            public void isBeyondTheLimit(Trio trio) {
                hasLostCatalog |= trio.site() == site && Group.isCatalog(trio.group());
            }
        });
    }

    public boolean hasFeed() {
        return !createdAt.isEmpty();
    }

    public CompletableFuture<Void> create() {
        return anyServer().ask(role -> role.feeds().create(NAME, prefix)).thenAccept(feed -> {
            if (!hasFeed()) {
                id = feed.id();
                lastChanges.clear();
                createdAt.putAll(now());
            }
        });
    }

    public CompletableFuture<Void> delete() {
        createdAt.clear();
        return anyServer().ask(role -> role.feeds().delete(NAME, any -> true));
    }

    public CompletableFuture<FeedPage> read(int segment, int segments, int limit, Duration wait) {
        SimulatedProcess<ServerRole> server = anyServer();
        Map<String, History.Start> began = now();
        Map<String, History.Start> since = new TreeMap<>(createdAt);
        // A call that waits at a paused server may be answered by a later feed of the name, which began later.
        long sinceOf = id;
        FeedQuery query = new FeedQuery(NAME, prefix, segment, segments, limit, wait);
        long beganAt = world.timeline().now();
        Map<Long, Long> currentAt = new HashMap<>(lastCurrent);
        long[] asked = {0};
        return server.ask(role -> role.feeds().find(NAME).thenCompose(feed -> {
                    asked[0] = feed.id();
                    return role.feeds().read(feed, query, () -> true);
                }))
                .whenComplete((page, failure) -> world.check(() -> {
                    world.trace().note(server, () -> "    feed -> " + (failure == null ? page : failure.getMessage()));
                    if (failure instanceof RequestRefused refusal) {
                        refused(
                                refusal,
                                currentAt.getOrDefault(asked[0], 0L),
                                !since.isEmpty() && since.equals(createdAt));
                    } else if (failure == null) {
                        page.changes().forEach(change -> take(change, began));
                        // A creation that had failed may land late. To the consumer, the feed is still the same.
                        if (page.ack().feed() == id || (!since.isEmpty() && since.equals(createdAt))) {
                            page.changes()
                                    .forEach(it -> lastChanges.merge(
                                            new Place(it.table(), it.row().key()), it.row(), Row::merge));
                        }
                        if (page.isCaughtUp() && segments == 1) {
                            lastCurrent.merge(page.ack().feed(), beganAt, Math::max);
                        }
                        if (page.isCaughtUp() && segments == 1 && page.ack().feed() == sinceOf) {
                            since.forEach((table, start) ->
                                    expectAcknowledged(table, start, requireNonNull(began.get(table))));
                        }
                    }
                }));
    }

    public CompletableFuture<Void> acknowledge(FeedPage page) {
        return anyServer()
                .ask(role ->
                        role.feeds().find(NAME).thenCompose(feed -> role.feeds().acknowledge(feed, page.ack())));
    }

    /** Reads and acknowledges until the feed has caught up, and gives each key's last change. */
    public CompletableFuture<Collection<Row>> drain() {
        Map<Key, Row> rows = new TreeMap<>();
        boolean[] isCaughtUp = {false};
        return Async.repeatWhile(
                        () -> !isCaughtUp[0],
                        () -> read(0, 1, 1000, Duration.ZERO).thenCompose(page -> {
                            isCaughtUp[0] = page.isCaughtUp();
                            page.changes().forEach(it -> rows.merge(it.row().key(), it.row(), Row::merge));
                            return acknowledge(page);
                        }))
                .thenApply(ended -> rows.values());
    }

    /** Once all has come to rest. A write that failed and landed all the same counts too. */
    public void expectAll(RecoveryChecks ending, Map<String, Optional<Storage>> primaries) {
        if (!hasFeed()
                || !checker.deployment().remainingSites().contains(world.sites().get(site))) {
            return;
        }
        ending.eventually(
                "feed",
                () -> world.await(drain().handle((rows, failure) -> failure == null || !hasFeed()
                        ? ""
                        : "a feed says: " + Async.cause(failure).getMessage())));
        createdAt.forEach((table, since) -> primaries
                .getOrDefault(table, Optional.empty())
                .ifPresent(primary -> {
                    Set<Version> recent = checker.history(table).versionsSince(since);
                    for (Row row : world.backend().visible(site, primary)) {
                        Place place = new Place(
                                TableRef.of(table, checker.ownerOf(primary).incarnation()), row.key());
                        if (recent.contains(row.version())) {
                            expect(place, row.version());
                        } else if (lastChanges.containsKey(place)) {
                            expect(
                                    lastChanges.get(place).shownVersion().covers(row.shownVersion()),
                                    place,
                                    row.version(),
                                    row.shownVersion());
                        }
                    }
                }));
    }

    /** At the very end. A feed that has expired or was lost is made anew, and must then catch up. */
    public void expectService() {
        if (!hasFeed()
                && checker.deployment().remainingSites().contains(world.sites().get(site))) {
            world.await(Async.ended(delete())
                            .thenCompose(gone -> create())
                            .thenCompose(made -> drain())
                            .handle((rows, failure) -> Optional.ofNullable(failure)))
                    .ifPresent(failure -> {
                        throw new Violation("feed", "after the recovery, a new feed says: %s", Async.cause(failure));
                    });
        }
    }

    /** A feed is lost with all disks of its site's catalog, and in no other way. */
    private void refused(RequestRefused refusal, long currentAt, boolean wasThere) {
        if (refusal.kind() == RequestRefused.Kind.GONE) {
            expiry.requireCause(currentAt);
        } else if (wasThere && !hasLostCatalog && !world.backend().isFenced(site)) {
            throw new Violation(
                    "feed", "the feed of %s is refused: %s", world.sites().get(site), refusal);
        }
        createdAt.clear();
    }

    private void take(FeedPage.Changed change, Map<String, History.Start> began) {
        Row row = change.row();
        if (change.table().name().startsWith(prefix)
                && checker.history(change.table().name()).isRestored()) {
            // Its rows are held to its point by a scan.
            return;
        }
        History.Start start = began.get(change.table().name());
        if (start == null) {
            throw new Violation("feed", "a feed of %s* has reported %s", prefix, change);
        }
        KeySpan span = new KeySpan(row.key(), KeySpan.ALL.cutAfter(row.key()));
        checker.history(change.table().name())
                .exported(
                        start,
                        change.table().incarnation().orElseThrow(),
                        span,
                        new KeyPage(row.isDeletion() ? List.of() : List.of(row), span.to()));
        reported.merge(
                new Place(change.table(), row.key()), row.version(), BinaryOperator.maxBy(Comparator.naturalOrder()));
    }

    private void expectAcknowledged(String table, History.Start since, History.Start until) {
        History history = checker.history(table);
        int incarnation = history.lastingIncarnation();
        history.acknowledgedBetween(since, until, incarnation)
                .forEach((key, version) -> expect(new Place(TableRef.of(table, incarnation), key), version));
    }

    private void expect(Place place, Version version) {
        expect(reported.getOrDefault(place, VersionFloors.NOTHING).compareTo(version) >= 0, place, version, version);
    }

    /** Where the site has lost more disks with the write than a group survives, their logs have gone too. */
    private void expect(boolean isReported, Place place, Version write, Object version) {
        TableRef table = place.table;
        if (isReported) {
            checker.paths().merge(FEED_CHECKED, 1L, Long::sum);
        } else if (checker.excuses().lossesOf(table.name(), place.key, write).noneMatch(it -> it.site() == site)
                && !world.backend().isAbandoned(site)) {
            throw new Violation(
                    "feed",
                    "the feed of %s has caught up without reporting %s/%s at %s",
                    world.sites().get(site),
                    table.name(),
                    place.key.text(),
                    version);
        }
    }

    private Map<String, History.Start> now() {
        Map<String, History.Start> starts = new TreeMap<>();
        tables.forEach(table -> starts.put(table, checker.history(table).start(site)));
        return starts;
    }

    private SimulatedProcess<ServerRole> anyServer() {
        return world.random().pick(checker.deployment().serversOf(site));
    }
}
