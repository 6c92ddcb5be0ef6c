package dev.decant.sim.machine;

import dev.decant.operations.batch.InvalidPlan;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.documents.NotYet;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.CorruptRow;
import dev.decant.protocol.support.Async;
import dev.decant.protocol.support.Bugs;
import java.util.concurrent.CompletableFuture;

/** How a simulated client's or operator's request may fail. Anything else ends the run, such as a failed check of its answer. */
public final class Answers {
    private Answers() {}

    /** As {@link Async#detach}, for a chain that may also be refused. */
    public static void detach(CompletableFuture<?> request) {
        Async.whenEnded(request, (answer, failure) -> {
            if (failure != null) {
                reportIfBug(failure);
            }
        });
    }

    public static void reportIfBug(Throwable failure) {
        Throwable cause = Async.cause(failure);
        if (!(cause instanceof RequestRefused
                || cause instanceof InvalidPlan
                || cause instanceof Unavailable
                || cause instanceof CorruptRow
                || cause instanceof NotYet)) {
            Bugs.report(cause);
        }
    }
}
