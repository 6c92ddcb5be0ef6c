package dev.decant.lab.check;

import dev.decant.lab.history.History;
import dev.decant.lab.history.HistoryEntry;
import dev.decant.lab.history.HistoryEntry.Order;
import dev.decant.lab.history.HistoryEntry.Sighting;
import java.util.HashMap;
import java.util.Map;

/** Checks what servers say of tables once their moves have had time to finish. */
final class PrimaryChecker {

    private PrimaryChecker() {}

    static void check(History history, Verdict verdict) {
        Map<Integer, Sighting> agreed = new HashMap<>();
        for (HistoryEntry entry : history.entries()) {
            if (entry instanceof Order order) {
                agreed.remove(order.table());
            } else if (entry instanceof Sighting sighting) {
                String table = history.header().tables().get(sighting.table()).name();
                Sighting first = agreed.computeIfAbsent(sighting.table(), index -> sighting);
                if (sighting.primary().isEmpty() || !first.primary().equals(sighting.primary())) {
                    verdict.breaks(ViolationKind.SPLIT_PRIMARY, () -> table + ": " + sighting + " after " + first);
                }
                if (!sighting.isAtRest()) {
                    verdict.breaks(ViolationKind.UNFINISHED_MOVE, () -> table + ": " + sighting);
                }
            }
        }
    }
}
