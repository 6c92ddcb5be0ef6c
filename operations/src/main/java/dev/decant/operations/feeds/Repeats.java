package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.protocol.catalog.Catalog;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.catalog.TableView;
import dev.decant.protocol.level.FormatLevel;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.row.RowHead;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Shard;
import dev.decant.store.quorum.GroupLogs;
import dev.decant.store.quorum.Quorums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a feed from reporting a write once for each copy of a moving table. Both copies log it, and the two entries are <em>twins</em>.
 *
 * <p>An entry is left out only if its twin has been acknowledged. So nothing rests on a log that has yet to be read, and two entries can
 * never each be left out for the other. While neither is acknowledged, the entry of the latest order's target waits. In any doubt, and
 * after any failure, the entry is reported.
 */
final class Repeats {
    /** An entry whose write is older waits no longer for its twin, whose segment may have no reader. */
    private static final Duration LONGEST_WAIT = Duration.ofMinutes(2);

    /** While writes go to both copies, one that is younger may have yet to reach the replica that is asked for its twin. */
    private static final Duration ON_ITS_WAY = Duration.ofSeconds(2);

    /** A page is not held up for longer by the other copy. One that has been that slow is left alone for a while. */
    private static final Duration PATIENCE = Duration.ofSeconds(1);

    private static final Duration REST_AFTER_SILENCE = Duration.ofSeconds(30);

    /** For clocks and writes under way: so long after a switch, the old copy has surely had its last twin. */
    private static final Duration AFTER_SWITCH = Duration.ofSeconds(10);

    private static final int SHARDS_AT_ONCE = 16;

    /**
     * @param given their twins have been acknowledged
     * @param waiting their twins are still to be acknowledged, and come first
     */
    record Verdict(Set<RowHead> given, Set<RowHead> waiting) {
        static final Verdict NONE = new Verdict(Set.of(), Set.of());
    }

    /** While the table has that view, only its primary logs writes after that time. */
    private record Settled(TableView view, long micros) {}

    private final ProtocolLoop loop;
    private final Quorums quorums;
    private final Catalog catalog;
    private final FeedStore store;
    private final GroupLogs logs;
    private final int mostTables;
    private final Map<TableRef, Settled> settled = new HashMap<>();
    private final Set<TableRef> resting = new HashSet<>();

    Repeats(Quorums quorums, Catalog catalog, FeedStore store, GroupLogs logs, int mostTables) {
        this.loop = quorums.loop();
        this.quorums = quorums;
        this.catalog = catalog;
        this.store = store;
        this.logs = logs;
        this.mostTables = mostTables;
    }

    /** It never fails. For a table that has one copy, or has only retained the other, it asks nobody. */
    CompletableFuture<Verdict> judge(
            Feed feed, String scope, TableRef table, TableView view, Shard shard, List<RowHead> heads) {
        List<RowHead> suspects =
                heads.stream().filter(it -> mayHaveTwin(table, view, shard, it)).toList();
        if (suspects.isEmpty() || resting.contains(table) || !quorums.level().hasReached(FormatLevel.V6)) {
            return completedFuture(Verdict.NONE);
        }
        CompletableFuture<Verdict> verdict = new CompletableFuture<>();
        Runnable giveUp = () -> {
            if (verdict.complete(Verdict.NONE) && resting.add(table)) {
                loop.after(REST_AFTER_SILENCE, () -> resting.remove(table));
            }
        };
        loop.after(PATIENCE, giveUp);
        Async.detach(Async.bestEffort(new Inquiry(feed, scope, table, shard)
                        .run(view, suspects)
                        .thenAccept(verdict::complete))
                .thenRun(() -> verdict.complete(Verdict.NONE)));
        return verdict;
    }

    private boolean mayHaveTwin(TableRef table, TableView view, Shard shard, RowHead head) {
        if (view.live().size() != 1 || !view.live().get(0).id().equals(shard.storage())) {
            return true;
        }
        Settled known = settled.get(table);
        return view.owed().isPresent()
                && (known == null || !known.view.equals(view) || head.greatestMicros() <= known.micros);
    }

    private String site() {
        return quorums.peers().site();
    }

    private CompletableFuture<Optional<TableIncarnation>> load(TableRef table) {
        return catalog.load(table.name()).thenApply(table::in);
    }

    /**
     * A copy that has expired may be sealed on some replica. That one logs entries without their rows, and a feed passes those without
     * having reported them.
     */
    private List<Storage> unsealedCopies(TableIncarnation table) {
        return table.storages(List.of(site())).stream()
                .filter(it -> !table.hasExpired(it))
                .toList();
    }

    private void noteIfSettled(TableRef table, TableView view, TableIncarnation now) {
        long micros = 0;
        for (OrderState order : now.orders()) {
            micros = Math.max(
                    micros,
                    order.confirmation(Step.PROMOTED, site())
                            .map(it -> it.micros() + AFTER_SWITCH.toNanos() / 1000)
                            .orElse(0L));
        }
        if (view.live().size() == 1 && micros != 0) {
            if (settled.size() >= mostTables) {
                settled.clear();
            }
            settled.put(table, new Settled(view, micros));
        }
    }

    /** About the entries of one shard in one page. */
    private final class Inquiry {
        final Feed feed;
        final String scope;
        final TableRef table;
        final Shard shard;
        final Map<String, List<RowHead>> givenByStorage = new TreeMap<>();
        final Set<RowHead> waiting = new HashSet<>();

        Inquiry(Feed feed, String scope, TableRef table, Shard shard) {
            this.feed = feed;
            this.scope = scope;
            this.table = table;
            this.shard = shard;
        }

        CompletableFuture<Verdict> run(TableView view, List<RowHead> heads) {
            return load(table).thenCompose(found -> {
                found.ifPresent(it -> noteIfSettled(table, view, it));
                Map<Shard, List<RowHead>> others = new TreeMap<>();
                for (Storage copy : found.map(Repeats.this::unsealedCopies).orElse(List.of())) {
                    if (!copy.id().equals(shard.storage())) {
                        heads.forEach(head -> others.computeIfAbsent(
                                        Shard.of(copy, head.key().hash()), first -> new ArrayList<>())
                                .add(head));
                    }
                }
                boolean comesSecond = found.flatMap(it -> it.top().order().target())
                        .filter(it -> it.id().equals(shard.storage()))
                        .isPresent();
                if (comesSecond && !others.isEmpty() && view.live().size() > 1) {
                    heads.stream().filter(it -> isYoungerThan(ON_ITS_WAY, it)).forEach(waiting::add);
                }
                return others.isEmpty()
                        ? completedFuture(Verdict.NONE)
                        : askAll(others, comesSecond).thenCompose(asked -> conclude());
            });
        }

        CompletableFuture<Void> askAll(Map<Shard, List<RowHead>> others, boolean comesSecond) {
            return positionIn(Group.CATALOG)
                    .thenCompose(marks -> Async.forEach(
                            List.copyOf(others.entrySet()),
                            SHARDS_AT_ONCE,
                            it -> ask(it.getKey(), since(FeedMarks.createdMicros(marks), it.getValue()), comesSecond)));
        }

        /**
         * A feed has passed all entries from before its creation, and has reported none of them. One from before format level 6 does not
         * know when that was, so it leaves nothing out.
         */
        List<RowHead> since(long createdMicros, List<RowHead> heads) {
            return heads.stream()
                    .filter(it -> createdMicros != 0 && it.greatestMicros() > createdMicros)
                    .toList();
        }

        CompletableFuture<FeedPosition> positionIn(long group) {
            return store.positions(feed.id(), scope, List.of(group)).thenApply(found -> found.get(0));
        }

        CompletableFuture<Void> ask(Shard other, List<RowHead> heads, boolean comesSecond) {
            if (heads.isEmpty()) {
                return Async.done();
            }
            return positionIn(other.group())
                    .thenCompose(
                            at -> logs.twins(at.seat(), new LogCalls.AskTwins(other, at.of(other.storage()), heads)))
                    .thenAccept(twins -> {
                        twins.passed()
                                .forEach(it -> givenByStorage
                                        .computeIfAbsent(other.storage(), first -> new ArrayList<>())
                                        .add(heads.get(it)));
                        twins.ahead().stream()
                                .map(heads::get)
                                .filter(it -> comesSecond && isYoungerThan(LONGEST_WAIT, it))
                                .forEach(waiting::add);
                    });
        }

        boolean isYoungerThan(Duration age, RowHead head) {
            return Math.abs(loop.wallMicros() - head.greatestMicros()) < age.toNanos() / 1000;
        }

        /**
         * The facts are read again after the positions, so they tell of all that held when the twins were passed. Up to a collection's
         * floor, a feed may have passed a twin whose row it was not allowed to add to the table.
         */
        CompletableFuture<Verdict> conclude() {
            Set<RowHead> given = new HashSet<>();
            return (givenByStorage.isEmpty() ? completedFuture(Optional.<TableIncarnation>empty()) : load(table))
                    .thenApply(found -> {
                        found.ifPresent(now -> {
                            long floor = now.viewIn(site()).markers().expired();
                            unsealedCopies(now).stream()
                                    .flatMap(it -> givenByStorage.getOrDefault(it.id(), List.of()).stream())
                                    .filter(it -> it.version().micros() > floor)
                                    .forEach(given::add);
                        });
                        return new Verdict(given, waiting);
                    });
        }
    }
}
