package dev.decant.mover.repair;

import dev.decant.protocol.changes.PassedTime;
import dev.decant.protocol.changes.RepairCursors;
import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.port.Event;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Follows the change logs of some nodes of one placement. A round reads the logs to their ends, then pushes the keys that
 * this site wrote to every other, and only then stores the cursors. It costs what was written.
 */
final class LogRepair implements RepairScheduler.Task {
    /** A repair that has not caught up for so long has imports slowed. */
    private static final Duration BACKLOG_AFTER = Duration.ofSeconds(45);

    private final RepairContext context;
    private final Ports ports;
    private final String placement;
    private final List<String> nodes;
    private final RepairCursors cursors;
    private final SiteBySiteRepair siteBySite;

    private final FullRepair full;
    private final PeriodicTask rounds;

    private LogFollower follower;
    private GapRepair gaps;
    private long beganAt;
    private long caughtUpAt;
    private long workedAt;

    private Duration rest = Duration.ZERO;

    LogRepair(RepairContext context, String placement, List<String> nodes, FullRepair full) {
        this.context = context;
        this.ports = context.ports();
        this.placement = placement;
        this.nodes = nodes;
        this.cursors = new RepairCursors(ports, context.limits());
        this.siteBySite = new SiteBySiteRepair(context, placement, full);
        this.follower = new LogFollower(context, placement, Optional.empty(), Map.of());
        this.gaps = new GapRepair(context, placement, follower.logs(), full);
        this.caughtUpAt = ports.loop().nanos();
        this.workedAt = caughtUpAt;
        this.full = full;
        this.rounds = new PeriodicTask(ports, () -> rest, this::round);
    }

    @Override
    public PeriodicTask routine() {
        return rounds;
    }

    @Override
    public void afterCut() {
        rounds.hurry();
    }

    /** A long round stops now and then to say how it stands. */
    private CompletableFuture<Void> round() {
        rest = context.limits().lately();
        return (follower.logs().isEmpty() ? resume() : Async.done())
                .thenCompose(resumed -> follower.isDueToRead() ? readLogs() : Async.done())
                .thenCompose(read -> {
                    gaps.start(rounds::isStarted, rounds::hurry);
                    return follower.push(rounds::isStarted);
                })
                .thenCompose(pushed -> serveSitesApartIfStuck())
                .thenCompose(served -> {
                    caughtUpAt = isBehind() ? caughtUpAt : ports.loop().nanos();
                    return store();
                })
                .thenRun(this::planNextRound);
    }

    /** Within the round, so that the two never push at once when a cut heals. */
    private CompletableFuture<?> serveSitesApartIfStuck() {
        boolean isGapHeldUp = gaps.isOpen() && context.absence().isSiteAway();
        if (follower.failure().isEmpty() && !isGapHeldUp) {
            workedAt = ports.loop().nanos();
            siteBySite.forget();
        }
        return isGapHeldUp || context.absence().isLongAgo(workedAt)
                ? siteBySite.round(follower.progress(Optional.empty()), rounds::isStarted)
                : Async.done();
    }

    private boolean isBehind() {
        return follower.hasPending() || follower.hasUnread();
    }

    /** What a cut holds back counts as a backlog only once it is more than one round can take. */
    private Optional<String> obstacle() {
        String site = context.settings().site();
        Optional<String> failure = follower.failure();
        boolean isLate = ports.loop().nanos() - caughtUpAt > BACKLOG_AFTER.toNanos();
        String writes = (isLate && (follower.hasUnread() || failure.isEmpty())
                        ? RepairWatermark.BACKLOG + " from "
                        : "the writes of ")
                + site;
        return Optional.of("the other sites to take " + writes
                        + failure.map(why -> ": " + why).orElse(""))
                .filter(reason -> failure.isPresent() || isLate);
    }

    private CompletableFuture<Void> resume() {
        return cursors.progress(placement).thenAccept(stored -> {
            Map<String, Progress> from = new TreeMap<>();
            nodes.forEach(node -> from.put(node, stored.getOrDefault(node, Progress.NONE)));
            follower = new LogFollower(context, placement, Optional.empty(), from);
            gaps = new GapRepair(context, placement, follower.logs(), full);
        });
    }

    private CompletableFuture<Void> readLogs() {
        beganAt = ports.loop().nanos();
        return follower.read(broken -> {
            ports.events().record(Event.LOG_GAP_FOUND, "", placement + " on " + broken.node());
            gaps.open(broken);
        });
    }

    /** The site's agreement rests on all its nodes, also on those that other movers follow. */
    private CompletableFuture<Void> store() {
        if (!rounds.isStarted()) {
            return Async.done();
        }
        return cursors.store(placement, follower.progress(obstacle()))
                .thenCompose(stored -> cursors.progress(placement))
                .thenCombine(
                        ports.changeLog().nodes(placement),
                        (stored, all) -> all.stream()
                                .map(node -> stored.getOrDefault(node, Progress.NONE))
                                .sorted(Comparator.comparingLong(
                                        it -> it.agreed().micros()))
                                .toList())
                .thenCompose(all -> publish(all).thenCompose(published -> noteIfMade(all)));
    }

    /** One dead node leaves the site's part without a time, and the placement would pass for one that was never made. */
    private CompletableFuture<Void> noteIfMade(List<Progress> earliestFirst) {
        boolean isHidden = earliestFirst.stream().anyMatch(it -> it.agreed().micros() > 0)
                && earliestFirst.get(0).agreed().micros() <= 0;
        return isHidden ? RepairWatermark.noteMade(ports, placement) : Async.done();
    }

    private CompletableFuture<Void> publish(List<Progress> earliestFirst) {
        return RepairWatermark.publish(
                ports,
                context.settings(),
                placement,
                earliestFirst.stream()
                        .map(Progress::agreed)
                        .reduce(PassedTime::earliest)
                        .orElse(PassedTime.UNKNOWN),
                earliestFirst.stream().flatMap(it -> it.waitingFor().stream()).findFirst());
    }

    private void planNextRound() {
        if (follower.failure().isEmpty()) {
            // A node that is back should not hold up the agreement for a whole round more.
            Duration period = context.limits()
                    .repairRound()
                    .dividedBy(follower.logs().stream().anyMatch(NodeLogCursor::isSilent) ? 4 : 1);
            long left = beganAt + period.toNanos() - ports.loop().nanos();
            rest = isBehind() ? Duration.ZERO : Duration.ofNanos(Math.max(0, left));
        }
    }
}
