package dev.decant.lab.rig;

import java.util.Map;

/**
 * Clients' p99 while moves run, over their p99 while those are held. Each is that of the worse phase, or NaN if nothing was counted.
 *
 * @param moving the worse of reads and writes, on the moving tables alone
 */
public record WorstRatios(double read, double write, double moving) {
    static WorstRatios of(Map<String, RoundRatio> reads, Map<String, RoundRatio> writes) {
        return new WorstRatios(
                worst(reads, false), worst(writes, false), Math.max(worst(reads, true), worst(writes, true)));
    }

    private static double worst(Map<String, RoundRatio> ratios, boolean moving) {
        return ratios.entrySet().stream()
                .filter(entry -> entry.getKey().equals(LatencyCount.MOVING) == moving)
                .mapToDouble(entry -> entry.getValue().ratio())
                .max()
                .orElse(Double.NaN);
    }
}
