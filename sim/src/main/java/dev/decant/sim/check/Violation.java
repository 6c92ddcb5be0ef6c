package dev.decant.sim.check;

/** A broken promise. The message starts with the promise's name. */
public final class Violation extends Error {
    private static final long serialVersionUID = 1;

    public Violation(String promise, String format, Object... details) {
        super(promise + ": " + format.formatted(details), null, false, false);
    }
}
