package dev.decant.lab.rig;

import java.util.List;
import java.util.Map;

/**
 * When one batch did what. Times are Unix seconds, and the second {@code s} lasts from {@code s} to {@code s + 1}.
 *
 * @param promoted the last promotion, or the time limit
 * @param diskWorkEnded when all was purged and compacted, or the wait for that was given up
 * @param unfinished what the batch had not done in time, or empty
 * @param holds when each hold began that every site took
 * @param moving by table
 * @param steps when the sites confirmed each step of each move
 */
record BatchTimeline(
        String name,
        boolean inTurns,
        Period quietBefore,
        long began,
        double promoted,
        long diskWorkEnded,
        Period quietAfter,
        String unfinished,
        long rows,
        long bytes,
        List<Long> holds,
        Map<String, Period> moving,
        Map<String, Spread> steps,
        List<Progress> progress) {
    static final int SLOT_SECONDS = 8;
    static final int ROUND_SECONDS = 3 * SLOT_SECONDS;

    /** From the start of one second to the start of another. */
    record Period(long from, long to) {
        boolean has(long second) {
            return from <= second && second < to;
        }

        long seconds() {
            return to - from;
        }
    }

    /** @param diskBytes of all storage nodes together */
    record Progress(long second, double fraction, long diskBytes) {}

    /** A site has a second to stop its work, so a held slot's first second counts as running. */
    List<Period> held() {
        return holds.stream()
                .filter(hold -> hold + 1 < diskWorkEnded)
                .map(hold -> new Period(hold + 1, Math.min(hold + SLOT_SECONDS, diskWorkEnded)))
                .toList();
    }

    private double secondsNotHeld(double from, double to) {
        return to
                - from
                - held().stream()
                        .mapToDouble(hold ->
                                Math.max(0, Math.min(to, (double) hold.to()) - Math.max(from, (double) hold.from())))
                        .sum();
    }

    double secondsOfDiskWork() {
        return secondsNotHeld(promoted, (double) diskWorkEnded);
    }

    double secondsToPromote() {
        return secondsUntil(promoted);
    }

    double secondsUntil(double moment) {
        return secondsNotHeld((double) began, moment);
    }
}
