package dev.decant.lab.bench;

import dev.decant.lab.load.Stats;
import java.util.function.UnaryOperator;

/**
 * Clients' p99 under some work, over their p99 without it.
 *
 * @param moving the worse of reads and writes, on the moving tables alone
 */
record P99Ratio(double read, double write, double moving) {

    static P99Ratio of(MeasuredPeriod busy, MeasuredPeriod before, MeasuredPeriod after) {
        return of(busy.stats(), before.stats(), after.stats());
    }

    static P99Ratio of(Stats busy, Stats before, Stats after) {
        return new P99Ratio(
                ratio(Stats::reads, busy, before, after),
                ratio(Stats::writes, busy, before, after),
                Math.max(
                        ratio(stats -> stats.moving().reads(), busy, before, after),
                        ratio(stats -> stats.moving().writes(), busy, before, after)));
    }

    /**
     * The window after may only tighten the bar. It shows how much the JIT has gained meanwhile, but it also pays for
     * what the moves left behind, such as the writes to retained copies, and that must not flatter them.
     */
    private static double ratio(UnaryOperator<Stats> part, Stats busy, Stats before, Stats after) {
        double quiet = Math.min(
                part.apply(before).millisAt(99), part.apply(before.plus(after)).millisAt(99));
        return Report.round(part.apply(busy).millisAt(99) / quiet);
    }

    @Override
    public String toString() {
        return "p99 x%.2f reads, x%.2f writes, x%.2f moving".formatted(read, write, moving);
    }
}
