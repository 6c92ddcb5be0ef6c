package dev.decant.protocol.port;

import org.jspecify.annotations.Nullable;

/** A call did not succeed in time. If it was a write, nobody knows whether it will take effect. */
public sealed class Unavailable extends RuntimeException permits Overloaded {
    private static final long serialVersionUID = 1;

    /** The message is shown to operators, so it names what did not answer. */
    public Unavailable(String message) {
        this(message, null);
    }

    public Unavailable(String message, @Nullable Throwable cause) {
        super(message, cause, false, false);
    }

    public static Unavailable hungUp() {
        return new Unavailable("the client hung up, so its write was given up");
    }
}
