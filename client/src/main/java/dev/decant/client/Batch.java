package dev.decant.client;

import java.util.List;

/**
 * The moves of one plan, as a whole.
 *
 * @param state {@code running}, {@code paused}, {@code cancelling}, {@code cancelled} or {@code done}
 * @param rolledBack how many tables a rollback of the batch has ordered back
 * @param problems the lines whose moves were refused after the batch began
 */
public record Batch(
        String name,
        String state,
        String createdAt,
        Counts moves,
        long rolledBack,
        Progress progress,
        Double etaSeconds,
        Long etaMillis,
        String waitingFor,
        List<PlanLineProblem> problems) {

    /** All but {@code purged}, which counts among the promoted, add up to the total. */
    public record Counts(int total, int waiting, int moving, int promoted, int purged, int cancelled, int refused) {}

    public record Progress(long bytes, long totalBytes, double fraction) {}

    public boolean hasEnded() {
        return state.equals("done") || state.equals("cancelled");
    }
}
