package dev.decant.sim.store;

import dev.decant.sim.machine.Machine;
import java.util.List;
import java.util.Locale;

/**
 * A call to the store, as a fault injector or the trace sees it.
 *
 * @param target a partition's name, or a storage
 * @param payload the lines or rows of a write
 */
public record Call(Machine caller, Verb verb, Object target, List<?> payload) {
    public enum Verb {
        READ,
        SCAN,
        SETTLE,
        /** A read at a majority of all replicas. */
        MEND,
        GATHER,
        /** A read at every replica that repairs none. */
        PEEK,
        WRITE,
        ERASE,
        PURGE,
        LOAD,
        COMPARE,
        MEASURE,
        ROOM,
        MARK,
        CHANGES,
        FENCE,
        TELL
    }

    Call(Machine caller, Verb verb, Object target) {
        this(caller, verb, target, List.of());
    }

    @Override
    public String toString() {
        return verb.name().toLowerCase(Locale.ROOT) + " " + target + (payload.isEmpty() ? "" : " " + payload);
    }
}
