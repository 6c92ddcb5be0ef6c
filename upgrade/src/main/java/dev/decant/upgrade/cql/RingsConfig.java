package dev.decant.upgrade.cql;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.decant.mover.config.Placement;
import dev.decant.protocol.row.PlacementName;
import dev.decant.server.json.Json;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The field {@code storage} of a server's or a mover's configuration, as the earlier release had it.
 *
 * @param site also the name of this site's datacenter in every ring
 */
public record RingsConfig(
        String site, Map<String, RingConfig> rings, String catalogRing, Map<String, Keyspace> placements) {
    /** @param profile {@code hot} or {@code cold} */
    public record Keyspace(String ring, String profile) {}

    /** Its machines only built files. */
    private static final String BUILDERS = "builder";

    public RingsConfig {
        if (site == null || rings == null || catalogRing == null || placements == null) {
            throw new IllegalArgumentException("storage needs a site, rings, a catalogRing and placements");
        }
        Stream.concat(Stream.of(catalogRing), placements.values().stream().map(Keyspace::ring))
                .filter(name -> rings.get(name) == null)
                .findFirst()
                .ifPresent(name -> {
                    throw new IllegalArgumentException(
                            "no ring is named \"" + name + "\"; there are " + rings.keySet());
                });
    }

    public static RingsConfig of(JsonNode storage) {
        return Json.read(Json.write(storage), RingsConfig.class);
    }

    /** The catalog records only those that an operator has added or closed. */
    public List<Placement> configuredPlacements() {
        return placements.entrySet().stream()
                .filter(it -> !it.getValue().ring.equals(BUILDERS))
                .map(it -> new Placement(
                        new PlacementName(it.getKey(), it.getValue().ring).fullName(),
                        "cold".equalsIgnoreCase(it.getValue().profile),
                        false,
                        List.of()))
                .toList();
    }

    /** Those that may hold tables. */
    public List<String> ringNames() {
        return rings.keySet().stream().filter(name -> !name.equals(BUILDERS)).toList();
    }

    RingConfig ring(String name) {
        return requireNonNull(rings.get(name), name);
    }
}
