package dev.decant.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.decant.mover.config.Placement;
import dev.decant.protocol.row.PlacementName;
import dev.decant.store.format.NodeRef;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What {@code decant init} makes a cluster of. It holds no secret.
 *
 * @param nodes those of every site that is not retired
 */
public record FoundingPlan(String catalogRing, List<Planned> placements, List<NodeRef> nodes) {
    public static final String FILE = "founding.json";

    /** @param bucket null unless it is an archive */
    public record Planned(
            String name,
            String ring,
            boolean cold,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            String bucket) {
        public Placement placement() {
            return new Placement(new PlacementName(name, ring).fullName(), cold, false)
                    .inBucket(Objects.requireNonNullElse(bucket, ""));
        }
    }

    public FoundingPlan {
        Config.require(
                catalogRing != null && placements != null && nodes != null, "give a catalogRing, placements and nodes");
    }
}
