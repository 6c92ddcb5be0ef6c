package dev.decant.protocol.move;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.OrderState;
import dev.decant.protocol.catalog.Step;
import java.util.List;

/** What one site does next about one order. */
public sealed interface NextAction {
    /** Work for a mover. Any other action is a reason to wait. */
    sealed interface Work extends NextAction {}

    /** Let the order out of the queue, when there is room. */
    record Admit() implements Work {}

    /** Write the step, do this site's part of it, and confirm it. */
    record Confirm(Step step) implements Work {}

    /** Write a step that no site has to confirm. */
    record Reach(Step step) implements Work {}

    /** Write that, by this site's clock, these orders' old copies have been kept for long enough. */
    record EndRetention(List<OrderRank> ranks) implements Work {}

    /** Order the expiry of the spared copies whose time is over. */
    record ExpireSpared() implements Work {}

    /** The order is finished but for copies that are retained: file and prune the older ones that those do not need. */
    record Prune() implements Work {}

    /** A queued collection has superseded this move, and waits for the purge of its target: order the table to stay where it is. */
    record GiveWay() implements Work {}

    /** An earlier incarnation has ended, but this site lacks its deletion: fetch that, or else write one. */
    record RecoverDeletion() implements Work {}

    /** The order is finished: file and prune the older ones, and take it off the agenda. */
    record Close() implements Work {}

    /** Work that comes before the action that is due. It counts as a part of that action's step. */
    sealed interface Before extends Work {
        NextAction due();
    }

    /** The order's batch has ended without it: cancel it, or resume it if it is promoted. */
    record TidyUp(NextAction due) implements Before {}

    /** A later order has followed this promotion before the site had confirmed it: switch if need be, and confirm it. */
    record ConfirmOvertaken(OrderState promoted, NextAction due) implements Before {}

    /** A move that entered MIRRORING would make work for a site that is held: wait, and say so. */
    record SitOutHold(NextAction due) implements Before {}

    /** The order is a policy's, whose window is closed: wait, and say so. */
    record SitOutWindow(NextAction due) implements Before {}

    /** The order's batch is cancelled, and has yet to cancel it: wait, and say so. */
    record SitOutCancel(NextAction due) implements Before {}

    record AwaitSites(Step step, List<String> sites) implements NextAction {}

    /** Queued in another site. */
    record AwaitAdmission() implements NextAction {}

    record AwaitResume() implements NextAction {}

    record AwaitRelease() implements NextAction {}

    /** @param untilMicros when the first should end, if clocks are right and movers stay up. Only to be shown */
    record AwaitRetention(long untilMicros) implements NextAction {}

    /** The retention is over here, but not yet by the clocks of these sites. */
    record AwaitClocks(List<String> sites) implements NextAction {}

    record Finished() implements NextAction {}
}
