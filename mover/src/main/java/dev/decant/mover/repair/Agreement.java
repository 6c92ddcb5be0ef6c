package dev.decant.mover.repair;

import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * How far the sites agree, by placement. If the asker says what its clock showed before it asked, the times hold by that clock.
 */
public interface Agreement {
    CompletableFuture<Map<String, RepairWatermark>> ofAllSites(Optional<Instant> askedAt);

    /** For the writes that one site acknowledged. */
    CompletableFuture<Map<String, RepairWatermark>> ofSite(String site, Optional<Instant> askedAt);

    /** Whether the other sites are far behind this one's writes. */
    CompletableFuture<Boolean> hasBacklog();
}
