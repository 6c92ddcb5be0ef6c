package dev.decant.lab.rig;

import java.util.List;
import java.util.Map;

/** When half of some things had finished, when nine in ten had, and when the last one had, which is named. */
record Spread(double half, double nineInTen, double last, String lastOne) {
    /** @param finished when each did, by its name. There is at least one */
    static Spread of(Map<String, Double> finished) {
        List<Map.Entry<String, Double>> sorted = finished.entrySet().stream()
                .sorted(Map.Entry.<String, Double>comparingByValue().thenComparing(Map.Entry.comparingByKey()))
                .toList();
        Map.Entry<String, Double> last = sorted.get(sorted.size() - 1);
        return new Spread(atPercent(sorted, 50), atPercent(sorted, 90), last.getValue(), last.getKey());
    }

    private static double atPercent(List<Map.Entry<String, Double>> sorted, int percent) {
        return sorted.get((sorted.size() * percent + 99) / 100 - 1).getValue();
    }
}
