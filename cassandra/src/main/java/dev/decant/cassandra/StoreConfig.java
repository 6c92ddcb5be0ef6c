package dev.decant.cassandra;

import static java.util.Objects.requireNonNull;

import dev.decant.protocol.row.PlacementName;
import java.util.Map;

/**
 * Where one site keeps things.
 *
 * @param site also the name of this site's datacenter in every ring
 * @param catalogRing the ring that holds the metadata store
 */
public record StoreConfig(
        String site, Map<String, RingConfig> rings, String catalogRing, Map<String, PlacementConfig> placements) {
    public StoreConfig {
        if (site == null || rings == null || catalogRing == null || placements == null) {
            throw new IllegalArgumentException("storage needs a site, rings, a catalogRing and placements");
        }
        requireRing(rings, catalogRing);
        rings.keySet().forEach(name -> requireName("ring", name, "[\\w.-]{1,64}"));
        placements.forEach((name, placement) -> {
            requireName("placement", name, PlacementConfig.NAME);
            requireRing(rings, placement.ring());
        });
    }

    public StoreConfig withPlacements(Map<String, PlacementConfig> others) {
        return new StoreConfig(site, rings, catalogRing, others);
    }

    /** The {@linkplain PlacementName full name} of one of the placements. */
    public String fullName(String placement) {
        return new PlacementName(
                        placement, requireNonNull(placements.get(placement)).ring())
                .fullName();
    }

    private static void requireName(String kind, String name, String pattern) {
        if (!name.matches(pattern)) {
            throw new IllegalArgumentException("a " + kind + "'s name matches " + pattern + ", and not: " + name);
        }
    }

    private static void requireRing(Map<String, RingConfig> rings, String name) {
        if (!rings.containsKey(name)) {
            throw new IllegalArgumentException("no ring is named \"" + name + "\"; there are " + rings.keySet());
        }
    }

    public RingConfig ring(String name) {
        return requireNonNull(rings.get(name), name);
    }
}
