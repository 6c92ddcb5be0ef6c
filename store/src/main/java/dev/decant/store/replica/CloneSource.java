package dev.decant.store.replica;

import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.support.Async;
import dev.decant.store.call.Handlers;
import dev.decant.store.replica.PeerCalls.ClonePage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Keeps a snapshot for each {@link Clone} that is being made of this replica, and gives it out page by page. */
final class CloneSource {
    private static final int MOST_CLONES = 4;
    /** A snapshot keeps purged rows on the disk, so it is closed once nobody has asked for this many timeouts. */
    private static final int IDLE_TIMEOUTS = 6;

    /** A long copy is worth more patience, as its node may only be restarting: as much as it has taken so far, up to this. */
    private static final Duration LONGEST_IDLE = Duration.ofMinutes(10);

    /** A page is at most so many times its usual size. */
    private static final int MOST_GROWTH = 16;

    private record Asked(PeerCalls.CloneCursor at, long nanos) {}

    private record Waiting(PeerCalls.CloneCursor at, CompletableFuture<ClonePage> page) {}

    private record Last(PeerCalls.CloneCursor at, ClonePage page) {}

    private static final class Session {
        final CompletableFuture<Snapshot> snapshot;
        final long begunAt;
        long askedAt;

        /** Kept beyond the snapshot, as its answer may be lost. */
        @Nullable
        Last last;

        /** A page that was waiting for the budget when it was last asked for. */
        @Nullable
        Waiting waiting;

        /** The page after the last one that was asked for. */
        @Nullable
        Waiting ahead;

        @Nullable
        Asked lastRead;

        Session(CompletableFuture<Snapshot> snapshot, long now) {
            this.snapshot = snapshot;
            this.begunAt = now;
            this.askedAt = now;
        }
    }

    private final Core core;
    private final Map<Long, Session> sessions = new LinkedHashMap<>();

    CloneSource(Core core) {
        this.core = core;
    }

    void serve(Handlers handlers) {
        handlers.on(PeerCalls.BEGIN_CLONE, (site, nothing) -> CompletableFuture.completedFuture(begin()));
        handlers.on(PeerCalls.CLONE, (site, at) -> page(at));
    }

    private PeerCalls.CloneCursor begin() {
        if (sessions.size() == MOST_CLONES) {
            end(sessions.keySet().iterator().next());
        }
        long id = core.loop().random().nextLong();
        sessions.put(id, new Session(core.snapshot(), core.nanos()));
        endOnceIdle(id);
        return new PeerCalls.CloneCursor(id, 0, Layout.FIRST);
    }

    private void endOnceIdle(long id) {
        Duration least = core.limits().callTimeout().multipliedBy(IDLE_TIMEOUTS);
        core.after(least, () -> {
            Session session = sessions.get(id);
            if (session != null
                    && core.nanos() - session.askedAt
                            < least.toNanos() + Math.min(LONGEST_IDLE.toNanos(), session.askedAt - session.begunAt)) {
                endOnceIdle(id);
            } else {
                end(id);
            }
        });
    }

    private void end(long id) {
        Optional.ofNullable(sessions.remove(id))
                .filter(it -> it.last == null)
                .ifPresent(it -> Async.detach(it.snapshot.thenAccept(Snapshot::close)));
    }

    private CompletableFuture<ClonePage> page(PeerCalls.CloneCursor at) {
        Session session = sessions.get(at.snapshot());
        if (session == null || at.column() < 0 || at.column() >= Clone.COLUMNS.size()) {
            throw new Unavailable("it no longer has the snapshot that was being copied");
        }
        session.askedAt = core.nanos();
        if (session.last != null) {
            // A disk that was put back asks for an earlier page, and would skip all that lies between.
            if (!isSamePlace(session.last.at, at)) {
                throw new Unavailable("it has closed the snapshot that was being copied");
            }
            return CompletableFuture.completedFuture(session.last.page);
        }
        return session.snapshot
                .thenCompose(
                        snapshot -> at.isPaced() ? readPaced(session, snapshot, at) : readNow(session, snapshot, at))
                .thenApply(page -> {
                    if (page.next().isEmpty() && session.last == null) {
                        session.last = new Last(at, page);
                        Async.detach(session.snapshot.thenAccept(Snapshot::close));
                    }
                    return page;
                });
    }

    /** A group is a voter short meanwhile, so the next page is read while this one travels. */
    private CompletableFuture<ClonePage> readNow(Session session, Snapshot snapshot, PeerCalls.CloneCursor at) {
        long bytes = bytesOfPage(session, at);
        Waiting ahead = session.ahead;
        session.ahead = null;
        CompletableFuture<ClonePage> page = ahead != null && isSamePlace(ahead.at, at)
                ? ahead.page
                : core.workers().now(() -> read(snapshot, at, bytes));
        return page.thenApply(read -> {
            read.next()
                    .filter(any -> session.last == null && sessions.containsValue(session))
                    .ifPresent(next -> {
                        CompletableFuture<ClonePage> following = core.workers().now(() -> read(snapshot, next, bytes));
                        session.ahead = new Waiting(next, following);
                        Async.detach(Async.bestEffort(following));
                    });
            return read;
        });
    }

    private CompletableFuture<ClonePage> readPaced(Session session, Snapshot snapshot, PeerCalls.CloneCursor at) {
        if (session.waiting == null || !isSamePlace(session.waiting.at, at)) {
            long bytes = bytesOfPage(session, at);
            session.waiting = new Waiting(at, core.workers().paced(WorkPriority.MOVE, () -> read(snapshot, at, bytes)));
        }
        return session.waiting.page.applyToEither(
                Async.sleep(core.loop(), core.limits().probeEvery())
                        .thenApply(late -> new ClonePage(List.of(), Optional.of(at))),
                page -> page);
    }

    private static boolean isSamePlace(PeerCalls.CloneCursor one, PeerCalls.CloneCursor other) {
        return one.column() == other.column() && Arrays.equals(one.from(), other.from());
    }

    /**
     * Small pages spare the loops. But each costs a round trip, and a turn behind the far larger pieces of moves. So a page grows with the
     * time that the last one took. One that is asked for again may have been too large.
     */
    private long bytesOfPage(Session session, PeerCalls.CloneCursor at) {
        Asked last = session.lastRead;
        session.lastRead = new Asked(at, core.nanos());
        long took = last == null || isSamePlace(last.at, at) ? 0 : core.nanos() - last.nanos;
        Duration every =
                at.isPaced() ? core.limits().clonePageEvery() : core.limits().urgentClonePageEvery();
        long growth = Math.min(MOST_GROWTH, Math.max(1, took / every.toNanos()));
        return growth * Math.min(core.limits().pageBytes(), core.limits().partBytes());
    }

    private ClonePage read(Snapshot snapshot, PeerCalls.CloneCursor at, long bytes) {
        List<PeerCalls.Pair> pairs = new ArrayList<>();
        List<PeerCalls.CloneCursor> next = new ArrayList<>(1);
        long[] room = {bytes};
        snapshot.raw().local().scan(Clone.COLUMNS.get(at.column()), at.from(), Layout.END, (key, value) -> {
            if (room[0] <= 0) {
                next.add(new PeerCalls.CloneCursor(at.snapshot(), at.column(), key));
                return false;
            }
            room[0] -= key.length + value.length;
            return pairs.add(new PeerCalls.Pair(key, value));
        });
        if (next.isEmpty() && at.column() + 1 < Clone.COLUMNS.size()) {
            next.add(new PeerCalls.CloneCursor(at.snapshot(), at.column() + 1, Layout.FIRST));
        }
        return new ClonePage(pairs, next.stream().findFirst());
    }
}
