package dev.decant.client;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/**
 * A move of a table from one storage to another. A cancel or a rollback is a move too.
 *
 * @param waitingFor what holds it up, in words, or null
 */
public record Move(
        String id,
        String table,
        Storage from,
        Storage to,
        State state,
        boolean paused,
        String waitingFor,
        Progress progress) {

    /** How far the copy has come. */
    public record Progress(long rows, long bytes, double fraction) {}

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
