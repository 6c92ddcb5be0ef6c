package dev.decant.core.move;

import dev.decant.core.catalog.Step;
import java.util.List;

/** What one site does next about one order. */
public sealed interface Action {
    /** Work for a mover. Any other action is a reason to wait. */
    sealed interface Work extends Action {}

    /** Let the order out of the queue, when there is room. */
    record Admit() implements Work {}

    /** Write the step, do this site's part of it, and confirm it. */
    record Confirm(Step step) implements Work {}

    /** Write that every site is consistent, for a move that goes no further by itself. */
    record Hold() implements Work {}

    /** The order is finished: file and prune the older ones, and take it off the agenda. */
    record Close() implements Work {}

    record AwaitSites(Step step, List<String> sites) implements Action {}

    /** Queued in another site. */
    record AwaitAdmission() implements Action {}

    record AwaitResume() implements Action {}

    record AwaitRelease() implements Action {}

    record AwaitRetention(long untilMicros) implements Action {}

    record Finished() implements Action {}
}
