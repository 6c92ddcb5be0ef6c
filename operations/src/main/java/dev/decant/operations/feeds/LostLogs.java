package dev.decant.operations.feeds;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.decant.mover.groups.Departures;
import dev.decant.mover.groups.LeftLogs;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.port.ProtocolLoop;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.quorum.GroupLogs;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Expires a feed that has missed logs which were lost with their disks. Those leave no gap that a read would meet. */
final class LostLogs {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(10);
    private static final int GROUPS_AT_ONCE = 64;

    /** What one look covers. */
    private record Share(long feed, String scope, int segment, int segments) {}

    private final ProtocolLoop loop;
    private final GroupLogs logs;
    private final LeftLogs leftLogs;
    private final Departures departures;
    private final Set<Share> lookedAtLately = new HashSet<>();

    /** The feeds that have lacked a log. */
    private final Set<Long> lacking = new HashSet<>();

    LostLogs(ProtocolLoop loop, GroupLogs logs, LeftLogs leftLogs, Departures departures) {
        this.loop = loop;
        this.logs = logs;
        this.leftLogs = leftLogs;
        this.departures = departures;
    }

    /** A busy feed may never catch up. Its pages wait for no silent group, so that look goes on beside them. */
    CompletableFuture<Void> requireNone(Feed feed, FeedQuery query, List<FeedPosition> positions, boolean isCaughtUp) {
        if (isCaughtUp || lacking.contains(feed.id())) {
            return look(feed, query.scope(), positions);
        }
        Share share = new Share(feed.id(), query.scope(), query.segment(), query.segments());
        if (lookedAtLately.add(share)) {
            Async.whenEnded(look(feed, query.scope(), positions), (whole, failure) -> {
                if (failure != null && Async.cause(failure) instanceof RequestRefused) {
                    lacking.add(feed.id());
                }
                loop.after(LOOK_EVERY, () -> lookedAtLately.remove(share));
            });
        }
        return Async.done();
    }

    private CompletableFuture<Void> look(Feed feed, String scope, List<FeedPosition> positions) {
        return leftLogs.read(positions.stream().map(FeedPosition::group).toList())
                .thenCompose(left -> Async.forEach(
                        positions,
                        GROUPS_AT_ONCE,
                        it -> hasMissed(it, scope, left.apply(it.group())).thenAccept(has -> {
                            if (has) {
                                throw FeedRead.expired(feed);
                            }
                        })));
    }

    CompletableFuture<Boolean> hasMissed(FeedPosition at, String scope) {
        return leftLogs.read(List.of(at.group())).thenCompose(left -> hasMissed(at, scope, left.apply(at.group())));
    }

    private CompletableFuture<Boolean> hasMissed(FeedPosition at, String scope, LeftLogs.Left left) {
        if (at.vector().covers(left.logged())) {
            return completedFuture(false);
        }
        return logs.present(at.group(), at.seat()).thenCompose(marks -> {
            LogVector inReach = at.vector().raise(marks.body().vector());
            if (inReach.covers(left.logged())) {
                return completedFuture(false);
            }
            return inReach.covers(left.ofUnknownTables())
                    ? departures.anyBeyond(at.group(), scope, inReach)
                    : completedFuture(true);
        });
    }
}
