package dev.decant.protocol.port;

/** Hears what the protocol does: logs and metrics in production, the trace and the rare paths in the simulator. */
@FunctionalInterface
public interface EventListener {
    /** The subject is a table's name, a table's name and a move's id with a space between, a run, or empty. */
    void record(Event event, String subject, String detail);

    /** A piece of a fill has entered a stage. What this gives is run as it leaves. Any thread may call both. */
    default Runnable begin(FillStage stage) {
        return () -> {};
    }

    default StageClock pieceIn(FillStage first) {
        return new StageClock(this::begin).enter(first);
    }
}
