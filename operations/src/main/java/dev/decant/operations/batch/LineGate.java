package dev.decant.operations.batch;

import dev.decant.mover.config.Settings;
import dev.decant.operations.plan.Policy;
import dev.decant.operations.plan.PolicyBook;
import dev.decant.operations.plan.ReasonCheck;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.port.Ports;
import dev.decant.protocol.support.SharedRounds;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What has to hold when a line that a plan or a policy has proposed is about to begin. An operator's own lines pass. */
public final class LineGate {
    private static final String SKIPPED = "skipped: ";

    private final BatchStore batchStore;
    private final PolicyBook policies;
    private final ReasonCheck reasons;
    private final SharedRounds<MoveBatch.Header, String, Optional<String>> batches =
            new SharedRounds<>(Integer.MAX_VALUE, (header, asked) -> objectionToAll(header));

    public LineGate(Ports ports, Settings settings, PolicyBook policies, ReasonCheck reasons) {
        this.batchStore = new BatchStore(ports, settings);
        this.policies = policies;
        this.reasons = reasons;
    }

    boolean isOutsideWindow(Order.Origin origin) {
        return policies.isOutsideWindow(origin, reasons.usage().micros());
    }

    /** Why the line must be skipped, if it must. It fails while a site is not heard from. */
    CompletableFuture<Optional<String>> objectionTo(MoveBatch.Header header, BatchItem item) {
        return item.move()
                .because()
                .map(reason -> batches.join(header, item.table())
                        .thenCompose(toAll -> toAll.isPresent()
                                ? CompletableFuture.completedFuture(toAll)
                                : reasons.objectionTo(item.move(), reason))
                        .thenApply(why -> why.map(it -> SKIPPED + item.table() + ", as " + it)))
                .orElse(CompletableFuture.completedFuture(Optional.empty()));
    }

    /**
     * A mover that was paused in a run may apply its plan after another has applied the same run. Each plan is written before it looks
     * for the other, so at most one of the two orders anything, and the policy's budget is not spent twice.
     */
    private CompletableFuture<Optional<String>> objectionToAll(MoveBatch.Header header) {
        return Policy.authorOf(header.origin())
                .map(name -> policies.inAnySite(name)
                        .thenCombine(
                                batchStore.find(header.name()),
                                (policy, plans) ->
                                        policy.filter(it -> !it.policy().dryRun())
                                                        .isEmpty()
                                                ? Optional.of("its policy has been deleted, or only reports now")
                                                : Optional.of("two movers have made this run of its policy")
                                                        .filter(any -> plans.size() > 1)))
                .orElse(CompletableFuture.completedFuture(Optional.empty()));
    }
}
