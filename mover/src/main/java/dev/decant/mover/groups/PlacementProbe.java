package dev.decant.mover.groups;

import dev.decant.mover.config.Placement;
import dev.decant.mover.config.Settings;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import dev.decant.store.transfer.Barriers;
import java.util.concurrent.CompletableFuture;

/** Looks whether a placement has a quorum in every site, by a few of its groups. */
public record PlacementProbe(Settings settings, Barriers barriers) {
    private static final int MOST_GROUPS = 8;

    public CompletableFuture<Boolean> isDown(Placement placement) {
        return Async.map(
                        placement.groups().stream().limit(MOST_GROUPS).toList(),
                        group -> Async.map(
                                settings.sites().stream()
                                        .filter(placement::isIn)
                                        .toList(),
                                site -> barriers.vectorOf(group, site)))
                .handle((answered, failure) -> {
                    if (failure != null) {
                        Bugs.reportIfBug(failure);
                    }
                    return failure != null;
                });
    }
}
