package dev.decant.cassandra;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Where one site keeps things.
 *
 * @param site also the name of this site's datacenter in every ring
 * @param catalogRing the ring that holds the ledger
 */
public record StoreConfig(
        String site, Map<String, RingConfig> rings, String catalogRing, Map<String, Placement> placements) {
    public StoreConfig {
        if (site == null || rings == null || catalogRing == null || placements == null) {
            throw new IllegalArgumentException("storage needs a site, rings, a catalogRing and placements");
        }
        requireRing(rings, catalogRing);
        placements.values().forEach(placement -> requireRing(rings, placement.ring()));
    }

    public StoreConfig withPlacements(Map<String, Placement> others) {
        return new StoreConfig(site, rings, catalogRing, others);
    }

    /** With one more placement, and its ring. */
    public StoreConfig with(String name, Placement placement, RingConfig ring) {
        Map<String, RingConfig> moreRings = new LinkedHashMap<>(rings);
        moreRings.put(placement.ring(), ring);
        Map<String, Placement> more = new LinkedHashMap<>(placements);
        more.put(name, placement);
        return new StoreConfig(site, moreRings, catalogRing, more);
    }

    private static void requireRing(Map<String, RingConfig> rings, String name) {
        if (!rings.containsKey(name)) {
            throw new IllegalArgumentException("no ring is named \"" + name + "\"; there are " + rings.keySet());
        }
    }
}
