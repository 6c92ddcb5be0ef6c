package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.protocol.RequestRefused;
import dev.decant.server.api.RequestRules;
import dev.decant.server.http.Problem;
import picocli.CommandLine.Option;

/** The session of a verb that changes something. */
class ChangeSession extends CommandSession {
    /**
     * Shows a mistake before it is made. Off, since nothing is done. Turn it on before a large change. Not measured;
     * journal 0061.
     */
    @Option(names = "--dry-run", description = "Say what would happen, and change nothing.")
    private boolean dryRun;

    private record DryRunResult(boolean dryRun, String would) {}

    final boolean isDryRun() {
        return dryRun;
    }

    /** In a dry run, these stand in for what the server would check. They may use {@link RequestRules}. */
    final void rehearse(Runnable checks) {
        if (dryRun) {
            try {
                checks.run();
            } catch (Problem | RequestRefused | IllegalArgumentException refused) {
                throw ExitCode.REFUSED.because(refused.getMessage());
            }
        }
    }

    static void refuseIf(boolean isSo, String why) {
        if (isSo) {
            throw ExitCode.REFUSED.because(why);
        }
    }

    /**
     * Whether to go ahead. In a dry run it says what would happen instead.
     *
     * @param action follows "would" or "will", as in "delete table reviews"
     */
    boolean proceedsTo(String action) {
        if (dryRun) {
            show(new DryRunResult(true, action), rehearsal -> "Would " + action + ".");
        }
        return !dryRun;
    }

    /** The session of a verb that destroys something, and so asks first. */
    static final class Destructive extends ChangeSession {
        // Spares the question. Off, since that guards against a slip. Turn it on in scripts. Not measured; no journal
        // entry.
        @Option(
                names = {"-y", "--yes"},
                description = "Do not ask for confirmation.")
        private boolean confirmed;

        @Override
        boolean proceedsTo(String action) {
            if (!isDryRun() && !confirmed) {
                terminal().confirm(action);
            }
            return super.proceedsTo(action);
        }

        /** For a use of the verb that destroys nothing. */
        boolean proceedsUnasked(String action) {
            return super.proceedsTo(action);
        }
    }
}
