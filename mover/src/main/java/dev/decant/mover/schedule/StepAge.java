package dev.decant.mover.schedule;

import dev.decant.protocol.catalog.OrderRank;
import dev.decant.protocol.catalog.Step;
import dev.decant.protocol.move.MoveTask;
import dev.decant.protocol.move.NextAction;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How long one table's order has been at its step, as far as this mover has seen. */
public final class StepAge {
    /** Stands for the step of a move that is held or paused. */
    private static final String OPERATOR = "operator";

    public static final List<String> STEPS = Stream.concat(
                    Stream.of(Step.values()).map(Step::toString), Stream.of(OPERATOR))
            .toList();

    private record Place(OrderRank order, String step) {}

    private @Nullable Place place;
    private long since;

    /** @param task the table's most pressing, or null if it has none */
    void see(@Nullable MoveTask task, long now) {
        Place seen = task == null ? null : placeOf(task);
        if (!Objects.equals(seen, place)) {
            place = seen;
            since = now;
        }
    }

    /** A retention is meant to take its time. */
    private static @Nullable Place placeOf(MoveTask task) {
        NextAction action = task.action();
        if (action instanceof NextAction.AwaitRetention) {
            return null;
        }
        boolean isStopped = action instanceof NextAction.AwaitRelease || action instanceof NextAction.AwaitResume;
        return new Place(
                task.order().rank(),
                isStopped ? OPERATOR : task.incarnation().top().step().toString());
    }

    void addTo(Map<String, Double> longestSeconds, long now) {
        if (place != null) {
            longestSeconds.merge(place.step(), (now - since) / 1e9, Math::max);
        }
    }
}
