package dev.decant.lab.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** How often each rule was broken, with the first few cases, and how much there was to judge. */
public final class Verdict {

    private static final int EXAMPLES_PER_RULE = 5;

    private final Map<ViolationKind, Long> broken = new EnumMap<>(ViolationKind.class);
    private final List<String> examples = new ArrayList<>();
    private final long reads;
    private final long writes;

    Verdict(long reads, long writes) {
        this.reads = reads;
        this.writes = writes;
    }

    synchronized void breaks(ViolationKind rule, Supplier<String> detail) {
        if (broken.merge(rule, 1L, Long::sum) <= EXAMPLES_PER_RULE) {
            examples.add(rule + " (" + rule.promise() + "): " + detail.get());
        }
    }

    public synchronized Map<ViolationKind, Long> broken() {
        return new EnumMap<>(broken);
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }

    public long violations() {
        return broken().values().stream().mapToLong(Long::longValue).sum();
    }

    @Override
    public String toString() {
        String summary = "%,d reads and %,d writes checked, %,d violations".formatted(reads, writes, violations());
        return violations() == 0 ? summary : summary + " " + broken() + "\n" + String.join("\n", examples());
    }
}
