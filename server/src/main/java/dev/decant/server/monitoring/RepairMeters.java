package dev.decant.server.monitoring;

import dev.decant.mover.repair.RepairCounts;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** What a mover's continuous repair costs. */
public final class RepairMeters {
    private RepairMeters() {}

    public static void register(RepairCounts counts, MeterRegistry meters) {
        String full = "Full repairs that this mover began or took over";
        List.of(
                        counter(counts, "keys", "Changed keys that were pushed to every site", RepairCounts::keys),
                        counter(counts, "full.passes", full, RepairCounts::gapRepairs)
                                .tag("cause", "gap"),
                        counter(counts, "full.passes", full, RepairCounts::periodicRepairs)
                                .tag("cause", "periodic"),
                        counter(
                                counts,
                                "full.bytes",
                                "What full repairs read in every site",
                                RepairCounts::fullRepairBytes))
                .forEach(counter -> counter.register(meters));
    }

    private static FunctionCounter.Builder<RepairCounts> counter(
            RepairCounts counts, String name, String description, ToDoubleFunction<RepairCounts> value) {
        return FunctionCounter.builder("decant.repair." + name, counts, value).description(description);
    }
}
