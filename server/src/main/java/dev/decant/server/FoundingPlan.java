package dev.decant.server;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.row.PlacementName;
import dev.decant.store.format.NodeRef;
import java.util.List;

/**
 * What {@code decant init} makes a cluster of. It holds no secret.
 *
 * @param nodes those of every site that is not retired
 */
public record FoundingPlan(String catalogRing, List<Planned> placements, List<NodeRef> nodes) {
    public static final String FILE = "founding.json";

    public record Planned(String name, String ring, boolean cold) {
        public Placement placement() {
            return new Placement(new PlacementName(name, ring).fullName(), cold, false);
        }
    }

    public FoundingPlan {
        Config.require(
                catalogRing != null && placements != null && nodes != null, "give a catalogRing, placements and nodes");
    }
}
