package dev.decant.mover.progress;

import dev.decant.mover.progress.FillMarks.FillMark;
import dev.decant.protocol.catalog.CopyTotals;
import dev.decant.protocol.catalog.Order;
import dev.decant.protocol.move.RangePass;
import java.util.HashMap;
import java.util.Map;

/** What one mover knows of how far one move's fill has come in its site. */
final class MeteredFill {
    /** A size is only an estimate, so a pass that has not ended always has this much left. */
    private static final double LEAST_LEFT = 0.02;

    /** The part of the work left that chunks which have not ended may be thought to have done. */
    private static final double MOST_UNSEEN = 0.5;

    /** A pass, by the tallies of its slices. */
    private static final class Slices {
        final Map<Integer, CopyTotals> tallies = new HashMap<>();
        boolean hasEnded;

        CopyTotals sum() {
            return tallies.values().stream().reduce(CopyTotals.NONE, CopyTotals::plus);
        }
    }

    private final Order order;
    private final Slices load = new Slices();
    private final Slices verification = new Slices();
    private final RecentRate rate = new RecentRate();
    private long size;
    private double freshWork;
    private long workedAt;
    private FillMark mark = FillMark.NONE;

    MeteredFill(Order order) {
        this.order = order;
    }

    void sized(long bytes) {
        size = Math.max(size, bytes);
    }

    void note(RangePass pass, int slice, CopyTotals tally) {
        if (!of(pass).hasEnded) {
            of(pass).tallies.merge(slice, tally, (one, other) -> one.bytes() > other.bytes() ? one : other);
        }
    }

    void worked(double work, long now) {
        workedAt = now;
        freshWork += work;
    }

    void ended(RangePass pass, CopyTotals tally) {
        of(pass).tallies.clear();
        note(pass, 0, tally);
        of(pass).hasEnded = true;
    }

    boolean hasBegun() {
        return size > 0 || !load.tallies.isEmpty();
    }

    boolean hasEnded() {
        return verification.hasEnded;
    }

    /** Where an earlier mover had come. It may have been within a prefix, which is then copied again from its start. */
    void resumeAt(FillMark earlier) {
        mark = new FillMark(
                Math.max(mark.fraction(), earlier.fraction()),
                Math.max(mark.rows(), earlier.rows()),
                Math.max(mark.bytes(), earlier.bytes()));
    }

    FillMark mark() {
        return mark;
    }

    /**
     * The fresh work takes its share of what was left, so the fraction rises with all work, even if the estimate of the whole has changed.
     *
     * @param unseen work that no chunk has shown yet. It shortens the forecast, but the fraction must not rest on a guess
     */
    FillBoard.Entry reckon(double seconds, double weight, double unseen) {
        double bytes = bytesInAll();
        double left = leftOf(load, bytes) + weight * leftOf(verification, bytes);
        double byFreshWork =
                freshWork == 0 ? 0 : mark.fraction() + (1 - mark.fraction()) * freshWork / (freshWork + left);
        double byTallies = bytes == 0 ? 0 : 1 - left / (bytes * (1 + weight));
        resumeAt(new FillMark(
                Math.max(byFreshWork, byTallies), load.sum().rows(), load.sum().bytes()));
        rate.add(freshWork, seconds);
        freshWork = 0;
        return new FillBoard.Entry(
                order.moveId(),
                order.terms().priority(),
                false,
                mark.fraction(),
                (long) Math.ceil(left - Math.min(MOST_UNSEEN * left, unseen)),
                (long) rate.or(0));
    }

    /** A chunk counts only at its end, and on busy nodes that is seconds after the last one's. */
    double likelyWorkUntil(long nanos) {
        return rate.or(0) * (nanos - workedAt) / 1e9;
    }

    /** Hashes are uniform, unless keys are ordered: one prefix, and so one hash, may then have most of the table. */
    private double bytesInAll() {
        CopyTotals loaded = load.sum();
        if (load.hasEnded) {
            return (double) loaded.bytes();
        }
        boolean isUniform = order.target().orElseThrow().separator().isEmpty();
        return isUniform && loaded.covered() > 0
                ? loaded.bytes() / loaded.covered()
                : (double) Math.max(size, loaded.bytes());
    }

    private static double leftOf(Slices pass, double bytes) {
        return pass.hasEnded
                ? 0
                : Math.max(LEAST_LEFT * bytes, bytes - pass.sum().bytes());
    }

    private Slices of(RangePass pass) {
        return pass.kind().loads() ? load : verification;
    }
}
