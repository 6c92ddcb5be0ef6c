package dev.decant.cli.terminal;

import org.jspecify.annotations.Nullable;

/** How a command ended, for scripts. */
public enum ExitCode {
    OK(0, "done"),
    FAILED(1, "failed"),
    USAGE(2, "bad usage"),
    REFUSED(3, "refused: nothing changed"),
    STILL_RUNNING(4, "still running when --timeout passed"),
    UNREACHABLE(5, "no answer: a change may or may not take effect");

    private final int code;
    private final String meaning;

    ExitCode(int code, String meaning) {
        this.code = code;
        this.meaning = meaning;
    }

    public int code() {
        return code;
    }

    public String meaning() {
        return meaning;
    }

    /** Throw this to end the command. */
    public Stop because(@Nullable String message) {
        return new Stop(this, message);
    }

    /** Ends a command early, with a message that is all the user needs. */
    public static final class Stop extends RuntimeException {
        private static final long serialVersionUID = 1L;

        private final ExitCode exit;

        private Stop(ExitCode exit, @Nullable String message) {
            super(message);
            this.exit = exit;
        }

        public ExitCode exit() {
            return exit;
        }
    }
}
