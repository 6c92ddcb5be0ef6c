package dev.decant.upgrade.steps;

import dev.decant.mover.config.Placement;
import dev.decant.protocol.row.PlacementName;
import dev.decant.server.FoundingPlan;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Where the storages of each old placement go. It depends only on the founding plan, so every run gives the same. */
record PlacementMap(FoundingPlan plan) {
    /**
     * The plan's placement of that short name, or else the same placement if its ring has new nodes.
     *
     * @param old a full name
     */
    Optional<String> nameOf(String old) {
        PlacementName name = PlacementName.parse(old);
        return planned().stream()
                .filter(it -> it.shortName().equals(name.shortName()))
                .map(Placement::name)
                .findFirst()
                .or(() -> Optional.of(old)
                        .filter(it -> plan.nodes().stream()
                                .anyMatch(node -> node.ring().equals(name.ring()))));
    }

    /**
     * All that the new cluster is to have, without their groups.
     *
     * @param old those that the earlier release knows, the later in place of an earlier of its name
     * @param inUse those of its storages, which it may have forgotten
     */
    List<Placement> wanted(List<Placement> old, Collection<String> inUse) {
        Map<String, Placement> known = new TreeMap<>();
        inUse.forEach(name -> known.put(name, new Placement(name, name.startsWith("cold"), true, List.of())));
        old.forEach(it -> known.put(it.name(), it));
        Map<String, Placement> wanted = new TreeMap<>();
        planned().forEach(it -> wanted.put(it.name(), it));
        for (Placement it : known.values()) {
            Optional<String> name = nameOf(it.name());
            if (name.isEmpty() && (inUse.contains(it.name()) || !it.closed())) {
                throw new IllegalStateException(
                        "placement %s has nowhere to go: put it into the topology, or give its ring %s new nodes"
                                .formatted(it.shortName(), it.ring()));
            }
            if (name.equals(Optional.of(it.name()))) {
                wanted.merge(
                        it.name(),
                        it,
                        (planned, before) -> before.closed() && old.contains(before) ? planned.close() : planned);
            }
        }
        return List.copyOf(wanted.values());
    }

    private List<Placement> planned() {
        return plan.placements().stream().map(FoundingPlan.Planned::placement).toList();
    }
}
