package dev.decant.lab.rig;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One machine's CPU time, as {@code decant lab rig cpu} noted it. */
final class MachineCpu {
    /** @param busySeconds since the machine started */
    record Sample(long second, boolean storage, double busySeconds) {}

    private final NavigableMap<Long, Double> busy = new TreeMap<>();
    private final String name;
    private final boolean storage;

    MachineCpu(String name, List<Sample> samples) {
        this.name = name;
        this.storage = samples.stream().anyMatch(Sample::storage);
        samples.forEach(sample -> busy.put(sample.second(), sample.busySeconds()));
    }

    boolean isStorage() {
        return storage;
    }

    double secondsBetween(long from, long to) {
        return at(to) - at(from);
    }

    /** A busy machine misses a sample now and then. */
    private double at(long second) {
        Map.Entry<Long, Double> before = busy.floorEntry(second);
        Map.Entry<Long, Double> after = busy.ceilingEntry(second);
        if (before == null || after == null) {
            throw new IllegalArgumentException(name + " does not cover the whole run");
        }
        double share = (double) (second - before.getKey()) / Math.max(1, after.getKey() - before.getKey());
        return before.getValue() + share * (after.getValue() - before.getValue());
    }
}
