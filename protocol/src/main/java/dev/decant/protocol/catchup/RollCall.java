package dev.decant.protocol.catchup;

import java.util.HashMap;
import java.util.Map;

/**
 * Finds out a node whose machine was resumed from a snapshot with its memory, and which so never starts again.
 *
 * <p>A node keeps calling out a number to each witness, which answers with the greatest that it has heard from that node.
 * The number rises only by an answer, so neither a clock nor a long cut lets an old run overtake its witness. A new run
 * goes on from the witness's number, so only a run that was put back is ever behind.
 *
 * <p>This is the caller's side. A witness may forget calls, but must never answer with one that it has not heard.
 *
 * @param <P> a node
 */
public final class RollCall<P> {
    private final Map<P, Long> toCall = new HashMap<>();

    private final long least;

    /**
     * @param least best above all calls of earlier runs, as the time of the start is. Or one that is still on its way to a
     *     witness that has forgotten the others may cost this run a catch-up
     */
    public RollCall(long least) {
        this.least = least;
    }

    /** Zero until the witness has first answered. */
    public synchronized long callTo(P witness) {
        return toCall.getOrDefault(witness, 0L);
    }

    /** False if the witness has heard a call that this run does not remember. Answers may come late, twice or never. */
    public synchronized boolean accept(P witness, long answer) {
        long call = callTo(witness);
        if (call > 0 && answer > call) {
            return false;
        }
        toCall.put(witness, Math.max(Math.max(call, least), answer + 1));
        return true;
    }
}
