package dev.decant.cluster.deploy;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.decant.bucket.BucketConfig;
import dev.decant.cluster.ClusterException;
import dev.decant.cluster.layout.JvmSize;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.Topology;
import dev.decant.mover.config.Placement.Profile;
import dev.decant.server.Config;
import dev.decant.server.StoreConfig;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.NullUnmarked;
import org.jspecify.annotations.Nullable;

/**
 * What an operator writes. docs/deploy.md describes each field.
 *
 * @param plaintext true for no TLS and no storage secret, which spares the certificates, their rotation and TLS's CPU
 *     (not measured). Off, since whoever reaches a port could then read and write every table. Turn it on only on a
 *     network that is yours alone. Journal 0022 has what it turns off
 * @param firstToken whether processes admit the first operator's token; null for as they were last rendered
 * @param sizes by the name of a ring, or {@code server} or {@code mover}
 * @param cluster the id that {@code decant init} printed, or null before that
 * @param upgradeFrom is refused. Release 0.6.0 took it during an upgrade from Cassandra
 * @param retired those of the sites that are given up
 */
record TopologyFile(
        String name,
        Duration lease,
        Duration replaceAfter,
        boolean plaintext,
        @Nullable Boolean firstToken,
        Paths paths,
        Map<String, Placement> placements,
        String catalogRing,
        Map<String, JvmSize> sizes,
        Map<String, Site> sites,
        Map<String, BucketConfig> buckets,
        List<String> retired,
        @Nullable String upgradeFrom,
        @Nullable String cluster) {

    private static final String NAME = "[a-z][a-z0-9-]{0,23}";
    private static final String COLD_NAME = "(cold|archiv).*";
    /** Before 0.3.0 this ring only built files. Nobody has kept its disks safe, so it must not come to hold tables. */
    static final String BUILDERS = "builder";

    private static final JvmSize NODE = new JvmSize(8192, 0, false);
    private static final JvmSize SERVER = new JvmSize(256, 2, false);
    private static final JvmSize MOVER = new JvmSize(768, 2, false);

    /** The same on every host. */
    @NullUnmarked // a path that the file leaves out is null until it gets its default
    record Paths(String release, String config, String data, String state, String logs) {
        Paths {
            release = absolute(release, "/opt/decant");
            config = absolute(config, "/etc/decant");
            data = absolute(data, "/srv/decant");
            state = absolute(state, "/var/lib/decant");
            logs = absolute(logs, "/var/log/decant");
        }

        private static String absolute(String given, String otherwise) {
            String path = requireNonNullElse(given, otherwise);
            require(path.matches("/[\\w./+-]*"), path + " must be an absolute path, without spaces or quotes");
            return path;
        }
    }

    /** @param profile null to go by the names */
    record Placement(
            String ring,
            @Nullable Profile profile,
            @Nullable String bucket) {
        Placement {
            require(ring != null, "a placement needs a ring");
            Profile.requireFits(profile, bucket);
        }

        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static Placement on(String ring) {
            return new Placement(ring, null, null);
        }

        /** Unless it is stated, the placement's name tells, or else its ring's. */
        boolean isCold(String name) {
            return profile != null
                    ? profile == Profile.COLD
                    : name.matches(COLD_NAME) || (!name.startsWith("hot") && ring.matches(COLD_NAME));
        }
    }

    /**
     * @param racks the storage hosts of each rack, or none
     * @param buckets those of the topology's buckets that this site reaches at another address, or with other keys
     */
    record Site(
            Map<String, List<String>> rings,
            Map<String, List<String>> racks,
            HostGroup servers,
            HostGroup movers,
            Map<String, BucketConfig> buckets) {
        Site {
            racks = requireNonNullElse(racks, Map.of());
            buckets = requireNonNullElse(buckets, Map.of());
            require(rings != null && servers != null && movers != null, "a site needs rings, servers and movers");
        }

        Set<String> ringNames() {
            return rings.keySet().stream().filter(it -> !it.equals(BUILDERS)).collect(Collectors.toSet());
        }

        Map<String, String> rackByHost() {
            Map<String, String> byHost = new HashMap<>();
            racks.forEach((rack, hosts) -> HostRanges.expand(requireNonNullElse(hosts, List.of()))
                    .forEach(host -> require(byHost.put(host, rack) == null, host + " is listed twice under racks")));
            return byHost;
        }
    }

    record HostGroup(List<String> hosts, Integer perHost) {
        HostGroup {
            perHost = requireNonNullElse(perHost, 1);
            require(hosts != null && !hosts.isEmpty(), "servers and movers need hosts");
            require(
                    perHost >= 1 && perHost <= ServiceProcess.Kind.MAX_PER_HOST,
                    "perHost must be from 1 to " + ServiceProcess.Kind.MAX_PER_HOST);
        }
    }

    TopologyFile {
        require(upgradeFrom == null, "upgradeFrom is for a cluster on Cassandra. " + Config.BY_WAY_OF);
        require(name != null && catalogRing != null, "give a name and a catalogRing");
        require(
                placements != null && !placements.isEmpty() && !placements.containsValue(null),
                "give placements, each with its ring");
        require(sites != null && !sites.isEmpty(), "give sites");
        require(
                cluster == null || cluster.matches(StoreConfig.CLUSTER_ID),
                "cluster must be the 16 digits that decant init printed");
        lease = requireNonNullElse(lease, Duration.ofSeconds(10));
        replaceAfter = requireNonNullElse(replaceAfter, Topology.Waits.USUAL.replaceAfter());
        require(replaceAfter.compareTo(Config.LEAST_REPLACE_AFTER) >= 0, "replaceAfter must be at least 5s");
        paths = requireNonNullElse(paths, new Paths(null, null, null, null, null));
        sizes = requireNonNullElse(sizes, Map.of());
        buckets = requireNonNullElse(buckets, Map.of());
        retired = requireNonNullElse(retired, List.of());
    }

    static TopologyFile read(Path file) {
        try (InputStream yaml = Files.newInputStream(file)) {
            TopologyFile read = Json.read(YamlToJson.convert(yaml), TopologyFile.class);
            TopologyFile used = read.withoutBuilders();
            used.check();
            return used;
        } catch (IllegalArgumentException e) {
            throw new ClusterException(file.toString(), e);
        } catch (IOException e) {
            throw new ClusterException("cannot read " + file);
        }
    }

    private TopologyFile withoutBuilders() {
        require(!catalogRing.equals(BUILDERS), "the ring builder is left out: give another catalogRing");
        Map<String, Placement> used = new LinkedHashMap<>(placements);
        used.values().removeIf(it -> it.ring().equals(BUILDERS));
        return new TopologyFile(
                name,
                lease,
                replaceAfter,
                plaintext,
                firstToken,
                paths,
                used,
                catalogRing,
                sizes,
                sites,
                buckets,
                retired,
                upgradeFrom,
                cluster);
    }

    boolean listsBuilders() {
        return sites.values().stream().anyMatch(it -> it.rings().containsKey(BUILDERS));
    }

    private void check() {
        List<String> rings = ringNames();
        Stream.of(List.of(name), rings, placements.keySet(), sites.keySet(), buckets.keySet())
                .flatMap(Collection::stream)
                .forEach(word ->
                        require(word != null && word.matches(NAME), "the name " + word + " must match " + NAME));
        sites.forEach((site, parts) -> require(
                parts != null && (retired.contains(site) || parts.ringNames().equals(Set.copyOf(rings))),
                "site " + site + " must have hosts for exactly the rings " + rings));
        retired.forEach(site -> require(
                sites.containsKey(site),
                "leave the retired site " + site + " under sites as it was, since the sites' numbers depend on it"));
        require(!retired.containsAll(sites.keySet()), "not every site can be retired");
        sizes.keySet()
                .forEach(key -> require(
                        rings.contains(key)
                                != List.of("server", "mover", BUILDERS).contains(key),
                        "sizes has " + key + ", which is not one of " + rings + ", server and mover"));
        Topology topology = topology();
        requireDistinct(
                topology.rings().stream().flatMap(ring -> ring.nodes().stream()).map(Ring.Node::address));
        requireDistinct(topology.services().stream().map(service -> service.address() + ":" + service.port()));
    }

    private static void requireDistinct(Stream<String> places) {
        Set<String> seen = new HashSet<>();
        places.forEach(place -> require(seen.add(place), place + " is listed twice"));
    }

    Topology topology() {
        List<ServiceProcess> services = new ArrayList<>();
        sites.forEach((site, parts) -> {
            if (!retired.contains(site)) {
                services.addAll(services(ServiceProcess.Kind.SERVER, site, parts.servers()));
                services.addAll(services(ServiceProcess.Kind.MOVER, site, parts.movers()));
            }
        });
        List<Ring> rings = ringNames().stream().map(this::ring).toList();
        Map<String, String> ringOf = new LinkedHashMap<>();
        placements.forEach((placement, it) -> ringOf.put(placement, it.ring()));
        Map<String, String> archives = new LinkedHashMap<>();
        placements.forEach((placement, it) -> Optional.ofNullable(it.bucket()).ifPresent(bucket -> {
            require(
                    buckets.containsKey(bucket),
                    "placement " + placement + " has a bucket that is not listed under buckets");
            archives.put(placement, bucket);
        }));
        Set<String> cold = placements.entrySet().stream()
                .filter(it -> it.getValue().isCold(it.getKey()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        return new Topology(
                name,
                List.copyOf(sites.keySet()),
                retired,
                rings,
                ringOf,
                cold,
                archives,
                catalogRing,
                services,
                lease,
                Optional.ofNullable(cluster),
                new Topology.Waits(replaceAfter, Topology.Waits.USUAL.stopPatience()),
                bucketsBySite());
    }

    private Map<String, Map<String, BucketConfig>> bucketsBySite() {
        Map<String, Map<String, BucketConfig>> bySite = new LinkedHashMap<>();
        sites.forEach((site, parts) -> {
            require(
                    buckets.keySet().containsAll(parts.buckets().keySet()),
                    "site " + site + " has a bucket that is not listed under buckets");
            Map<String, BucketConfig> own = new LinkedHashMap<>(buckets);
            own.putAll(parts.buckets());
            require(!own.containsValue(null), "give each bucket a folder or an endpoint");
            bySite.put(site, own);
        });
        return bySite;
    }

    private List<String> ringNames() {
        return Stream.concat(placements.values().stream().map(Placement::ring), Stream.of(catalogRing))
                .distinct()
                .toList();
    }

    private Ring ring(String ring) {
        List<Ring.Node> nodes = new ArrayList<>();
        sites.forEach((site, parts) -> {
            List<String> hosts =
                    HostRanges.expand(requireNonNullElse(parts.rings().get(ring), List.of()));
            require(!hosts.isEmpty() || retired.contains(site), "ring " + ring + " has no host in site " + site);

            Map<String, String> racks = parts.rackByHost();
            for (int n = 0; n < hosts.size(); n++) {
                require(
                        racks.isEmpty() || racks.containsKey(hosts.get(n)),
                        hosts.get(n) + " is on none of the racks of " + site);
                nodes.add(new Ring.Node(
                        site + "-" + ring + "-" + (n + 1), site, hosts.get(n), racks.getOrDefault(hosts.get(n), "")));
            }
        });
        return new Ring(ring, nodes);
    }

    private static List<ServiceProcess> services(ServiceProcess.Kind kind, String site, HostGroup fleet) {
        List<ServiceProcess> services = new ArrayList<>();
        for (String host : HostRanges.expand(fleet.hosts())) {
            for (int n = 0; n < fleet.perHost(); n++) {
                services.add(new ServiceProcess(
                        kind, site + "-" + kind + "-" + (services.size() + 1), site, host, kind.port(n)));
            }
        }
        return services;
    }

    JvmSize sizeOf(Ring ring) {
        return sizes.getOrDefault(ring.name(), NODE);
    }

    JvmSize sizeOf(ServiceProcess service) {
        return sizes.getOrDefault(
                service.kind().toString(), service.kind() == ServiceProcess.Kind.SERVER ? SERVER : MOVER);
    }

    static void require(boolean holds, String otherwise) {
        if (!holds) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
