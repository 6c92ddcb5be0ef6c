package dev.decant.store.format;

import dev.decant.protocol.Safeguard;
import java.util.List;

/**
 * Who gave an answer, as of when it left.
 *
 * @param terms for each seat of its site the latest term that it knows, and for its own seat its own
 * @param run random, and drawn anew whenever the replica opens its disk. It forgets nothing within one run
 * @param clockMicros its wall clock
 * @param unsure its machine may have been resumed from a snapshot, and it has yet to get all that its neighbours have
 */
public record Voice(
        @Tag(1) int seat,
        @Tag(2) List<Term> terms,
        @Tag(3) boolean voting,
        @Tag(4) long run,
        @Tag(5) long clockMicros,
        @Tag(64) boolean unsure) {
    /** Two clocks that differ by less show no snapshot. */
    private static final long CLOCKS_AGREE_MICROS = 1_000_000;

    public Voice asUnsure() {
        return new Voice(seat, terms, voting, run, clockMicros, true);
    }

    /**
     * Whether this replica may lack writes that it has acknowledged. A machine that is resumed with its clocks as they were in the
     * snapshot cannot notice that by itself, but its wall clock is then behind the other's.
     */
    public boolean seemsResumedBeside(Voice other) {
        return unsure || other.clockMicros - clockMicros > CLOCKS_AGREE_MICROS;
    }

    public Term term() {
        return terms.get(seat);
    }

    /**
     * Two answers are a quorum only if neither knows a later term for the other. Otherwise one replica could acknowledge a
     * write, lose its disk and catch up, and only then the write would reach the second.
     */
    public boolean agreesWith(Voice other) {
        return seat != other.seat
                && (!Safeguard.TERMS.holds()
                        || !(terms.get(other.seat).isAfter(other.term())
                                || other.terms.get(seat).isAfter(term())));
    }
}
