package dev.decant.sim.campaign;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;

/**
 * What came of a range of seeds.
 *
 * @param fingerprint the same wherever and on however many threads the same seeds run
 * @param paths how often each rare path was taken, those that never were included
 * @param failures by seed
 */
public record Summary(
        long runs,
        long moves,
        long requests,
        long events,
        long simulatedSeconds,
        double wallSeconds,
        String fingerprint,
        Map<String, Long> paths,
        List<Failure> failures) {

    public record Failure(long seed, String message) {}

    public List<String> neverReached() {
        return paths.keySet().stream()
                .filter(path -> requireNonNull(paths.get(path)) == 0)
                .toList();
    }
}
