package dev.decant.core;

import dev.decant.core.plan.Placements;
import java.time.Duration;
import java.util.List;

/**
 * Who a process is.
 *
 * @param sites every site, in the same order in every process
 * @param name unique in its site, and the same after a restart
 */
public record Settings(
        String site, List<String> sites, String name, Duration lease, Placements placements, Limits limits) {
    public Settings {
        sites = List.copyOf(sites);
        if (!sites.contains(site)) {
            throw new IllegalArgumentException("site " + site + " is not one of " + sites);
        }
    }
}
