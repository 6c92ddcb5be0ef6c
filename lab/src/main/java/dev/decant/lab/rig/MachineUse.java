package dev.decant.lab.rig;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** What one machine did in each second of a run, as {@link UseProbe} noted it. */
final class MachineUse {
    /** @param figures by name. Most only grow, and the rest are a node's gauges */
    record Sample(long second, Map<String, Double> figures) {}

    private final String name;
    private final NavigableMap<Long, Map<String, Double>> samples = new TreeMap<>();

    MachineUse(String name, List<Sample> samples) {
        this.name = name;
        samples.forEach(sample -> this.samples.put(sample.second(), sample.figures()));
    }

    String name() {
        return name;
    }

    Set<String> namesBeginning(String prefix) {
        Set<String> names = new TreeSet<>();
        samples.values()
                .forEach(figures -> figures.keySet().stream()
                        .filter(it -> it.startsWith(prefix))
                        .forEach(names::add));
        return names;
    }

    double growth(String figure, long from, long to) {
        return at(figure, to) - at(figure, from);
    }

    /** The last value that was noted by then. A busy machine misses a sample now and then, and a busy node a scrape. */
    double at(String figure, long second) {
        return samples.headMap(second, true).descendingMap().values().stream()
                .filter(figures -> figures.containsKey(figure))
                .findFirst()
                .map(figures -> figures.getOrDefault(figure, 0.0))
                .orElse(0.0);
    }
}
