package dev.decant.mover.repair;

import dev.decant.protocol.changes.RepairCursors;
import dev.decant.protocol.changes.RepairCursors.Progress;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Stands in for a {@link LogRepair} whose pushes fail, or whose gap waits, so that one site that is away does not keep the others apart. It
 * follows the same logs for each site by itself, with cursors and gaps of its own. Nothing is claimed from those: the repair
 * to all sites later goes over the same keys.
 */
final class SiteBySiteRepair {
    private record ToSite(LogFollower follower, GapRepair gaps) {}

    private final RepairContext context;
    private final String placement;
    private final RepairCursors cursors;
    private final FullRepair full;
    private final Map<String, ToSite> followers = new HashMap<>();

    SiteBySiteRepair(RepairContext context, String placement, FullRepair full) {
        this.full = full;
        this.context = context;
        this.placement = placement;
        this.cursors = new RepairCursors(context.ports(), context.limits());
    }

    /**
     * Never fails.
     *
     * @param ofAllSites how far the repair to all sites has come, by node
     */
    CompletableFuture<?> round(Map<String, Progress> ofAllSites, BooleanSupplier wanted) {
        List<String> others = context.otherSites();
        return Async.map(
                others.size() > 1 ? others : List.of(),
                site -> followerFor(site, ofAllSites)
                        .thenCompose(toSite -> round(site, toSite, wanted))
                        .exceptionally(failure -> {
                            PeriodicTask.reportIfBug(context.ports(), "", failure);
                            return null;
                        }));
    }

    /** For when the repair to all sites works again. */
    void forget() {
        followers.clear();
    }

    private CompletableFuture<Void> round(String site, ToSite toSite, BooleanSupplier wanted) {
        LogFollower follower = toSite.follower();
        return (follower.isDueToRead() ? follower.read(toSite.gaps()::open) : Async.done())
                .thenCompose(read -> {
                    toSite.gaps().start(() -> wanted.getAsBoolean() && followers.containsValue(toSite), () -> {});
                    return follower.push(wanted);
                })
                .thenCompose(pushed -> follower.hasPending()
                        ? Async.done()
                        : cursors.store(nameFor(site), follower.progress(Optional.empty())));
    }

    /** Its own cursors matter once the logs have dropped what the repair to all sites still waits at. */
    private CompletableFuture<ToSite> followerFor(String site, Map<String, Progress> ofAllSites) {
        ToSite known = followers.get(site);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return cursors.progress(nameFor(site)).thenApply(stored -> {
            Map<String, Progress> from = new TreeMap<>();
            ofAllSites.forEach((node, ofAll) -> from.put(node, later(stored.getOrDefault(node, Progress.NONE), ofAll)));
            LogFollower follower = new LogFollower(context, placement, Optional.of(site), from);
            ToSite toSite =
                    new ToSite(follower, new GapRepair(context.toOneSite(site), placement, follower.logs(), full));
            followers.put(site, toSite);
            return toSite;
        });
    }

    /** Times can go back, so they decide only between two logs. */
    private static Progress later(Progress own, Progress ofAll) {
        boolean isOwn = !own.equals(Progress.NONE)
                && (own.cursor().log() == ofAll.cursor().log()
                        ? own.cursor().position() >= ofAll.cursor().position()
                        : own.agreed().micros() > ofAll.agreed().micros());
        return isOwn ? own : ofAll;
    }

    private String nameFor(String site) {
        return placement + " to " + site;
    }
}
