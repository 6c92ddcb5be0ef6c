package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.port.Overloaded;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Answer;
import dev.decant.store.call.LogCalls;
import dev.decant.store.format.LogVector;
import dev.decant.store.quorum.GroupLogs;
import dev.decant.store.quorum.QuietGroups;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One call for a feed's changes. It reads the groups that are due until it has some, and waits while none is. Before it answers that
 * there are none, it makes sure of that in every group.
 */
final class FeedRead {
    private static final int GROUPS_AT_ONCE = 16;

    /** So many are asked at once whether they have anything at all. That takes one call to each of their nodes. */
    private static final int GLANCES_AT_ONCE = 4096;

    /** Bounds the size of an ack. */
    private static final int GROUPS_WITH_CHANGES = 48;

    /** So does this, on the storages that one group passes over, and on those of all groups in an ack. */
    private static final int MOST_LAGS = 1024;

    /** After its patience, a call goes on for so long through entries that give no change, such as those of other tables. */
    private static final Duration OVERTIME = Duration.ofSeconds(5);

    /** Between looks that find nothing. Other tables' writes would else wake it at every sync. */
    private static final Duration REST = Duration.ofMillis(40);

    private static final Duration REST_AFTER_FAILURE = Duration.ofMillis(500);

    /** It then asks whether it is still wanted. */
    private static final Duration LONGEST_SLEEP = Duration.ofSeconds(1);

    record Parts(
            ProtocolLoop loop,
            GroupLogs logs,
            QuietGroups quiet,
            ChangeReader changes,
            FeedStore store,
            FeedTurns turns,
            Set<Long> silent,
            LongFunction<CompletableFuture<Boolean>> isUnused) {}

    private static final class Cursor {
        final FeedPosition stored;
        FeedPosition position;
        boolean hasChanges;
        boolean isWatched;

        /** Whether it has been asked if it has anything, since the call began or began to make sure. */
        boolean hasHadGlance;

        /** Whether some storage among the stuck ones only waits for the ack of another copy's entries. */
        boolean hasPutOff;

        /** The storages that it does without until it has rested. */
        final Set<String> stuck = new HashSet<>();

        /** Lagging storages that have come to the end of a replica's log, while it still reads for others. */
        final Set<String> served = new HashSet<>();

        /** Once it is being made sure of: all that this site had acknowledged. */
        @Nullable
        LogVector goal;

        @Nullable
        Throwable failure;

        Cursor(FeedPosition stored) {
            this.stored = stored;
            this.position = stored;
        }

        void pass(LogVector quietUpTo) {
            position = position.raise(quietUpTo, position.seat());
        }

        Map<String, LogVector> toCatchUp() {
            Map<String, LogVector> lagging = position.lagging();
            lagging.keySet().removeIf(it -> stuck.contains(it) || served.contains(it));
            return lagging;
        }
    }

    private final Parts parts;
    private final Feed feed;
    private final FeedQuery query;
    private final List<Cursor> cursors = new ArrayList<>();
    private final Set<Cursor> due = new LinkedHashSet<>();
    private final GatheredChanges gathered = new GatheredChanges();
    private final long deadline;
    private CompletableFuture<Void> woken = Async.done();
    private boolean isMakingSure;
    private boolean hasAnyFailed;
    private boolean hasRead;

    /** Whether it begins beyond what has been acknowledged. It must then store no position, or those changes would never come again. */
    private final boolean isAhead;

    /** A feed whose positions cannot be stored falls behind the logs, so it must not be told that it has caught up. */
    private boolean hasSaved;

    FeedRead(Parts parts, Feed feed, FeedQuery query, List<FeedPosition> positions, boolean isAhead) {
        this.isAhead = isAhead;
        this.parts = parts;
        this.feed = feed;
        this.query = query;
        this.deadline = parts.loop.nanos() + query.patience().toNanos();
        positions.forEach(it -> cursors.add(new Cursor(it)));
        // So that a group with a backlog cannot keep the others out of every answer.
        Collections.rotate(cursors, parts.loop.random().nextInt(Integer.MAX_VALUE));
        cursors.stream()
                .filter(it -> !parts.quiet.seemsQuiet(it.stored.group(), it.stored.vector(), query.scope()))
                .forEach(due::add);
    }

    CompletableFuture<FeedPage> run(BooleanSupplier isWanted) {
        return Async.repeatWhile(
                        () -> gathered.isEmpty()
                                && !isCaughtUp()
                                && nanosLeft() > -overtimeNanos()
                                && isWanted.getAsBoolean(),
                        this::step)
                .thenCompose(ended -> savePassedOver())
                .thenCompose(saved -> passOverUnused())
                .thenCompose(passed -> answer());
    }

    /** A group that never voted may use all of it up with one timeout, in every call. */
    private long overtimeNanos() {
        return OVERTIME.toNanos() * (hasAnyFailed ? 2 : 1);
    }

    private long nanosLeft() {
        return deadline - parts.loop.nanos();
    }

    private boolean isCaughtUp() {
        return isMakingSure && due.isEmpty();
    }

    private CompletableFuture<?> step() {
        if (!due.isEmpty()) {
            return Async.forEach(
                            due.stream()
                                    .filter(this::isSilent)
                                    .limit(GROUPS_AT_ONCE)
                                    .toList(),
                            GROUPS_AT_ONCE,
                            this::probe)
                    .thenCompose(probed -> parts.turns.pass(
                            query.reader(), nanosLeft(), () -> query.work().inRoom(this::gather)));
        }
        if (nanosLeft() > 0) {
            return awaitEntries();
        }
        isMakingSure = true;
        cursors.stream().filter(it -> it.failure == null).forEach(due::add);
        cursors.forEach(it -> it.hasHadGlance = false);
        return Async.done();
    }

    private boolean isSilent(Cursor cursor) {
        return parts.silent.contains(cursor.stored.group());
    }

    /** Without a turn, or the calls that wait for one silent group would hold those of all feeds. */
    private CompletableFuture<?> probe(Cursor cursor) {
        return parts.logs
                .entries(
                        cursor.stored.group(),
                        cursor.position.seat(),
                        new LogCalls.AskEntries(cursor.position.vector(), query.scope(), 1))
                .thenRun(() -> parts.silent.remove(cursor.stored.group()))
                .exceptionallyCompose(failure -> {
                    due.remove(cursor);
                    return failed(cursor, failure);
                });
    }

    private CompletableFuture<Void> failed(Cursor cursor, Throwable failure) {
        cursor.failure = Async.cause(failure);
        hasAnyFailed = true;
        return cursor.failure instanceof RequestRefused ? failedFuture(failure) : Async.done();
    }

    /** Once it has a change it keeps its turn, and fills the answer. */
    private CompletableFuture<Void> gather() {
        int[] roundsLeft = {GROUPS_AT_ONCE};
        return passQuietGroups()
                .thenCompose(passed -> readSome())
                .thenCompose(read -> Async.repeatWhile(
                        () -> !gathered.isEmpty() && hasRoom() && !due.isEmpty() && roundsLeft[0]-- > 0,
                        this::readSome))
                .thenRun(this::takeRoom);
    }

    /** Before the turn ends, which has bounded the changes so far. The call may yet wait long for the catalog. */
    private void takeRoom() {
        if (!gathered.isEmpty() && !query.room().test(gathered.weight())) {
            gathered.take();
            throw new Overloaded("answers of feeds");
        }
    }

    /** Not before the first groups have been read: a busy feed fills its answer from those, and need not ask the others at all. */
    private CompletableFuture<?> passQuietGroups() {
        boolean isWorthIt =
                isMakingSure ? Safeguard.FEED_COVERS_QUORUM.holds() : hasRead && due.size() > GROUPS_AT_ONCE;
        hasRead = true;
        List<Cursor> some = due.stream()
                .filter(it -> isWorthIt && !it.hasHadGlance && it.stuck.isEmpty() && !isSilent(it))
                .limit(GLANCES_AT_ONCE)
                .toList();
        return Async.map(some, cursor -> {
            FeedPosition at = cursor.position;
            cursor.hasHadGlance = true;
            return (isMakingSure
                            ? parts.quiet.makeSure(at.group(), at.vector(), query.scope())
                            : parts.quiet.glance(at.group(), at.seat(), at.vector(), query.scope()))
                    .thenAccept(quiet -> quiet.ifPresent(reached -> {
                        cursor.pass(reached);
                        cursor.failure = null;
                        due.remove(cursor);
                    }));
        });
    }

    private boolean hasRoom() {
        return gathered.size() < query.limit()
                && !gathered.isFull()
                && cursors.stream().filter(it -> it.hasChanges).count() < GROUPS_WITH_CHANGES;
    }

    private CompletableFuture<?> readSome() {
        int wanted = query.limit() - gathered.size();
        List<Cursor> some =
                due.stream().filter(it -> !isSilent(it)).limit(GROUPS_AT_ONCE).toList();
        some.forEach(due::remove);
        return Async.map(some, cursor -> read(cursor, (wanted + some.size() - 1) / some.size()));
    }

    /** A group that fails holds up no other. Only a feed that has expired fails the whole call. */
    private CompletableFuture<Void> read(Cursor cursor, int limit) {
        cursor.failure = cursor.stuck.isEmpty() ? null : cursor.failure;
        return parts.changes
                .failing()
                .among(cursor.stored.group(), cursor.toCatchUp().keySet())
                .thenCompose(failing -> {
                    failing.forEach((storage, failure) -> {
                        cursor.stuck.add(storage);
                        cursor.failure = failure;
                    });
                    // By chance, so that a storage which keeps failing cannot keep another from its turn.
                    List<LogVector> starts = List.copyOf(cursor.toCatchUp().values());
                    return read(
                            cursor,
                            starts.isEmpty()
                                    ? cursor.position.furthest()
                                    : starts.get(parts.loop.random().nextInt(starts.size())),
                            limit);
                });
    }

    private CompletableFuture<Void> read(Cursor cursor, LogVector since, int limit) {
        FeedPosition from = cursor.position;
        return goalOf(cursor)
                .thenCompose(seat ->
                        parts.logs.entries(from.group(), seat, new LogCalls.AskEntries(since, query.scope(), limit)))
                .whenComplete((page, failure) -> {
                    if (failure != null) {
                        parts.silent.add(from.group());
                    }
                })
                .thenCompose(page -> page.body().isTooLate() ? failedFuture(expired(feed)) : take(cursor, since, page))
                .exceptionallyCompose(failure -> failed(cursor, failure));
    }

    /** Gives the seat to read. */
    private CompletableFuture<Integer> goalOf(Cursor cursor) {
        if (!isMakingSure || cursor.goal != null) {
            return completedFuture(cursor.position.seat());
        }
        return parts.logs
                .present(cursor.position.group(), cursor.position.seat())
                .thenApply(marks -> {
                    cursor.goal = marks.body().vector();
                    return marks.from().seat();
                });
    }

    private CompletableFuture<Void> take(Cursor cursor, LogVector since, Answer<LogCalls.Entries> page) {
        Progress progress = new Progress(cursor, since, page.from().seat());
        return parts.changes
                .read(page, feed, query.scope(), progress)
                .whenComplete((isWhole, failure) ->
                        progress.reach(failure == null && isWhole ? page.body().reached() : LogVector.EMPTY))
                .thenAccept(isWhole -> {
                    boolean isAtEnd = isWhole && !page.body().hasMore();
                    progress.lagging.keySet().stream()
                            .filter(it -> isAtEnd && !progress.held.contains(it))
                            .forEach(cursor.served::add);
                    if (!isAtEnd || !cursor.toCatchUp().isEmpty()) {
                        due.add(cursor);
                        return;
                    }
                    cursor.served.clear();
                    if (cursor.failure == null
                            && !cursor.hasPutOff
                            && cursor.goal != null
                            && !cursor.position.vector().covers(cursor.goal)) {
                        throw new Unavailable(page.from() + " is catching up, and its neighbours do not answer");
                    }
                });
    }

    private int lagsOfAckWith(Cursor cursor) {
        return cursors.stream()
                .filter(it -> it.hasChanges || it.equals(cursor))
                .mapToInt(it -> Math.max(it.position.lags().size(), it.stuck.size()))
                .sum();
    }

    /** Moves a cursor through one page. */
    private final class Progress implements ChangeReader.Taker {
        final Cursor cursor;
        final int seat;
        final Map<String, LogVector> lagging;
        final LogVector furthest;

        /** The storages that stay where they are: they cannot be read, or stand before the page. */
        final Set<String> held;

        LogVector taken = LogVector.EMPTY;

        Progress(Cursor cursor, LogVector since, int seat) {
            this.cursor = cursor;
            this.seat = seat;
            this.lagging = cursor.position.lagging();
            this.furthest = cursor.position.furthest();
            this.held = new HashSet<>(cursor.stuck);
            lagging.entrySet().stream()
                    .filter(it -> !it.getValue().covers(since))
                    .forEach(it -> held.add(it.getKey()));
        }

        void reach(LogVector read) {
            cursor.position = cursor.position.raise(taken.raise(read), seat, held);
            taken = LogVector.EMPTY;
        }

        boolean fitsInAck() {
            return cursor.hasChanges || gathered.isEmpty() || lagsOfAckWith(cursor) <= MOST_LAGS;
        }

        @Override
        public boolean take(LogVector entry, Optional<FeedPage.Changed> change) {
            if (change.isPresent() && !(fitsInAck() && gathered.add(change.get(), query.limit()))) {
                return false;
            }
            cursor.hasChanges |= change.isPresent();
            taken = taken.raise(entry);
            return true;
        }

        @Override
        public boolean wants(LogVector entry, String storage) {
            return !held.contains(storage)
                    && !lagging.getOrDefault(storage, furthest).covers(entry);
        }

        @Override
        public boolean putsOff(String storage) {
            // Half of the room for lags is left to storages that cannot be read.
            if (lagsOfAckWith(cursor) >= MOST_LAGS / 2) {
                return false;
            }
            reach(LogVector.EMPTY);
            cursor.stuck.add(storage);
            cursor.hasPutOff = true;
            held.add(storage);
            return true;
        }

        /** The other lags then wait too, as each might take a timeout. */
        @Override
        public boolean passesOver(String storage, Throwable failure) {
            reach(LogVector.EMPTY);
            cursor.stuck.addAll(lagging.keySet());
            cursor.failure = failure;
            hasAnyFailed = true;
            if (failure instanceof RequestRefused
                    || (lagsOfAckWith(cursor) >= MOST_LAGS && !cursor.stuck.contains(storage))) {
                return false;
            }
            cursor.stuck.add(storage);
            held.add(storage);
            return true;
        }
    }

    static RequestRefused expired(Feed feed) {
        return new RequestRefused(
                RequestRefused.Kind.GONE,
                "feed-expired",
                "the logs no longer reach back to where feed " + feed.name()
                        + " stands: delete it, create it again, and scan its tables");
    }

    private CompletableFuture<Void> awaitEntries() {
        CompletableFuture<Void> next = new CompletableFuture<>();
        woken = next;
        parts.loop.after(Duration.ofNanos(Math.min(nanosLeft(), LONGEST_SLEEP.toNanos())), () -> next.complete(null));
        cursors.stream().filter(it -> !it.isWatched).forEach(this::watch);
        return CompletableFuture.allOf(next, Async.sleep(parts.loop, REST));
    }

    private void watch(Cursor cursor) {
        FeedPosition at = cursor.position;
        cursor.isWatched = true;
        CompletableFuture<Optional<LogVector>> ended = cursor.failure == null && !cursor.hasPutOff
                ? parts.quiet.watch(at.group(), at.seat(), at.vector(), query.scope())
                : Async.sleep(parts.loop, REST_AFTER_FAILURE).thenApply(rested -> Optional.empty());
        Async.detach(ended.thenAccept(quiet -> {
            cursor.isWatched = false;
            if (nanosLeft() > 0) {
                quiet.ifPresentOrElse(cursor::pass, () -> {
                    cursor.stuck.clear();
                    cursor.served.clear();
                    cursor.hasPutOff = false;
                    due.add(cursor);
                });
                woken.complete(null);
            }
        }));
    }

    /** Nobody acknowledges an empty answer, and a feed of quiet tables must not fall behind the writes of others. */
    private CompletableFuture<Void> savePassedOver() {
        return isAhead
                ? Async.done()
                : Async.bestEffort(parts.store
                        .save(ackOf(it -> !it.hasChanges && !it.stored.covers(it.position)))
                        .thenRun(() -> hasSaved = true));
    }

    /** It stops at the first group that is in use, as one failure is enough to fail an empty answer. */
    private CompletableFuture<Void> passOverUnused() {
        Iterator<Cursor> failed =
                cursors.stream().filter(it -> it.failure != null).toList().iterator();
        boolean[] goesOn = {gathered.isEmpty()};
        return Async.repeatWhile(() -> goesOn[0] && failed.hasNext(), () -> {
            Cursor cursor = failed.next();
            return parts.isUnused.apply(cursor.stored.group()).thenAccept(isUnused -> {
                goesOn[0] = isUnused;
                cursor.failure = isUnused ? null : cursor.failure;
            });
        });
    }

    private CompletableFuture<FeedPage> answer() {
        Optional<Throwable> failure =
                cursors.stream().flatMap(it -> Stream.ofNullable(it.failure)).findFirst();
        boolean isEmpty = gathered.isEmpty();
        boolean isLevel =
                isEmpty && isCaughtUp() && hasSaved && cursors.stream().noneMatch(it -> it.hasPutOff);
        boolean hasMore = !isEmpty && !due.isEmpty();
        return isEmpty && failure.isPresent()
                ? failedFuture(failure.get())
                : completedFuture(new FeedPage(gathered.take(), ackOf(it -> it.hasChanges), isLevel, hasMore));
    }

    private FeedAck ackOf(Predicate<Cursor> which) {
        return new FeedAck(
                feed.id(),
                query.scope(),
                cursors.stream().filter(which).map(it -> it.position).toList());
    }
}
