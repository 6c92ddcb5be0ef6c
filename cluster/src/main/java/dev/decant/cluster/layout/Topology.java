package dev.decant.cluster.layout;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Every process of one deployment.
 *
 * @param name keeps the rings of two deployments from ever joining
 * @param retired those of the sites that are given up. Their nodes keep their places in the rings, on which the tokens depend
 * @param placements the ring of each placement
 * @param coldPlacements those that trade the speed of reads for disk space
 * @param bulk false to copy and sweep through CQL alone
 */
public record Topology(
        String name,
        List<String> sites,
        List<String> retired,
        List<Ring> rings,
        Map<String, String> placements,
        Set<String> coldPlacements,
        String catalogRing,
        List<ServiceProcess> services,
        Duration lease,
        boolean bulk) {

    public List<String> remainingSites() {
        return sites.stream().filter(site -> !retired.contains(site)).toList();
    }
}
