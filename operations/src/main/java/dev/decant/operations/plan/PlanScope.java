package dev.decant.operations.plan;

import dev.decant.mover.capacity.HumanUnits;
import dev.decant.mover.config.Durations;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;

/**
 * Which tables a plan may move, and where to.
 *
 * @param cooldown a table that has moved within this time is left alone
 * @param retain for every line, in place of what the plan would choose
 * @param awaited the tables that a batch has yet to move
 * @param down the placements that lack a quorum in some site
 */
public record PlanScope(
        String prefix,
        long maxBytes,
        Duration cooldown,
        Optional<Duration> retain,
        Set<String> awaited,
        Set<String> down) {
    public static final PlanScope ALL =
            new PlanScope("", Long.MAX_VALUE, Duration.ZERO, Optional.empty(), Set.of(), Set.of());

    boolean covers(TableSurvey.Table table) {
        return table.name().startsWith(prefix);
    }

    Optional<String> objectionTo(TableSurvey.Table table) {
        if (table.isPinned()) {
            return Optional.of("it is pinned");
        }
        if (table.movingTo().isPresent() || awaited.contains(table.name())) {
            return Optional.of(table.movingTo().isPresent() ? "it is moving already" : "a batch is about to move it");
        }
        return table.sinceMove()
                .filter(it -> it.compareTo(cooldown) < 0)
                .map(it -> "it was moved %s ago, within the cooldown of %s"
                        .formatted(HumanUnits.roughly(it), Durations.format(cooldown)));
    }
}
