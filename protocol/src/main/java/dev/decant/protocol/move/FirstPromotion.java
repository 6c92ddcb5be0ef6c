package dev.decant.protocol.move;

import dev.decant.protocol.ProcessIdentity;
import dev.decant.protocol.Safeguard;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.catalog.FactRecorder;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableFacts;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.port.ProtocolLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A site may serve a new table, and lose the only record of its promotion. It gets back the other sites' confirmations of
 * COPIED, and nothing else stood in the promotion's way. So whoever would act on "no primary" writes it first. Under a
 * later order that is as harmless as a ghost.
 */
public record FirstPromotion(ProtocolLoop loop, ProcessIdentity settings, FactRecorder recorder) {
    /** The facts afterwards. */
    public CompletableFuture<TableFacts> makeUp(TableFacts facts) {
        return facts.current()
                .flatMap(this::dueIn)
                .map(creation -> promote(facts, creation))
                .orElse(CompletableFuture.completedFuture(facts));
    }

    Optional<OrderState> dueIn(TableIncarnation incarnation) {
        if (incarnation.isDeleted() || incarnation.primary().isPresent() || !Safeguard.PROMOTE_AGAIN.holds()) {
            return Optional.empty();
        }
        return incarnation.orders().stream()
                // Above a creation with another separator, the top order may be promoted without ever seeing this one.
                .takeWhile(it -> it.order()
                        .canShareRowsWith(incarnation.top().order().target().orElseThrow()))
                .filter(it -> it.isFirstStorage(settings.sites())
                        && it.isConfirmedOutside(settings.site(), Step.COPIED, settings.sites()))
                // A site that is alone has nobody's confirmation to show that the step was written.
                .filter(it -> settings.sites().size() > 1 || it.reached(Step.COPIED))
                .findFirst();
    }

    /** The confirmation first: another site may serve on this promotion, lose it, and then look for that. */
    private CompletableFuture<TableFacts> promote(TableFacts facts, OrderState creation) {
        Fact confirmed = creation.confirmation(Step.COPIED, settings.site())
                .orElseGet(() -> new Fact.Confirmed(
                        creation.rank(), Step.COPIED, settings.site(), loop.wallMicros(), "", CopyTotals.NONE));
        Fact promoted = new Fact.Reached(creation.order(), Step.PROMOTED);
        return recorder.record(facts.table(), confirmed)
                .thenCompose(recorded -> recorder.record(facts.table(), promoted))
                .thenApply(recorded -> facts.with(confirmed).with(promoted));
    }
}
