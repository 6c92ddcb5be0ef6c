package dev.decant.operations.plan;

import java.util.List;
import java.util.stream.IntStream;

/**
 * How many bytes each group of a ring should have, so that every machine has its share. Groups overlap, and differently in each site, so
 * giving each table to the emptiest machines soon gets stuck: any one move then takes as much to a full machine as from one.
 */
final class GroupTargets {
    private static final int WORK = 20_000_000;
    private static final int MOST_STEPS = 2000;

    /**
     * @param placement bytes move only between groups that have the same number here
     * @param machines indexes of the shares
     */
    @SuppressWarnings("ArrayRecordComponent") // never compared, and read millions of times
    record Part(int placement, int[] machines, double bytes, double least, double most) {}

    private GroupTargets() {}

    /** It descends from the present bytes, so of all the ways to be even it finds one that moves little. */
    static double[] solve(List<Part> parts, double[] shares) {
        double[] targets = parts.stream().mapToDouble(Part::bytes).toArray();
        int[] replicas = new int[shares.length];
        parts.forEach(part -> IntStream.of(part.machines).forEach(it -> replicas[it]++));
        double[] strides = parts.stream()
                .mapToDouble(part -> IntStream.of(part.machines)
                        .mapToDouble(it -> shares[it] / replicas[it])
                        .min()
                        .orElse(0))
                .toArray();
        double[] owed =
                new double[1 + parts.stream().mapToInt(Part::placement).max().orElse(0)];
        for (int left = Math.min(MOST_STEPS, WORK / (1 + IntStream.of(replicas).sum())); left > 0; left--) {
            step(parts, targets, fullness(parts, targets, shares), strides, owed);
        }
        return targets;
    }

    /** For each group, how much of their shares its machines have on average. */
    private static double[] fullness(List<Part> parts, double[] targets, double[] shares) {
        double[] fills = new double[shares.length];
        for (int i = 0; i < targets.length; i++) {
            for (int machine : parts.get(i).machines) {
                fills[machine] += targets[i] / Math.max(1, shares[machine]);
            }
        }
        double[] fullness = new double[targets.length];
        for (int i = 0; i < targets.length; i++) {
            for (int machine : parts.get(i).machines) {
                fullness[i] += fills[machine] / parts.get(i).machines.length;
            }
        }
        return fullness;
    }

    /** Groups that are fuller than their placement's level give bytes to those that are emptier. */
    private static void step(List<Part> parts, double[] targets, double[] fullness, double[] strides, double[] owed) {
        double[] weighted = new double[owed.length];
        double[] weights = new double[owed.length];
        for (int i = 0; i < targets.length; i++) {
            // It makes up for what the bounds keep back, so that the placement's bytes stay the same.
            owed[parts.get(i).placement] += (parts.get(i).bytes - targets[i]) / 2;
            weighted[parts.get(i).placement] += strides[i] * fullness[i] + parts.get(i).bytes - targets[i];
            weights[parts.get(i).placement] += strides[i];
        }
        for (int i = 0; i < targets.length; i++) {
            Part part = parts.get(i);
            double level = (weighted[part.placement] + owed[part.placement])
                    / Math.max(Double.MIN_NORMAL, weights[part.placement]);
            targets[i] = Math.max(part.least, Math.min(part.most, targets[i] + strides[i] * (level - fullness[i])));
        }
    }
}
