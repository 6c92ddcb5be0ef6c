package dev.decant.mover.repair;

import dev.decant.protocol.changes.RepairCursors;
import dev.decant.protocol.changes.RepairCursors.Gap;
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
 * Stands in for a {@link LogRepair} whose pushes fail, so that one site that is away does not keep the others apart. It
 * follows the same logs for each site by itself, with cursors of its own. Nothing is claimed from those: the repair to all
 * sites later goes over the same keys, and makes up for any gap.
 */
final class SiteBySiteRepair {
    private final RepairContext context;
    private final String placement;
    private final RepairCursors cursors;
    private final Map<String, LogFollower> followers = new HashMap<>();

    SiteBySiteRepair(RepairContext context, String placement) {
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
        List<String> others = context.settings().sites().stream()
                .filter(site -> !site.equals(context.settings().site()))
                .toList();
        return Async.map(
                others.size() > 1 ? others : List.of(),
                site -> followerFor(site, ofAllSites)
                        .thenCompose(follower -> round(site, follower, wanted))
                        .exceptionally(failure -> {
                            PeriodicTask.reportIfBug(context.ports(), "", failure);
                            return null;
                        }));
    }

    /** For when the repair to all sites works again. */
    void forget() {
        followers.clear();
    }

    private CompletableFuture<Void> round(String site, LogFollower follower, BooleanSupplier wanted) {
        return (follower.isDueToRead() ? follower.read(broken -> {}) : Async.done())
                .thenCompose(read -> follower.push(wanted))
                .thenCompose(pushed -> follower.hasPending()
                        ? Async.done()
                        : cursors.store(nameFor(site), follower.progress(Optional.empty())));
    }

    /** Its own cursors matter once the logs have dropped what the repair to all sites still waits at. */
    private CompletableFuture<LogFollower> followerFor(String site, Map<String, Progress> ofAllSites) {
        LogFollower known = followers.get(site);
        if (known != null) {
            return CompletableFuture.completedFuture(known);
        }
        return cursors.progress(nameFor(site)).thenApply(stored -> {
            Map<String, Progress> from = new TreeMap<>();
            ofAllSites.forEach((node, ofAll) -> from.put(node, later(stored.getOrDefault(node, Progress.NONE), ofAll)));
            LogFollower follower = new LogFollower(context, placement, Optional.of(site), from);
            followers.put(site, follower);
            return follower;
        });
    }

    /** Times can go back, so they decide only between two logs. */
    private static Progress later(Progress own, Progress ofAll) {
        boolean isOwn = own.cursor().log() == ofAll.cursor().log()
                ? own.cursor().position() > ofAll.cursor().position()
                : own.agreedMicros() > ofAll.agreedMicros();
        return isOwn
                ? own
                : new Progress(
                        ofAll.gap().map(Gap::followed).orElse(ofAll.cursor()),
                        ofAll.agreedMicros(),
                        Optional.empty(),
                        Optional.empty());
    }

    private String nameFor(String site) {
        return placement + " to " + site;
    }
}
