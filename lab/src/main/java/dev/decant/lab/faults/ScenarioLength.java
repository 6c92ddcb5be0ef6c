package dev.decant.lab.faults;

/** The short form asserts the promises on a small cluster, however slow. The long form also holds it to time limits. */
public enum ScenarioLength {
    SHORT,
    LONG;

    static final int CORES = Runtime.getRuntime().availableProcessors();

    /** Whether a whole cluster leaves this machine no time to spare. */
    static final boolean SMALL_MACHINE = CORES < 8;

    public <T> T of(T brief, T full) {
        return this == SHORT ? brief : full;
    }
}
