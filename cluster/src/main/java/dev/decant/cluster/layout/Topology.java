package dev.decant.cluster.layout;

import dev.decant.bucket.BucketConfig;
import dev.decant.mover.config.Limits;
import dev.decant.mover.config.Placement;
import dev.decant.storage.StorageConfig;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Every process of one deployment.
 *
 * @param name keeps the rings of two deployments from ever joining
 * @param retired those of the sites that are given up
 * @param placements the ring of each placement
 * @param coldPlacements those that trade the speed of reads for disk space
 * @param archives the bucket of each placement that has one
 * @param cluster the id that {@code decant init} gave it, once that is known
 * @param buckets by site, and then by name
 */
public record Topology(
        String name,
        List<String> sites,
        List<String> retired,
        List<Ring> rings,
        Map<String, String> placements,
        Set<String> coldPlacements,
        Map<String, String> archives,
        String catalogRing,
        List<ServiceProcess> services,
        Duration lease,

        Optional<String> cluster,
        Waits waits,
        Map<String, Map<String, BucketConfig>> buckets) {

    /**
     * @param replaceAfter how long a node is down before its replicas are rebuilt elsewhere
     * @param stopPatience how long a node waits for a safe moment to stop
     */
    public record Waits(Duration replaceAfter, Duration stopPatience) {
        public static final Waits USUAL = new Waits(Limits.STANDARD.replaceAfter(), StorageConfig.STOP_PATIENCE);

        /** Nobody is served by a cluster on one machine that takes minutes to stop. */
        public static Waits local(Duration replaceAfter) {
            return new Waits(replaceAfter, Duration.ofSeconds(15));
        }
    }

    public Topology foundedAs(String id) {
        return new Topology(
                name,
                sites,
                retired,
                rings,
                placements,
                coldPlacements,
                archives,
                catalogRing,
                services,
                lease,
                Optional.of(id),
                waits,
                buckets);
    }

    public Topology withProcesses(List<Ring> otherRings, List<ServiceProcess> otherServices) {
        return new Topology(
                name,
                sites,
                retired,
                otherRings,
                placements,
                coldPlacements,
                archives,
                catalogRing,
                otherServices,
                lease,
                cluster,
                waits,
                buckets);
    }

    public Placement.Profile profileOf(String placement) {
        return new Placement(placement, coldPlacements.contains(placement), false)
                .inBucket(archives.getOrDefault(placement, ""))
                .profile();
    }

    public List<String> remainingSites() {
        return sites.stream().filter(site -> !retired.contains(site)).toList();
    }

    /** Adds nothing for a site without buckets, as release 0.7.0 refuses the field. */
    void addBuckets(String site, Map<String, Object> config) {
        if (!buckets.getOrDefault(site, Map.of()).isEmpty()) {
            config.put("buckets", buckets.get(site));
        }
    }
}
