package dev.decant.core;

import dev.decant.core.plan.Placements;
import java.time.Duration;
import java.util.List;

/** Who a process is, with the placements that it knows. */
public record Settings(
        String site, List<String> sites, String name, Duration lease, Placements placements, Limits limits)
        implements ProtocolSettings {
    public Settings {
        sites = List.copyOf(sites);
        if (!sites.contains(site)) {
            throw new IllegalArgumentException("site " + site + " is not one of " + sites);
        }
    }
}
