package dev.decant.node.repair;

import dev.decant.node.admission.BackgroundBudget;
import dev.decant.protocol.port.WorkPriority;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** One push's writes to other sites. They leave evenly within the budget, and only so many bytes are on their way. */
final class PacedWrites {
    /** The site that takes a row has paid for it in advance. This much more spaces the rows out. */
    private static final long NANOS_PER_ROW = 50_000;

    /**
     * The budget gives each waiting thread a turn, whatever it pays for. With a turn for each write, single rows of many
     * tables would get next to nothing beside an import. So small writes share one. More rows would be a burst.
     */
    private static final int ROWS_PER_TURN = 16;

    private final BackgroundBudget budget;
    private final WorkPriority priority;
    private final List<Runnable> unanswered = new ArrayList<>();
    private long bytesOnTheirWay;

    // Paid for, and not yet sent.
    private int paidRows;
    private int paidBytes;

    PacedWrites(BackgroundBudget budget, WorkPriority priority) {
        this.budget = budget;
        this.priority = priority;
    }

    /** @param write sends the rows, and gives what waits for the answer */
    void send(int rows, int bytes, Supplier<Runnable> write) {
        if (rows > paidRows || bytes > paidBytes) {
            payUpTo(Math.max(rows, ROWS_PER_TURN), Math.max(bytes, RowPusher.BYTES_PER_WRITE));
        }
        paidRows -= rows;
        paidBytes -= bytes;
        unanswered.add(write.get());
        bytesOnTheirWay += bytes;
        if (bytesOnTheirWay >= RowPusher.BYTES_AT_ONCE) {
            awaitAll();
        }
    }

    void awaitAll() {
        unanswered.forEach(Runnable::run);
        unanswered.clear();
        bytesOnTheirWay = 0;
    }

    private void payUpTo(int rows, int bytes) {
        budget.admit(priority, bytes - paidBytes, (rows - paidRows) * NANOS_PER_ROW);
        paidRows = rows;
        paidBytes = bytes;
    }
}
