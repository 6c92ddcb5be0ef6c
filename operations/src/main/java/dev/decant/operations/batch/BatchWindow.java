package dev.decant.operations.batch;

import dev.decant.operations.tables.MoveStatus;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.port.ProtocolLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * How many more moves of one size a batch may order. Once none of them has advanced for a while, they take up no room until they do: what
 * holds them up, such as a slow node or an operator, need not hold up the next.
 */
final class BatchWindow {
    /** Longer than the waits that end by themselves, as for a lease or a turn. */
    private static final Duration PASSED_OVER_AFTER = Duration.ofMinutes(2);

    private record Reached(Step step, long bytes) {}

    private final ProtocolLoop loop;
    private final Map<String, Reached> furthest = new HashMap<>();
    private final Set<String> passedOver = new HashSet<>();
    private long advancedAt;

    BatchWindow(ProtocolLoop loop) {
        this.loop = loop;
    }

    void saw(MoveStatus move) {
        Reached before = furthest.get(move.table());
        Reached now = new Reached(move.step(), move.progress().bytes());
        if (before == null || move.paused() || !before.step.isAtLeast(now.step) || before.bytes < now.bytes) {
            furthest.put(move.table(), now);
            passedOver.remove(move.table());
            advancedAt = loop.nanos();
        }
    }

    void forget(String table) {
        passedOver.remove(table);
        if (furthest.remove(table) != null) {
            advancedAt = loop.nanos();
        }
    }

    void passOverIfStill() {
        if (loop.nanos() - advancedAt >= PASSED_OVER_AFTER.toNanos()) {
            passedOver.addAll(furthest.keySet());
        }
    }

    boolean isPassedOver(String table) {
        return passedOver.contains(table);
    }
}
