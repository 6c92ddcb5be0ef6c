package dev.decant.mover.config;

import dev.decant.protocol.ProcessIdentity;
import java.time.Duration;
import java.util.List;

/** Who a process is, with the placements that it knows. */
public record Settings(
        String site, List<String> sites, String name, Duration lease, PlacementRegistry placements, Limits limits)
        implements ProcessIdentity {
    public Settings {
        sites = List.copyOf(sites);
        if (!sites.contains(site)) {
            throw new IllegalArgumentException("site " + site + " is not one of " + sites);
        }
    }
}
