package dev.decant.protocol.catalog;

import java.util.ArrayList;
import java.util.List;

/**
 * Reads the pauses of 8daf97dd, which were one count for each order. Each pause and resume of a batch had a round of counts
 * with three fixed places. All other counts were by hand, and odd for a pause.
 */
final class Toggles {
    private static final int ROUND = 8192;
    private static final int BATCH_RESUMES = 0;
    private static final int BATCH_RESUMES_UNDER_A_PAUSE_BY_HAND = 2049;
    private static final int BATCH_PAUSES = 4097;

    private Toggles() {}

    /** The facts that mean the same as the toggles among these. */
    static List<Fact> convert(OrderRank rank, List<Fact> facts) {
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
        List<Fact> converted = new ArrayList<>();
        if (byHand % 2 == 1) {
            converted.add(new Fact.Paused(rank, "toggle-" + byHand));
        }
        if (byBatch > 0) {
            boolean pauses = byBatch % ROUND == BATCH_PAUSES;
            int wish = byBatch / ROUND * 2 + (pauses ? 1 : 0);
            converted.add(new Fact.SteeredByBatch(rank, wish, pauses));
            if (byHand > byBatch) {
                converted.add(new Fact.Resumed(rank, Pauses.idOfWish(wish)));
            }
        }
        return converted;
    }

    private static boolean isOfABatch(int count) {
        int place = count % ROUND;
        return place == BATCH_PAUSES
                || (count >= ROUND && (place == BATCH_RESUMES || place == BATCH_RESUMES_UNDER_A_PAUSE_BY_HAND));
    }
}
