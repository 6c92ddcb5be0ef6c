package dev.decant.protocol.catalog;

import java.util.List;

/**
 * Who has paused an order. Operators and its batch both write {@link Fact.Toggled}, but never the same counts, so each has
 * a latest word of its own, whatever the other had seen. A batch's resume thus lifts no pause by hand. A resume by hand
 * lifts both.
 *
 * <p>Earlier versions go by the greatest count alone, so each new count is the greatest, and odd if it leaves a pause.
 *
 * @param byHand the greatest of the operators' counts
 * @param byBatch the greatest of the batch's
 */
public record Pauses(int byHand, int byBatch) {
    /** Each pause and resume of a batch has a round of counts, with room between its own for those by hand. */
    private static final int ROUND = 8192;

    private static final int BATCH_RESUMES = 0;
    private static final int BATCH_RESUMES_UNDER_A_PAUSE_BY_HAND = 2049;
    private static final int BATCH_PAUSES = 4097;

    static Pauses of(List<Fact> facts) {
        int byHand = 0;
        int byBatch = 0;
        for (Fact fact : facts) {
            if (fact instanceof Fact.Toggled it) {
                if (isOfABatch(it.count())) {
                    byBatch = Math.max(byBatch, it.count());
                } else {
                    byHand = Math.max(byHand, it.count());
                }
            }
        }
        return new Pauses(byHand, byBatch);
    }

    private static boolean isOfABatch(int count) {
        int place = count % ROUND;
        return place == BATCH_PAUSES
                || (count >= ROUND && (place == BATCH_RESUMES || place == BATCH_RESUMES_UNDER_A_PAUSE_BY_HAND));
    }

    public boolean isPaused() {
        return isOdd(byHand) || isPausedByBatch();
    }

    public boolean isPausedByBatch() {
        return byBatch > byHand && byBatch % ROUND == BATCH_PAUSES;
    }

    /** The methods below give the count to write, or one that is no greater than this if there is nothing to write. */
    public int latest() {
        return Math.max(byHand, byBatch);
    }

    public int toPauseByHand() {
        return isOdd(byHand) && isOdd(latest()) ? latest() : nextByHand(true);
    }

    public int toResumeByHand() {
        return isOdd(byHand) || isOdd(latest()) ? nextByHand(false) : latest();
    }

    /** @param wishes how often the batch has been paused or resumed. A later wish outranks an earlier, whichever is written last */
    public int toFollowBatch(long wishes) {
        int round = Math.toIntExact(wishes / 2 * ROUND);
        if (wishes % 2 == 1) {
            return round + BATCH_PAUSES;
        }
        return round + (isOdd(byHand) && latest() < round ? BATCH_RESUMES_UNDER_A_PAUSE_BY_HAND : BATCH_RESUMES);
    }

    /** As the batch's next resume would. */
    public int toLiftPauseOfBatch() {
        return isPausedByBatch() ? toFollowBatch((byBatch / ROUND + 1) * 2L) : latest();
    }

    private int nextByHand(boolean pauses) {
        int next = latest() + 1;
        while (isOdd(next) != pauses || isOfABatch(next)) {
            next++;
        }
        return next;
    }

    private static boolean isOdd(int count) {
        return count % 2 == 1;
    }
}
