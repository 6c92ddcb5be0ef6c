package dev.decant.operations.batch;

import dev.decant.operations.batch.BatchItem.Stage;
import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;
import java.util.List;
import java.util.Optional;

/**
 * What became of a batch's move, by its table's facts. A cancel that is only ordered tells nothing: a site that has not
 * heard of it may promote the move, and order another that outranks the cancel.
 */
record MoveOutcome(TableIncarnation table, MoveStatus move, List<String> sites) {
    /** {@link Stage#MOVING} until every site has confirmed the outcome. */
    Stage stage() {
        List<OrderState> later = table.orders().stream()
                .filter(it -> it.rank().isAbove(move.order().rank()))
                .toList();
        Optional<OrderState> next =
                later.stream().filter(it -> it.reached(Step.PROMOTED)).reduce((higher, lower) -> lower);
        if (next.filter(this::cancels).isPresent()) {
            return onceEverywhere(next.get().rank(), Stage.CANCELLED);
        }
        if (move.step().isAtLeast(Step.PROMOTED) || hasReached(Step.PROMOTED)) {
            // A cancel that has crossed the promotion will either take the table back, or be replaced.
            return next.isEmpty() && cancels(table.top())
                    ? Stage.MOVING
                    : onceEverywhere(move.order().rank(), Stage.PROMOTED);
        }
        if (next.isPresent()) {
            boolean isInPlace = next.get()
                    .order()
                    .target()
                    .filter(it -> it.hasShape(move.to().placement(), move.to().shards()))
                    .isPresent();
            return onceEverywhere(next.get().rank(), isInPlace ? Stage.PROMOTED : Stage.CANCELLED);
        }
        // A rival may be held for any time. Once every site has confirmed it, none takes this move any further.
        boolean hasLost = !hasReached(Step.COPIED)
                && later.stream().anyMatch(it -> it.order().kind() == Order.Kind.MOVE && it.reached(Step.COPIED));
        return hasLost ? Stage.CANCELLED : Stage.MOVING;
    }

    /** A later order's sweep tells as much as every site's confirmation: every server has looked again. */
    static boolean isInEverySite(TableIncarnation table, OrderRank promoted, List<String> sites) {
        return table.orders().stream()
                .filter(it -> !promoted.isAbove(it.rank()))
                .anyMatch(it -> it.rank().isAbove(promoted)
                        ? it.reached(Step.COPIED)
                        : it.reached(Step.EXPIRED)
                                || (it.reached(Step.PROMOTED)
                                        && it.awaited(sites).isEmpty()));
    }

    private Stage onceEverywhere(OrderRank promoted, Stage stage) {
        return isInEverySite(table, promoted, sites) ? stage : Stage.MOVING;
    }

    /** The table's facts were read after the move's status. */
    private boolean hasReached(Step step) {
        return table.find(move.order().rank()).filter(it -> it.reached(step)).isPresent();
    }

    private boolean cancels(OrderState later) {
        return later.order().kind() == Order.Kind.CANCEL && later.order().targets(move.from());
    }
}
