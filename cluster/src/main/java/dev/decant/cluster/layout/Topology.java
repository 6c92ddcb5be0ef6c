package dev.decant.cluster.layout;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Every process of one deployment.
 *
 * @param name keeps the rings of two deployments from ever joining
 * @param placements the ring of each placement
 * @param bulk false to copy and sweep through CQL alone
 */
public record Topology(
        String name,
        List<String> sites,
        List<Ring> rings,
        Map<String, String> placements,
        String catalogRing,
        List<ServiceProcess> services,
        Duration lease,
        boolean bulk) {}
