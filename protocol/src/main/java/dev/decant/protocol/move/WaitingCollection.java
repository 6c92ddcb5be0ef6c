package dev.decant.protocol.move;

import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.catalog.TableIncarnation;

/**
 * A collection stays queued until the table has no other copy, since such a copy would keep the documents whose deletions the table
 * forgets. Only an order's last steps purge copies, so movers go on with the order below the collection meanwhile.
 */
final class WaitingCollection {
    private WaitingCollection() {}

    /** What becomes of the next action of the order below a waiting collection. */
    static NextAction amend(NextAction next, TableIncarnation driven, OrderState collection, MoveStateMachine machine) {
        OrderState order = driven.top();
        // The two were ordered at once, and the collection has won. So the table must not go where the loser wanted it.
        if (!order.reached(Step.PROMOTED)
                && driven.primary().filter(it -> !order.order().targets(it)).isPresent()) {
            return machine.isHome(collection) ? new NextAction.GiveWay() : new NextAction.AwaitAdmission();
        }
        // A batch tidies up only the table's latest order.
        if (next instanceof NextAction.TidyUp tidying) {
            return amend(tidying.due(), driven, collection, machine);
        }
        // Only the top order prunes and closes, and the table is not finished while the collection waits.
        return next instanceof NextAction.Prune
                        || next instanceof NextAction.Close
                        || next instanceof NextAction.Finished
                ? new NextAction.AwaitAdmission()
                : next;
    }
}
