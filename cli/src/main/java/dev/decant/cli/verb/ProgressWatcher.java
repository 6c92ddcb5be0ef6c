package dev.decant.cli.verb;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cli.terminal.FailureMessages;
import dev.decant.cli.terminal.ProgressBar;
import dev.decant.cli.terminal.Terminal;
import dev.decant.cli.terminal.Units;
import dev.decant.client.Call;
import dev.decant.client.DecantException.Refused;
import dev.decant.client.DecantException.Unanswered;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Follows work that goes on in the cluster. Ending the watch, even by Ctrl-C, never ends the work. */
class ProgressWatcher {
    private static final Duration POLL = Duration.ofMillis(250);
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(1);

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Stop waiting after this long, with exit code 4.")
    private Duration timeout;

    /** A command that waits for several things has one timeout for them all. */
    private long waitedNanos;

    /** Where the work stands. Its amount is null if it cannot be measured, and its remark if there is none. */
    record Reading(
            String phase, @Nullable Amount amount, @Nullable String remark) {
        static Reading of(Object phase) {
            return new Reading(phase.toString(), null, null);
        }
    }

    record Amount(long bytes, double fraction, @Nullable Double etaSeconds) {}

    /** Polls, and shows progress, until the work is done. A verb that changes something has done so by now. */
    final <T> T until(CommandSession session, Call<T> poll, Predicate<T> done, Function<T, Reading> reader) {
        Terminal terminal = session.terminal();
        var progressBar = new ProgressBar();
        long heard = System.nanoTime();
        long began = heard - waitedNanos;
        try {
            while (true) {
                try {
                    T work = poll.execute();
                    heard = System.nanoTime();
                    Reading reading = reader.apply(work);
                    terminal.progress(reading.phase(), line(reading, progressBar, (heard - began) / 1e9));
                    if (done.test(work)) {
                        return work;
                    }
                    if (timeout != null && heard - began > timeout.toNanos()) {
                        throw ExitCode.STILL_RUNNING.because("still at '" + reading.phase() + "' after "
                                + Units.seconds(timeout.toSeconds()) + ". It goes on without this command");
                    }
                } catch (Refused refused) {
                    throw session instanceof ChangeSession ? FailureMessages.afterChanges(refused) : refused;
                } catch (Unanswered silence) {
                    long now = System.nanoTime();
                    if (now - heard > LONGEST_SILENCE.toNanos()
                            || (timeout != null && now - began > timeout.toNanos())) {
                        throw silence;
                    }
                    terminal.progress("silence", silence.getMessage() + "; trying again");
                }
                LockSupport.parkNanos(POLL.toNanos());
            }
        } finally {
            waitedNanos = System.nanoTime() - began;
            terminal.endProgress();
        }
    }

    final boolean hasTimeout() {
        return timeout != null;
    }

    private static String line(Reading reading, ProgressBar progressBar, double seconds) {
        Amount amount = reading.amount();
        String measure =
                amount == null ? "" : progressBar.read(seconds, amount.bytes(), amount.fraction(), amount.etaSeconds());
        String remark = reading.remark() == null ? "" : reading.remark();
        return "%6s  %-10s  %s  %s"
                .formatted(Units.seconds(seconds), reading.phase(), measure, remark)
                .stripTrailing();
    }

    /** For a verb that starts work, and follows it only if asked. */
    static final class IfAsked extends ProgressWatcher {
        // Ends only once every site is done. Off, since that can take hours, and waits out a cut. Turn it on when the
        // next step depends on it. Its gain was not measured; journal 0061.
        @Option(
                names = {"-w", "--wait"},
                description = "Show progress until it is done. Ctrl-C stops only the watching.")
        private boolean wait;

        boolean isAsked() {
            return wait || hasTimeout();
        }
    }
}
