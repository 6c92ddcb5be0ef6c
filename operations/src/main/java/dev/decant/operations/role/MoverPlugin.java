package dev.decant.operations.role;

import dev.decant.mover.copy.ChunkCopier;
import dev.decant.mover.copy.PassRunner;
import dev.decant.mover.membership.MoverMembership;
import dev.decant.protocol.move.RangePass;
import dev.decant.protocol.move.StepWork;
import dev.decant.protocol.port.SiteFence;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.PeriodicTask;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** How an upgrade has a mover bring in rows from outside the store. */
public interface MoverPlugin {
    MoverPlugin NONE = new MoverPlugin() {};

    /** Empty unless the pass is one of its own, which another mover may have offered. */
    default Optional<ChunkCopier> copierOf(RangePass pass) {
        return Optional.empty();
    }

    /** Lets it keep steps away from storages that still lack rows. */
    default StepWork around(StepWork work) {
        return work;
    }

    /** Lets it keep a retired site's rows from coming in by its way. */
    default SiteFence around(SiteFence fence) {
        return fence;
    }

    default List<PeriodicTask> routines(MoverMembership membership, PassRunner passes) {
        return List.of();
    }

    /** Done when the store has every row. Until then no barrier shows that the sites agree. */
    default CompletableFuture<Void> whenWhole() {
        return Async.done();
    }
}
