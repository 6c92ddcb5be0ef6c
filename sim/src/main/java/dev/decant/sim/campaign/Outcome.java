package dev.decant.sim.campaign;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What came of one seed.
 *
 * @param moves orders that were promoted and changed a table's primary; creations do not count
 * @param paths how often each rare path was taken
 * @param failure null if every promise held
 */
public record Outcome(
        long seed,
        long moves,
        long requests,
        long events,
        long simulatedSeconds,
        long fingerprint,
        Map<String, Long> paths,
        @Nullable String failure) {}
