package dev.decant.cli.terminal;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Turns readings of a long job into a line with a bar, a rate and an ETA. */
public final class ProgressBar {
    /** The rate adapts to clients' load, so only the recent past predicts the rest. */
    private static final double WINDOW_SECONDS = 20;

    private static final int BAR_WIDTH = 20;

    private record Sample(double seconds, long bytes, double fraction) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    /**
     * Adds a reading and describes it.
     *
     * @param etaSeconds the job's own estimate, or null to work one out
     */
    public String read(double seconds, long bytes, double fraction, @Nullable Double etaSeconds) {
        samples.addLast(new Sample(seconds, bytes, fraction));
        while (seconds - samples.getFirst().seconds() > WINDOW_SECONDS) {
            samples.removeFirst();
        }
        int filled = (int) (Math.max(0, Math.min(1, fraction)) * BAR_WIDTH);
        String line = "[%s%s] %4s  %s"
                .formatted(
                        "#".repeat(filled),
                        "-".repeat(BAR_WIDTH - filled),
                        Units.percent(fraction),
                        Units.bytes(bytes));

        Sample oldest = samples.getFirst();
        double elapsed = seconds - oldest.seconds();
        if (fraction >= 1 || fraction <= oldest.fraction() || elapsed <= 0) {
            return fraction < 1 && etaSeconds != null ? line + "  ETA " + Units.seconds(etaSeconds) : line;
        }
        double eta = etaSeconds != null ? etaSeconds : (1 - fraction) * elapsed / (fraction - oldest.fraction());
        return line + "  " + Units.bytes((bytes - oldest.bytes()) / elapsed) + "/s  ETA " + Units.seconds(eta);
    }
}
