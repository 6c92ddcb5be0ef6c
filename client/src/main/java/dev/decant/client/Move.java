package dev.decant.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A move of a table from one storage to another. A cancel or a rollback is a move too.
 *
 * @param from null only if the order has crossed a promotion, and the record of the copy that it left is not at hand
 * @param waitingFor what holds it up, in words, or null
 * @param etaMillis the time until the last promotion, or null while that depends on a fault or an operator
 * @param undoable whether its old copy is still there to go back to, or to expire
 * @param cancellable whether a cancel or rollback with an idempotency key would be taken
 * @param released whether an operator has told this held move to be promoted
 * @param cancelledBecause why a mover has cancelled it unasked, or null. That cancel shows it too
 * @param collect the age beyond which it drops deletion markers, or null
 * @param erased whether no node's files hold those markers' keys or their documents any more
 * @param neverErased whether it will not be, as it does not collect, was undone, or had to keep a marker
 * @param sites those that it waits for, which are all but the retired
 */
public record Move(
        String id,
        String table,
        Storage from,
        Storage to,
        State state,
        boolean paused,
        String waitingFor,
        Progress progress,
        Long etaMillis,
        boolean undoable,
        boolean cancellable,
        String kind,
        boolean hold,
        boolean released,
        int priority,
        String cancelledBecause,
        String retain,
        String collect,
        boolean erased,
        boolean neverErased,
        String batch,
        String orderedBy,
        String orderedIn,
        String orderedAt,
        List<Confirmation> timeline,
        List<String> sites) {

    /** Whether it is a cancel or a rollback, or stands in for one that came too late. */
    public boolean isUndoing() {
        return "cancel".equals(kind) || "rollback".equals(kind) || "replacement".equals(kind);
    }

    /** Whether no server of any site reads the old copy any more. The state says so of the answering site only. */
    public boolean isPromotedEverywhere() {
        Set<String> promoted = timeline.stream()
                .filter(fact -> fact.step() == State.PROMOTED)
                .map(Confirmation::site)
                .collect(Collectors.toSet());
        return state.hasReached(State.EXPIRED)
                || (state == State.PROMOTED && !promoted.isEmpty() && promoted.containsAll(sites));
    }

    /** As far as it goes without an operator, once it is not paused. */
    public State restingState() {
        return hold && !released ? State.CONSISTENT : State.PROMOTED;
    }

    /** How far the copy has come. */
    public record Progress(long rows, long bytes, double fraction) {}

    /** A site did all that a step asks of it, at this time by its own clock. */
    public record Confirmation(State step, String site, String at) {}

    /** In the order that a move takes them. From {@link #EXPIRED} on, they speak of the old copy. */
    public enum State {
        QUEUED,
        CREATED,
        MIRRORING,
        COPIED,
        CONSISTENT,
        PROMOTED,
        EXPIRED,
        DROPPED,
        PURGED,
        /** A later move took over. */
        SUPERSEDED;

        /** Whether a move in this state has come at least as far as the goal. */
        public boolean hasReached(State goal) {
            return this == SUPERSEDED ? goal == SUPERSEDED : compareTo(goal) >= 0;
        }

        @JsonValue
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
