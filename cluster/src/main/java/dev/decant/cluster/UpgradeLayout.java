package dev.decant.cluster;

import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.Topology;
import dev.decant.mover.config.Durations;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Where the new nodes go in a local cluster of a release before 0.3.0: one for each old node, with the next names and addresses. */
record UpgradeLayout(ClusterFile file, Collection<String> ringNames) {
    private static final int NODES_FOR_AN_UNLISTED_RING = 3;

    static boolean isNewNode(ClusterProcess member) {
        return member.role() == ClusterProcess.Role.STORAGE && member.cql() == null;
    }

    /** @param sites those that are not retired */
    Topology topology(List<String> sites) {
        List<ClusterProcess> old =
                file.processes().stream().filter(it -> !isNewNode(it)).toList();
        LoopbackAddresses addresses = LoopbackAddresses.around(old.get(0).address());
        Map<String, Integer> taken = new HashMap<>();
        old.forEach(it -> taken.merge(it.site(), 1, Integer::sum));
        List<Ring> rings = new ArrayList<>();
        for (String ring : ringNames) {
            List<Ring.Node> nodes = new ArrayList<>();
            for (String site : sites) {
                long before = old.stream()
                        .filter(it -> ring.equals(it.ring()) && it.site().equals(site))
                        .count();
                for (int n = 1; n <= (before == 0 ? NODES_FOR_AN_UNLISTED_RING : before); n++) {
                    int index = taken.merge(site, 1, Integer::sum) - 1;
                    if (index >= LoopbackAddresses.MAX_PER_SITE) {
                        throw new ClusterException(
                                "site %s has no address left for new nodes: back the tables up, and restore them in a new cluster"
                                        .formatted(site));
                    }
                    nodes.add(new Ring.Node(
                            site + "-" + ring + "-" + (before + n),
                            site,
                            addresses.of(file.siteNumber(site), index),
                            "rack1"));
                }
            }
            rings.add(new Ring(ring, nodes));
        }
        return new Topology(
                addresses.prefix(),
                file.sites(),
                file.sites().stream().filter(it -> !sites.contains(it)).toList(),
                rings,
                file.rings(),
                Set.of("cold"),
                file.catalogRing(),
                old.stream()
                        .filter(it -> it.role() != ClusterProcess.Role.STORAGE && sites.contains(it.site()))
                        .map(UpgradeLayout::serviceOf)
                        .toList(),
                Durations.parse(file.lease()),
                Optional.ofNullable(file.cluster()),
                Topology.Waits.local(Topology.Waits.USUAL.replaceAfter()));
    }

    static ServiceProcess serviceOf(ClusterProcess member) {
        ServiceProcess.Kind kind = ServiceProcess.Kind.valueOf(member.role().name());
        return new ServiceProcess(kind, member.name(), member.site(), member.address(), kind.port(0));
    }

    /** For the sizes of the new processes, which follow those of the old. */
    ClusterShape shape(String oldNodesArguments) {
        String site = file.sites().get(0);
        Map<ClusterProcess.Role, Integer> counts = new EnumMap<>(ClusterProcess.Role.class);
        file.processes().stream()
                .filter(it -> it.site().equals(site))
                .forEach(it -> counts.merge(it.role(), 1, Integer::sum));
        Matcher heap = Pattern.compile("-Xmx(\\d+)m").matcher(oldNodesArguments);
        return new ClusterShape()
                .sites(file.sites().size())
                .sharedRing(true)
                .nodes(counts.getOrDefault(ClusterProcess.Role.STORAGE, 1))
                .servers(counts.getOrDefault(ClusterProcess.Role.SERVER, 0))
                .movers(counts.getOrDefault(ClusterProcess.Role.MOVER, 0))
                .secure(file.ca() != null)
                .nodeHeapMiB(heap.find() ? Integer.parseInt(heap.group(1)) : 0)
                .frugal(oldNodesArguments.contains("TieredStopAtLevel"));
    }
}
