package dev.decant.core.port;

import dev.decant.core.Event;

/** Hears what the protocol does: logs and metrics in production, the trace and the rare paths in the simulator. */
@FunctionalInterface
public interface Witness {
    /** The subject is a table's name, a table's name and a move's id with a space between, a run, or empty. */
    void saw(Event event, String subject, String detail);
}
